package forecast

import (
	"math"

	"northmere.example/rebound/protocol"
)

// spared is what would have happened to a transformer with no plans, so that the morning can show what protection did.
// Nobody can know where thermostats would have been in their cycles, so it is a chance. See journal/what-protection-saved.md.
type spared struct {
	// chances has that of passing its limit, in each quarter hour of the last day in which it was protected.
	chances dayOfLoad       `wire:"1,columns"`
	newest  protocol.Minute `wire:"2"`
}

// noteSpared takes in the minute that has just been swept.
func (t *transformer) noteSpared(now protocol.Instant, load withholding) {
	p, m := &t.protected, now.Minute()-1
	if p.limit == 0 {
		if p.spared != nil && m > p.spared.newest+protocol.Horizon+BlockMinutes {
			p.spared = nil
		}
		return
	}
	if p.spared == nil {
		p.spared = new(spared)
	}
	p.spared.chances.add(m, t.chanceOverIfFree(now, load))
	p.spared.newest = m
}

func (t *transformer) chanceOverIfFree(now protocol.Instant, load withholding) float32 {
	variance, held := t.swing.value, false
	for _, slot := range t.slots {
		d := &t.section.models.devices[slot]
		if held = held || !d.undisturbed(now); d.plant.Heats() {
			variance += d.cyclingVariance(t.zone)
		}
	}
	// Where no plan has acted, what happened is what would have.
	if !held {
		load.usual, variance = load.actual, 0
	}
	return float32(math.Erfc(float64(float32(t.limit)-load.usual)/math.Sqrt(2*float64(max(variance, 1)))) / 2)
}

// cyclingVariance returns that of a heater's mean draw over a quarter hour. A short cycle partly averages out in that time.
func (d *device) cyclingVariance(z *zone) float32 {
	const quarterHour = 0.25
	running := min(d.unit.ran, d.plant.Rated)
	if running == 0 {
		running = d.plant.Rated
	}
	duty := min(d.normal/running, 1)
	angle := math.Pi * quarterHour * duty * (1 - duty) * d.house.Warming * d.plant.Output(z.now) / z.deadband()
	return running * running * duty * (1 - duty) / (1 + angle*angle/2)
}

// describe says of a block whether it was protected. It counts from its first protected minute, since a new owner misses some.
func (s *spared) describe(block PastBlock) PastBlock {
	if s != nil {
		if kept := &s.chances[int(max(block.Start, 0)/BlockMinutes)%BlockCount]; kept.start == block.Start {
			block.Protected, block.OverIfFree = true, kept.load.value
		}
	}
	return block
}

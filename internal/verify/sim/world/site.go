package world

import (
	"math"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/protocol"
)

const (
	twinCount = 5
	// A home counts as cold while it is more than this far below its twin.
	coldBelowTwinC = 1.0
)

// site is a transformer and everything behind it.
type site struct {
	number    int
	feeder    *Feeder
	homes     []home
	neighbors []neighbor
	meter     *meter // nil if it has none

	outageUntil protocol.Instant
	mains       tickSet // the ticks of this minute that had power
	wattTicks   int64   // the load in this minute so far
	truth       *judge.Truth
}

// tickSet has a bit for each tick of a minute.
type tickSet uint8

func (s tickSet) has(tick int) bool { return s>>tick&1 != 0 }

// twins are a home as it would be with no events. The first has the home's own
// phase. They suffer the same power cuts and reboots, and are stepped a minute at a time.
type twins struct {
	houses  [twinCount]plainHouse
	stopped bool
}

// neighbor is a home that is not enrolled, and so is its own first twin.
type neighbor struct {
	physics
	habits
	house plainHouse
	twins *twins
}

func (p *Partition) startSite(s *site, t int, homes []home) {
	w := p.world
	transformer, minutes := &w.Transformers[t], int(w.End.Minute()-w.Start.Minute())
	*s = site{number: t, feeder: w.feederOf(t), homes: homes, meter: w.newMeter(t)}
	s.truth = &judge.Truth{
		Transformer: TransformerID(t), Feeder: s.feeder.Name, Homes: transformer.Homes,
		Limit: []protocol.Step{{From: w.Start.Minute(), Watts: transformer.Limit}},
		Load:  make([]protocol.Watts, 0, minutes), Cold: make([]int32, 0, minutes),
	}
	for range twinCount {
		s.truth.Twins = append(s.truth.Twins, make([]protocol.Watts, 0, minutes))
	}
	c := w.conditions(s.feeder.climate, w.Start.Minute())
	for number, traits := range w.homesOn(t) {
		p.startHome(&homes[number-transformer.FirstHome], number, traits, s, &c)
	}
	for _, traits := range w.neighborsOn(t) {
		s.neighbors = append(s.neighbors, neighbor{traits.newPhysics(tick), w.newHabits(traits), traits.startHouse(0, &c), newTwins(traits, &c)})
	}
}

func newTwins(t *traits, c *conditions) *twins {
	var all twins
	for phase := range all.houses {
		all.houses[phase] = t.startHouse(phase, c)
	}
	return &all
}

// stepSite runs a transformer's homes through the tick that begins now.
func (p *Partition) stepSite(s *site) {
	position := int(p.now.Sub(p.now.Minute().Start()) / tick)
	if position == 0 {
		p.beginMinute(s)
	}
	mains := p.now >= s.outageUntil
	if mains {
		s.mains |= 1 << position
	}
	var load int64
	for i := range s.homes {
		load += int64(p.stepHome(&s.homes[i], position, mains))
	}
	for i := range s.neighbors {
		load += int64(s.neighbors[i].stepTick(p.now.Sub(p.world.Start), mains))
	}
	s.wattTicks += load
	if s.meter != nil {
		p.measure(s.meter, p.now, float64(load))
	}
	if position == ticksPerMinute-1 {
		p.endMinute(s)
	}
}

func (n *neighbor) stepTick(timer protocol.Millis, mains bool) protocol.Watts {
	if mains {
		return n.other + n.house.step(&n.physics, timer)
	}
	n.house.restart(timer + tick)
	n.step(&n.house.warmth, device.Stages{}, false)
	return 0
}

func (p *Partition) beginMinute(s *site) {
	c := p.world.conditions(s.feeder.climate, p.now.Minute())
	s.mains, s.wattTicks = 0, 0
	for i := range s.homes {
		h := &s.homes[i]
		h.powered = 0
		h.habits.beginMinute(&h.physics, &c)
	}
	for i := range s.neighbors {
		s.neighbors[i].beginMinute(&s.neighbors[i].physics, &c)
	}
	p.drawOverrides(s)
}

// endMinute lets the twins catch up, and records the minute.
func (p *Partition) endMinute(s *site) {
	var wattTicks [twinCount]int64
	var cold int32
	elapsed := p.now.Minute().Start().Sub(p.world.Start)
	for i := range s.homes {
		h := &s.homes[i]
		heaterTimer, powered := timer{}, s.mains
		if h.heating != nil {
			heaterTimer, powered = h.heating.timer, h.powered
		}
		h.twins.stepMinute(&h.physics, heaterTimer, elapsed, s.mains, powered, &wattTicks)
		if h.air < h.twins.houses[0].air-coldBelowTwinC {
			cold++
		}
	}
	for i := range s.neighbors {
		n := &s.neighbors[i]
		n.twins.stepMinute(&n.physics, timer{}, elapsed, s.mains, s.mains, &wattTicks)
	}
	s.truth.Load, s.truth.Cold = append(s.truth.Load, meanOfMinute(s.wattTicks)), append(s.truth.Cold, cold)
	for i, sum := range wattTicks {
		s.truth.Twins[i] = append(s.truth.Twins[i], meanOfMinute(sum))
	}
}

func meanOfMinute(wattTicks int64) protocol.Watts {
	return protocol.Watts(math.Round(float64(wattTicks) / float64(ticksPerMinute)))
}

// stepMinute adds each twin's load to wattTicks. The thermostat works only in the powered ticks.
func (t *twins) stepMinute(p *physics, timer timer, elapsed protocol.Millis, mains, powered tickSet, wattTicks *[twinCount]int64) {
	for position := range ticksPerMinute {
		now := timer.at(elapsed + protocol.Millis(position)*tick)
		var other int64
		if mains.has(position) {
			other = int64(p.other)
		}
		for i := range t.houses {
			house := &t.houses[i]
			wattTicks[i] += other
			if !powered.has(position) {
				p.step(&house.warmth, device.Stages{}, mains.has(position))
				continue
			}
			if t.stopped {
				house.restart(now)
			}
			wattTicks[i] += int64(house.step(p, now))
		}
		t.stopped = !powered.has(position)
	}
}

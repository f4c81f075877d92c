package forecast

import (
	"math"
	"slices"

	"northmere.example/rebound/protocol"
)

// tally is what histories have given of one device, by days of UTC. A transformer keeps only the sum of its devices, so it
// takes the tallies to tell a file of further devices from a file that repeats or corrects some.
type tally struct {
	first int32      `wire:"1"` // days since 1970
	days  []tallyDay `wire:"2,columns,delta"`
}

type tallyDay struct {
	hours int32 `wire:"1"` // a bit for each that was given
	drawn int32 `wire:"2"` // watt-hours in those
	// unsure says that some of the hours have been given again without the rest, so that drawn may be out of date.
	unsure bool `wire:"3"`
}

const (
	talliedDays = 2*profileDays + 1
	// roundingWattHours is what a day's total may be out by, if it came in parts.
	roundingWattHours = hoursPerDay / 2
)

func dayOf(start protocol.Minute) (day, hourBit int32) {
	return int32(start / (60 * hoursPerDay)), 1 << hourOf(start)
}

func (t *tally) find(day int32) tallyDay {
	if i := int(day - t.first); i >= 0 && i < len(t.days) {
		return t.days[i]
	}
	return tallyDay{}
}

func (t *tally) has(start protocol.Minute) bool {
	day, bit := dayOf(start)
	return t.find(day).hours&bit != 0
}

// set forgets the days that are too long before the last to be learned from.
func (t *tally) set(day int32, to tallyDay) {
	if len(t.days) == 0 {
		t.first = day
	}
	last := max(day, t.first+int32(len(t.days))-1)
	first := max(min(day, t.first), last-talliedDays+1)
	if day < first {
		return
	}
	days := make([]tallyDay, last-first+1)
	for i := range days {
		days[i] = t.find(first + int32(i))
	}
	days[day-first] = to
	t.first, t.days = first, days
}

// givenDay is the hours of one day that a history has of a device.
type givenDay struct {
	day   int32
	hours []int
	was   tallyDay
	// bits marks them. again is the watt-hours of those that were given before, and fresh of the rest.
	bits         int32
	again, fresh float32
}

func (t *tally) compare(p *past, power series) (days []givenDay) {
	for hour := range power.hours {
		day, bit := dayOf(p.minute(hour))
		if len(days) == 0 || days[len(days)-1].day != day {
			days = append(days, givenDay{day: day, was: t.find(day)})
		}
		g := &days[len(days)-1]
		g.hours, g.bits = append(g.hours, hour), g.bits|bit
		if g.was.hours&bit != 0 {
			g.again += power.value[hour]
		} else {
			g.fresh += power.value[hour]
		}
	}
	return days
}

func (g *givenDay) repeatsAll() bool { return g.was.hours&^g.bits == 0 }

// corrections returns by how many watts a history raises each hour that was given before. It is known only of a day
// that is given again whole, and only as a total, which is shared out as the new figures are.
func (t *tally) corrections(p *past, power series) []float32 {
	raised := make([]float32, len(power.value))
	for _, g := range t.compare(p, power) {
		change := g.again - float32(g.was.drawn)
		if g.was.unsure || !g.repeatsAll() || math.Abs(float64(change)) <= roundingWattHours {
			continue
		}
		hours := slices.DeleteFunc(g.hours, func(hour int) bool { return !t.has(p.minute(hour)) })
		weight := func(hour int) float32 { return 1 + max(power.value[hour], -power.value[hour]) }
		var total float32
		for _, hour := range hours {
			total += weight(hour)
		}
		for _, hour := range hours {
			raised[hour] = change * weight(hour) / total
		}
	}
	return raised
}

func (t *tally) note(p *past, power series) {
	for _, g := range t.compare(p, power) {
		drawn := float32(g.was.drawn)
		if g.repeatsAll() {
			drawn = g.again
		}
		t.set(g.day, tallyDay{
			hours: g.was.hours | g.bits, drawn: int32(math.Round(float64(drawn + g.fresh))),
			unsure: !g.repeatsAll() && (g.was.unsure || g.was.hours&g.bits != 0),
		})
	}
}

// startTallies takes every device to be in whatever a release without tallies imported.
func (t *transformer) startTallies(devices []device) {
	for start := t.importedUntil - 2*keptHours*60; !t.tallied && t.importedUntil > 0 && start < t.importedUntil; start += 60 {
		day, bit := dayOf(start)
		for _, slot := range t.slots {
			given := &devices[slot].given
			given.set(day, tallyDay{hours: given.find(day).hours | bit, unsure: true})
		}
	}
	t.tallied = true
}

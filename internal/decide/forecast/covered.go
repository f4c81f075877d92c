package forecast

import (
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// A battery that covers its home supplies just what the home draws, until it is spent. So its forecast is that of the home's load.
// The street's meter is a poor guide to that, since it is net of panels and of the neighbours' own batteries.

// covers reports whether a battery that works for its owner gives its home all that a plan could make it give.
func (d *device) covers() bool { return d.use.follows && d.mostUnasked() >= d.mostSupply() }

// suppliesUnevenly reports whether a battery's supply differs as a home's load does, and a set rate does not.
// What such a battery gave on past evenings is no limit to what it will give when it is fuller.
func suppliesUnevenly(p *past, power series, little float32) bool {
	const fewest = 3
	differ := func(a, b float32) bool { return min(a, b) < (1-sameLevel)*max(a, b) }
	var supplies []float32
	var pairs, unlike int
	for hour := range power.hours {
		if p.disturbed[hour] || power.value[hour] >= -little {
			continue
		}
		before, _ := power.at(max(hour-1, 0))
		if after, _ := power.at(hour + 1); max(before, after) < -little {
			supplies = append(supplies, -power.value[hour])
		}
		if nextDay, _ := power.at(hour + hoursPerDay); nextDay < -little && !p.disturbed[hour+hoursPerDay] {
			if pairs++; differ(-power.value[hour], -nextDay) {
				unlike++
			}
		}
	}
	// One that soon runs out has few whole hours to compare with each other, so each hour is compared with the next day's.
	if len(supplies) <= 2*fewest && unlike >= fewest && 3*unlike > pairs {
		return true
	}
	var uneven int
	for i := 1; i < len(supplies); i++ {
		if differ(supplies[i-1], supplies[i]) {
			uneven++
		}
	}
	return uneven >= fewest && 2*uneven > len(supplies)
}

// learnCovered reads a home's other load from the hours in which its battery covered it to their end: the supply less the enrolled devices' draw.
func (d *device) learnCovered(p *past, power series) {
	if !d.covers() {
		return
	}
	t, s := p.transformer, p.transformer.section
	for hour := range power.hours {
		if after, _ := power.at(hour + 1); p.disturbed[hour] || max(power.value[hour], after) >= -leastUse*d.plant.Rated {
			continue
		}
		load, whole := -power.value[hour]/d.share(), true
		for i, slot := range t.slots {
			if h := &s.models.devices[slot]; h.home == d.home && !h.plant.Kind.Supplies() {
				draw, known := p.power[i].at(hour)
				load, whole = load-draw, whole && known
			}
		}
		if whole {
			s.households.add(t.hourOf(p.minute(hour)), 0, load, 1, float32(s.batteries*profileDays))
		}
	}
}

// householdAt returns what the section's batteries have seen their homes draw at the hour of minute m, enrolled devices aside, or zero.
// Where they have always run out by then, the last hour that they saw stands in.
func (s *section) householdAt(m protocol.Minute) float32 {
	const fewest, back = 20, 3 // hours of one home; hours
	hour := s.models.wall(m).hour()
	for i := range back {
		if seen := s.households[(hour+hoursPerDay-i)%hoursPerDay]; seen.weight >= fewest {
			return max(seen.value, 0)
		}
	}
	return 0
}

// addEnrolled adds to a home's other load in each block what its batteries could supply of its heaters' and appliances' forecasts.
func (d *device) addEnrolled(load *[BlockCount]float32, view *Transformer, start protocol.Minute) {
	add := func(slot grid.Slot, draw func(protocol.Minute) protocol.Watts) {
		h := &d.transformer.section.models.devices[slot]
		for block := 0; block < BlockCount && h.home == d.home; block++ {
			load[block] += d.coverable(h, float32(draw(middleOf(start, block)))/h.scale(), load[block])
		}
	}
	for i := range view.Heaters {
		add(view.Heaters[i].Slot, view.Heaters[i].NoEvent)
	}
	for i := range view.Appliances {
		add(view.Appliances[i].Slot, view.Appliances[i].NoEvent)
	}
}

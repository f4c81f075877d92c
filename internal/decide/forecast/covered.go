package forecast

import (
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// A battery that covers its home supplies just what the home draws, until it is spent. So its forecast is that of the home's load.
// The street's meter is a poor guide to that, since it is net of panels and of the neighbours' own batteries.

// covers reports whether a battery that works for its owner gives its home all that a plan could make it give.
func (d *device) covers() bool { return d.use.follows && d.mostUnasked() >= d.mostSupply() }

// suppliesSteadily reports whether a history shows a battery to supply at a set rate, which is the same from one hour to the next as no home's load is.
// One that shows none is taken to follow its home, and what it gave on past evenings is no limit to what it will give when it is fuller.
func suppliesSteadily(p *past, power series, little float32) bool {
	const sameRate = 0.03
	var runs, steady, pairs int
	for hour := range power.hours {
		if slices.Contains(p.disturbed[max(hour-1, 0):min(hour+2, len(p.disturbed))], true) || power.value[hour] >= -little {
			continue
		}
		if next, _ := power.at(hour + 1); next >= -little {
			runs++
		} else if pairs++; max(next, power.value[hour]) <= (1-sameRate)*min(next, power.value[hour]) {
			steady++
		}
	}
	// A run's first and last hours may be only part ones.
	return 2*steady >= max(runs, pairs-2*runs)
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

// matches reports whether a battery supplies just some load.
func (d *device) matches(load float32) bool {
	miss := float32(d.Power) + load
	return max(miss, -miss) <= matchShare*load+leastUse*d.plant.Rated/2
}

// watchCovering takes a minute in which plans act on a battery's home. One that is told no discharge, and meets a load
// beyond its habit, follows its home. That it meets a smaller one says nothing, and nor does its rest.
func (d *device) watchCovering(now protocol.Minute, plan *protocol.Plan) {
	u, load := &d.use, min(d.share()*d.houseLoad(), d.plant.Rated)
	unasked := d.habit != nil && (plan == nil || plan.Discharge.At(now-1) == protocol.Free && plan.Discharge.At(now) == protocol.Free)
	beyond := (1-2*matchShare)*load > leastUse*d.plant.Rated-d.wish(now, load)
	if count(&u.matchedFor, unasked && beyond && d.matches(load)) >= matchMinutes {
		u.follows, u.following, u.presumed, u.limit = true, true, false, 0
	}
}

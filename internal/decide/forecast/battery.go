package forecast

import (
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

const (
	// A battery's habit is its power, in steps of this share of its rating.
	powerStep = 1.0 / 127
	// leastUse is the share of its rating that a battery must supply, unasked, to be taken to work for its owner.
	leastUse = 0.02
)

// usualPower returns what a battery would draw in minute m with no event. In an
// hour that it has not been seen in, it goes on as it was going until it is spent.
func (d *device) usualPower(m protocol.Minute) float32 {
	if d.habit == nil {
		return 0
	}
	if level, known := d.habit.at(m); known {
		return level * powerStep * d.plant.rated
	}
	if d.resting <= d.reserve {
		return 0
	}
	return min(d.lately.value, 0)
}

// followCharge learns what a battery does when it is left alone, and the charge that it would have if it were.
func (d *device) followCharge(now protocol.Instant, elapsed float32, s *section) {
	if !d.undisturbed(now) && d.Power > 0 && d.stored < d.resting {
		d.disturbed = now // it is still making up for a plan
	}
	// One that covers its home does less of it while the heater is held.
	if d.silent(now) || !d.undisturbed(now) || d.paired && d.habit != nil && !s.models.devices[d.partner].undisturbed(now) {
		moved := protocol.WattHours(d.usualPower(now.Minute()-1) * elapsed)
		d.resting = max(min(max(d.resting+moved, min(d.reserve, d.resting)), d.capacity), d.stored)
		return
	}
	power := d.recentPower()
	if d.lately.add(power, float32(slotMinutes/2)); d.habit == nil && power < -leastUse*d.plant.rated {
		d.habit, d.lately = new(week), mean{value: power, count: 1}
	}
	if d.habit != nil && now.Minute()%slotMinutes == 0 {
		d.habit.set(now.Minute()-1, d.lately.value/(powerStep*d.plant.rated))
	}
	if d.Power == 0 || d.habit != nil {
		d.resting = d.stored
	}
	d.resting = max(d.resting, d.stored)
}

// watchHousehold learns a home's load from its battery's view of it.
func (d *device) watchHousehold(now protocol.Instant, s *section) {
	load := float32(d.homeLoad)
	if d.paired {
		heater := &s.models.devices[d.partner]
		if heater.silent(now) {
			return
		}
		load -= float32(heater.Power)
	}
	const mostLoad, memory = 50_000, 6 * 60 // watts, minutes
	load = min(max(load, 0), mostLoad)
	if d.undisturbed(now) { // a guess that rose during an event would take back room that its plans count on
		s.households.add(hourOf(now.Minute()), 0, load, 1.0/60, float32(s.batteries*profileDays))
	}
	if s.perHome > 0 {
		d.household.add(min(load/s.perHome, 10), memory)
	}
}

// learnUse takes a battery's habit from its history, if it supplied its home in ordinary hours.
func (d *device) learnUse(p *past, power series) {
	var habit week
	var used bool
	for hour := range power.hours {
		if !p.disturbed[hour] {
			habit.setHour(p.minute(hour), power.value[hour]/(powerStep*d.plant.rated))
			used = used || power.value[hour] < -leastUse*d.plant.rated
		}
	}
	if used && d.habit == nil {
		d.habit = new(habit)
	}
}

// battery describes a battery. What it usually draws to charge is added to its transformer's other load.
func (d *device) battery(slot grid.Slot, o *Outlook, view *Transformer, sectionSize float32) Battery {
	b := Battery{Slot: slot, Heard: d.heard, Mode: d.Mode, Power: d.lastPower(), section: o}
	b.Stored, b.Reserve, b.Resting = d.stored+protocol.WattHours(d.drift), d.reserve, max(d.resting, d.stored)
	b.Wanted = max(b.Resting, b.Reserve)
	b.household = d.household.or(1) / sectionSize
	if d.habit == nil {
		return b
	}
	b.supply = new(Blocks)
	for block := range b.supply {
		usual := protocol.Watts(d.usualPower(middleOf(o.Start, block)))
		b.supply[block] = max(-usual, 0)
		view.Other[block] += max(usual, 0)
		o.Load[block] += usual
	}
	return b
}

// Battery is the present state of one battery.
type Battery struct {
	Slot  grid.Slot
	Heard protocol.Instant // zero if never, and then its charge is unknown and given as zero
	Mode  protocol.Mode
	Power protocol.Watts
	// Resting is the charge that it would have now with no event. Reserve is its resident's.
	// For a silent battery, Stored is carried forward to now by the plan that it holds.
	Stored, Resting, Reserve protocol.WattHours
	// Wanted is the charge that it will go back to once it is free: Resting, or a reserve above that, as for a storm.
	Wanted protocol.WattHours
	// Disobeys means that a plan would not change its power.
	Disobeys bool

	household float32 // as a share of the section's other load
	section   *Outlook
	supply    *Blocks // nil if it rests
}

// Supply returns what it gives its home in minute m with no event, for its owner's own ends.
func (b *Battery) Supply(m protocol.Minute) protocol.Watts {
	if b.supply == nil {
		return 0
	}
	return b.supply[b.section.Block(m)]
}

// HomeLoad returns its home's expected load in minute m, less the heating device.
func (b *Battery) HomeLoad(m protocol.Minute) protocol.Watts {
	if b.section == nil {
		return 0
	}
	return protocol.Watts(b.household * float32(b.section.Other[b.section.Block(m)]))
}

package shard

import (
	"fmt"
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/permit"
	"northmere.example/rebound/protocol"
)

// An event's roll says whose event it is. The homes on it are those that the event holds, that are told of it, whose limits
// it counts against, and that it pays. Only two things add to it: a booking that names the event, and an amendment.
// Its sets are in Event. See journal/the-roll.md.

// Place says why a device is on a roll.
type Place uint8

// The places.
const (
	NotOnRoll Place = iota
	// Booked means that it has been issued a plan for the cut.
	Booked
	// Inherited means that it was booked for an event that this one replaces, and has yet to hear of that.
	// Unless it does so before the start, it makes the new cut with the old plan.
	Inherited
	// LeftOut means that its home is in the holdout. It is paid, and is neither held nor told.
	LeftOut
)

// Line is a device's line on an event's roll.
type Line struct {
	Place Place
	// Armed says that it has acknowledged a plan for the cut, and Overrode that its resident has overridden one.
	Armed, Overrode bool
	// Restored says that the last backup to be restored had it booked.
	Restored bool
}

// Line returns a device's line on an event's roll.
func (s *State) Line(e *Event, slot grid.Slot) Line {
	line := Line{Armed: e.Armed.Has(slot), Overrode: e.Overrode.Has(slot), Restored: e.Restored.Has(slot)}
	if e.LeavesOut(s.Devices[slot].Home) {
		line.Place = LeftOut
	}
	if e.Inherited.Has(slot) || !s.Level.Has(wire.Format7) && s.inferInherited(e, slot) {
		line.Place = Inherited
		for _, old := range s.replaced(e) {
			line.Armed, line.Overrode = line.Armed || old.Armed.Has(slot), line.Overrode || old.Overrode.Has(slot)
		}
	}
	if e.Planned.Has(slot) {
		line.Place = Booked
	}
	return line
}

// OnRoll reports whether a device may make the event's cut.
func (e *Event) OnRoll(slot grid.Slot) bool { return e.Planned.Has(slot) || e.Inherited.Has(slot) }

// Armed reports whether a device has acknowledged a plan that makes an event's cut, be that one from before an amendment.
func (s *State) Armed(e *Event, slot grid.Slot) bool {
	return e.Armed.Has(slot) || e.Inherited.Has(slot) && s.Line(e, slot).Armed
}

// Rolls is what one transformer's booking adds to the rolls.
type Rolls struct {
	Joins []Join `wire:"1"`
}

// Join names the devices whose new plans are for an event's cut, in rising order.
type Join struct {
	Event protocol.EventID `wire:"1"`
	Slots []grid.Slot      `wire:"2"`
}

// Add names a device for an event.
func (r *Rolls) Add(event protocol.EventID, slot grid.Slot) {
	i := slices.IndexFunc(r.Joins, func(j Join) bool { return j.Event == event })
	if i < 0 {
		i, r.Joins = len(r.Joins), append(r.Joins, Join{Event: event})
	}
	if at, named := slices.BinarySearch(r.Joins[i].Slots, slot); !named {
		r.Joins[i].Slots = slices.Insert(r.Joins[i].Slots, at, slot)
	}
}

// checkRolls refuses a part that names an event for which its transformer cannot be booked.
func (b *Book) checkRolls(a *applier, part *Part) error {
	if part.Rolls == nil || !a.Level.Has(wire.Format7) {
		return nil
	}
	for _, join := range part.Rolls.Joins {
		e := a.Event(join.Event)
		switch {
		case b.Withdrawal || b.purpose(part, a.Level) != permit.Cut:
			return fmt.Errorf("only a booking for a cut adds to the roll of event %d", join.Event)
		case e == nil || e.Stage != Admitted && (!b.reserves() || b.Promise.Order.Event != e.Event):
			return fmt.Errorf("event %d is neither admitted nor being reserved, so nobody can join its roll", join.Event)
		case !a.InScope(&e.Order, part.Transformer):
			return fmt.Errorf("transformer %d is not in the scope of event %d", part.Transformer, join.Event)
		case !slices.IsSorted(join.Slots):
			return fmt.Errorf("the devices that join the roll of event %d are out of order", join.Event)
		case slices.ContainsFunc(join.Slots, func(slot grid.Slot) bool { return int(slot) < len(a.Devices) && e.LeavesOut(a.Devices[slot].Home) }):
			return fmt.Errorf("a home in the holdout of event %d cannot join its roll", join.Event)
		}
	}
	return nil
}

// enlist puts a device on the rolls that its booking names, just before its plan is issued. A cut that has ended meanwhile takes nobody.
func (a *applier) enlist(rolls *Rolls, slot grid.Slot, plan *protocol.Plan) {
	switch {
	case !a.Level.Has(wire.Format7): //oracle:alike issuing the plan infers the same rolls
	case rolls == nil: // it was booked before the level rose
		a.inferRolls(slot, plan)
	default:
		for _, join := range rolls.Joins {
			_, named := slices.BinarySearch(join.Slots, slot)
			if e := a.Event(join.Event); named && e != nil && e.End > max(e.Start, a.now) {
				e.Planned.add(slot)
			}
		}
	}
}

// replaced returns the events whose place an event has taken by amendments, latest first.
func (s *State) replaced(e *Event) (events []*Event) {
	for old := s.Event(e.Replaces); old != nil && old.Event < e.Event; old = s.Event(e.Replaces) {
		e, events = old, append(events, old)
	}
	return events
}

// inheritRoll gives an amendment that is being admitted the devices whose plans for the old event have some of its minutes.
// One that is overridden will not follow its plan, and takes no other that could strike it off.
func (a *applier) inheritRoll(e *Event) {
	for _, old := range a.replaced(e) {
		for slot := range grid.Slot(len(a.Devices)) {
			account := a.Account(slot)
			if account == nil || !old.Planned.Has(slot) || a.Devices[slot].FreedUntil() > e.Start {
				continue
			}
			issued := *account
			issued.Abort()
			if slices.ContainsFunc(issued.Plans, func(plan *protocol.Plan) bool {
				return slices.Contains(a.EventsOf(slot, plan.Version), old.Event) && permit.CapsBetween(plan, max(e.Start, old.Start), min(e.End, plan.CutEnd))
			}) {
				e.Inherited.add(slot)
				a.Devices[slot].AmendedAt = issued.Plans[len(issued.Plans)-1].Version
			}
		}
	}
}

// disinherit strikes a device that has taken a later plan off the rolls that it inherited, unless their cuts have begun.
func (a *applier) disinherit(slot grid.Slot, held protocol.Version) {
	d := &a.Devices[slot]
	if d.AmendedAt == 0 || held <= d.AmendedAt {
		return
	}
	d.AmendedAt = 0
	for _, e := range a.Events {
		if a.now <= e.Start {
			e.Inherited.remove(slot)
		}
	}
}

package shard

import (
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/permit"
	"northmere.example/rebound/protocol"
)

// Below level 7, bookings name no rolls, and they are inferred from plans. Old logs are replayed by these rules, so they must not change.

// inferRolls puts a device on the rolls of the events that a new plan seems to serve, and returns those.
func (a *applier) inferRolls(slot grid.Slot, plan *protocol.Plan) []protocol.EventID {
	d := &a.Devices[slot]
	events := a.inferEvents(d, plan)
	for _, id := range events {
		if e := a.Event(id); e != nil && (a.Level.Has(wire.Format6) || !a.endsBefore(plan, slot, e) && !a.Spared(&a.Homes[d.home], e, a.now)) {
			e.Planned.add(slot)
		}
	}
	return events
}

// inferEvents returns the events that a new plan serves, in rising order.
func (a *applier) inferEvents(d *Device, plan *protocol.Plan) []protocol.EventID {
	events := plan.Events
	for _, e := range a.liveEvents() {
		if !a.reaches(plan, e) || slices.Contains(events, e.Event) {
			continue
		}
		if section := a.Transformers[d.Transformer].Section; e.Commitment(section) != nil && !a.Idle(e, section) && a.InScope(&e.Order, d.Transformer) {
			events = append(slices.Clip(events), e.Event)
			slices.Sort(events)
		}
	}
	if a.Level.Has(wire.Format6) {
		return a.partsIn(d, plan, events)
	}
	// A device that is taken for a later cut has no part in an event that spared it.
	from := max(a.now, plan.Start())
	if slices.ContainsFunc(events, func(id protocol.EventID) bool { e := a.Event(id); return e != nil && e.cuts() && e.End > from }) {
		events = without(events, func(id protocol.EventID) bool {
			e := a.Event(id)
			return e != nil && e.End <= from && !e.Planned.Has(a.slots[d.ID])
		})
	}
	// Nor has one whose plan ends before a later cut begins.
	beyond := func(id protocol.EventID) bool { return a.endsBefore(plan, a.slots[d.ID], a.Event(id)) }
	if reached := without(events, beyond); len(reached) > 0 {
		return reached
	}
	return events
}

// partsIn puts a device on the rolls of those of some events that it has a part in, and returns them. These hold it, count against its home's limits and pay it.
// It joins an event only by a plan that applies in the rest of its cut. Under limits, that must also name it or have no room to.
func (a *applier) partsIn(d *Device, plan *protocol.Plan, events []protocol.EventID) []protocol.EventID {
	slot := a.slots[d.ID]
	for i, id := range slices.Concat(plan.Events, events) {
		e := a.Event(id)
		if e == nil || e.Planned.Has(slot) || max(a.now, e.Start, plan.Start()) >= min(e.End, plan.End()) {
			continue
		}
		if home := &a.Homes[d.home]; i < len(plan.Events) || a.UseOf(home, a.now) == nil || len(plan.Events) == protocol.MaxEvents && !a.Spared(home, e, a.now) {
			e.Planned.add(slot)
		}
	}
	parts := without(events, func(id protocol.EventID) bool { e := a.Event(id); return e != nil && !e.Planned.Has(slot) })
	if n := len(d.Served); len(parts) == 0 && len(events) > 0 && n > 0 {
		return d.Served[n-1].Events // it is still recovering from those
	}
	return parts
}

// endsBefore reports whether a plan ends before the cut of an event that its device has no part in so far.
func (a *applier) endsBefore(plan *protocol.Plan, slot grid.Slot, e *Event) bool {
	return a.Level.Has(wire.Format5) && e != nil && e.Start >= max(plan.End(), a.now) && !e.Planned.Has(slot)
}

// inferInherited reports whether a device still follows a plan from before the amendment that made an event.
func (s *State) inferInherited(e *Event, slot grid.Slot) bool {
	account := s.Account(slot)
	if e.Replaces == 0 || account == nil {
		return false
	}
	return slices.ContainsFunc(s.Devices[slot].Recalls(), func(r Recall) bool {
		return account.Held <= r.Made && e.Cut().Overlaps(commitment.Span{From: r.From, Until: r.Until}) &&
			slices.ContainsFunc(s.replaced(e), func(old *Event) bool { return old.Event == r.Event && old.Planned.Has(slot) }) &&
			account.Acknowledged() != nil && permit.CapsBetween(account.Acknowledged(), e.Start, e.End)
	})
}

// writeInherited writes down what has been inferred so far, as the level rises to 7.
func (s *State) writeInherited() {
	for _, e := range s.Events {
		for slot := grid.Slot(0); e.Replaces != 0 && !e.AllSettled() && int(slot) < len(s.Devices); slot++ {
			if s.inferInherited(e, slot) {
				e.Inherited.add(slot)
				s.Devices[slot].AmendedAt = s.Account(slot).Held
			}
		}
	}
}

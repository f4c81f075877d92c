package shard

import (
	"math/bits"
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/protocol"
)

// servedFor is how long after its cut an event is still served by the plans of a later one.
const servedFor protocol.Minute = 4 * 60

// issue records a plan that may now be sent. No plan leaves a server without passing here.
func (a *applier) issue(slot grid.Slot, plan *protocol.Plan) {
	d := &a.Devices[slot]
	events := a.servedBy(d, plan)
	d.serve(plan.Version, events)
	a.mention(events, func(e *Event) {
		if a.Level.Has(wire.Format6) || !a.endsBefore(plan, slot, e) && !a.Spared(&a.Homes[d.home], e, a.now) {
			e.Planned.add(slot)
		}
		e.PlansEnd = max(e.PlansEnd, plan.End())
		a.noteWarming(a.Account(slot), plan, e)
	})
	a.record(d, record.Entry{Kind: record.Issued, Events: events, Plan: plan})
	a.result.Devices = append(a.result.Devices, slot)
}

// servedBy returns the events that a new plan serves, in rising order. The plan itself has room to name only a few.
func (a *applier) servedBy(d *Device, plan *protocol.Plan) []protocol.EventID {
	if a.live == nil {
		a.live = []*Event{}
		for _, e := range a.Events {
			if e.Stage == Admitted && e.Start < e.End && e.End+protocol.Horizon > a.now {
				a.live = append(a.live, e)
			}
		}
	}
	events := plan.Events
	for _, e := range a.live {
		if e.Start >= plan.CutEnd || e.End <= min(a.now, plan.CutEnd)-servedFor || slices.Contains(events, e.Event) {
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

// EventsOf returns the events that one of a device's recent plans served.
func (s *State) EventsOf(slot grid.Slot, plan protocol.Version) []protocol.EventID {
	events, _ := s.Devices[slot].eventsOf(plan)
	return events
}

// Participation is a device's part in one event, as it goes with the device to another shard.
type Participation struct {
	Order    Order `wire:"1"`
	Armed    bool  `wire:"2"`
	Overrode bool  `wire:"3"`
	// FormerEnd is the event's.
	FormerEnd protocol.Minute `wire:"2100,since7"`
}

// leaveEvents takes a device that is leaving the shard out of the events that it has had plans for.
func (a *applier) leaveEvents(slot grid.Slot) (parts []Participation) {
	for _, e := range a.Events {
		if e.Planned.remove(slot) {
			parts = append(parts, Participation{Order: e.Order, Armed: e.Armed.remove(slot), Overrode: e.Overrode.remove(slot), FormerEnd: e.FormerEnd})
		}
	}
	return parts
}

// joinEvents keeps a device that has arrived in its events, even those whose scope has nothing of this shard.
func (a *applier) joinEvents(slot grid.Slot, parts []Participation) {
	a.Devices[slot].Arrived, a.live = a.at, nil
	for _, part := range parts {
		if part.Order.Event < a.FirstEvent {
			continue
		}
		if a.Event(part.Order.Event) == nil {
			a.event(&part.Order).Stage = Admitted
		}
		e := a.Event(part.Order.Event)
		if e.Planned.add(slot); part.Armed {
			e.Armed.add(slot)
		}
		if part.Overrode {
			e.Overrode.add(slot)
		}
		a.arriveGivenUp(slot, e, &part)
	}
	a.adoptRecalls(slot)
	if account := a.Account(slot); account != nil {
		for _, plan := range account.Plans {
			a.mention(a.EventsOf(slot, plan.Version), func(e *Event) { e.PlansEnd = max(e.PlansEnd, plan.End()) })
		}
		a.goOnMeasuring(slot, elsewhere)
	}
}

// goOnMeasuring has a moved device's new section measure it in its events. It takes the section that it came from, or elsewhere.
func (a *applier) goOnMeasuring(slot grid.Slot, from int32) {
	section := a.Transformers[a.Devices[slot].Transformer].Section
	for _, e := range a.Events {
		if e.Stage != Admitted || !e.Planned.Has(slot) || !e.measuring(a.now) && !e.Unsettled(from) {
			continue
		}
		// One in scope is left to answer the order for itself.
		if e.measuring(a.now) && e.Commitment(section) == nil && (e.End <= a.now || !a.Covers(&e.Order, section)) {
			*e.commitmentOf(section) = Commitment{Section: section, Revision: e.Revision, Cut: e.Cut()}
		}
		e.host(section)
	}
}

// elsewhere stands for a section of another shard.
const elsewhere = -1

// SlotSet is a set of devices. The zero value is empty.
type SlotSet []uint64

// Has reports whether slot is in the set.
func (s SlotSet) Has(slot grid.Slot) bool {
	return int(slot/64) < len(s) && s[slot/64]&(1<<(slot%64)) != 0
}

// Len returns the number of devices in the set.
func (s SlotSet) Len() int {
	n := 0
	for _, word := range s {
		n += bits.OnesCount64(word)
	}
	return n
}

func (s *SlotSet) add(slot grid.Slot) {
	for int(slot/64) >= len(*s) {
		*s = append(*s, 0)
	}
	(*s)[slot/64] |= 1 << (slot % 64)
}

// remove reports whether slot was in the set.
func (s SlotSet) remove(slot grid.Slot) bool {
	had := s.Has(slot)
	if had {
		s[slot/64] &^= 1 << (slot % 64)
	}
	return had
}

package shard

import (
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// A device that moves takes its lines on the rolls along.

// Participation is a device's part in one event, as it goes with the device to another shard.
type Participation struct {
	Order    Order `wire:"1"`
	Armed    bool  `wire:"2"`
	Overrode bool  `wire:"3"`
	// FormerEnd is the event's.
	FormerEnd protocol.Minute `wire:"2100,since7"`
	// Inherited says that it has that place, and Unbooked that it has no other.
	Inherited bool `wire:"720,since7"`
	Unbooked  bool `wire:"721,since7"`
	// LeftOut says that its home is in the holdout.
	LeftOut bool `wire:"3300,since7"`
}

// leaveEvents takes a device that is leaving the shard out of the events that it has had plans for.
func (a *applier) leaveEvents(slot grid.Slot) (parts []Participation) {
	for _, e := range a.Events {
		booked, inherited, leftOut := e.Planned.remove(slot), e.Inherited.remove(slot), e.Stage == Admitted && e.LeavesOut(a.Devices[slot].Home)
		if booked || inherited || leftOut {
			parts = append(parts, Participation{
				Order: e.Order, Armed: e.Armed.remove(slot), Overrode: e.Overrode.remove(slot), FormerEnd: e.FormerEnd, Inherited: inherited, Unbooked: !booked, LeftOut: leftOut,
			})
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
		if !part.Unbooked {
			e.Planned.add(slot)
		}
		if part.Inherited {
			e.Inherited.add(slot)
		}
		if part.LeftOut {
			e.leaveOut(a.Devices[slot].Home)
		}
		if part.Armed {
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
		if e.Stage != Admitted || !e.OnRoll(slot) && !e.LeavesOut(a.Devices[slot].Home) || !e.measuring(a.now) && !e.Unsettled(from) {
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

package shard

import (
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
	var events []protocol.EventID
	if a.Level.Has(wire.Format7) {
		events = a.servedBy(slot, plan)
	} else {
		events = a.inferRolls(slot, plan)
	}
	d.serve(plan.Version, events)
	a.mention(events, func(e *Event) {
		e.PlansEnd = max(e.PlansEnd, plan.End())
		a.noteWarming(a.Account(slot), plan, e)
		a.noteActing(plan, e)
	})
	a.record(d, record.Entry{Kind: record.Issued, Events: events, Plan: plan})
	a.result.Devices = append(a.result.Devices, slot)
}

// servedBy returns the events under which a new plan is recorded, in rising order: those that have booked its device, and that it reaches.
// The plan itself has room to name only a few.
func (a *applier) servedBy(slot grid.Slot, plan *protocol.Plan) []protocol.EventID {
	events := without(plan.Events, func(id protocol.EventID) bool { e := a.Event(id); return e != nil && !e.Planned.Has(slot) })
	for _, e := range a.liveEvents() {
		if e.Planned.Has(slot) && a.reaches(plan, e) && !slices.Contains(events, e.Event) {
			events = append(slices.Clip(events), e.Event)
			slices.Sort(events)
		}
	}
	if served := a.Devices[slot].Served; len(events) == 0 && len(plan.Events) > 0 && len(served) > 0 {
		return served[len(served)-1].Events // it is still recovering from those
	}
	return events
}

// reaches reports whether an event's cut is among a plan's, or ended only a while before them.
func (a *applier) reaches(plan *protocol.Plan, e *Event) bool {
	return e.Start < plan.CutEnd && e.End > min(a.now, plan.CutEnd)-servedFor
}

// liveEvents returns those that a new plan may serve.
func (a *applier) liveEvents() []*Event {
	if a.live == nil {
		a.live = []*Event{}
		for _, e := range a.Events {
			if e.Stage == Admitted && e.Start < e.End && e.End+protocol.Horizon > a.now {
				a.live = append(a.live, e)
			}
		}
	}
	return a.live
}

// EventsOf returns the events that one of a device's recent plans served.
func (s *State) EventsOf(slot grid.Slot, plan protocol.Version) []protocol.EventID {
	events, _ := s.Devices[slot].eventsOf(plan)
	return events
}

package owner

import (
	"slices"

	"northmere.example/rebound/internal/decide/reconcile"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/permit"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// easingOut reports whether homes may be taking turns because an event was cancelled once it had preheated them.
func (o *Owner) easingOut() bool {
	return slices.ContainsFunc(o.active, func(e *shard.Event) bool { return e.Cut().Empty() && e.PlansEnd > o.now.Minute() })
}

// easesOut reports whether a transformer has such a home. A cut that is over then has no say in how they leave.
func (o *Owner) easesOut(index int32) bool { return o.easingOut() && len(o.easingMarks(index)) > 0 }

// easingMarks returns a mark for each such device on a transformer.
func (o *Owner) easingMarks(index int32) (marks []mark) {
	found, accounts := o.findings(index), o.state.Transformers[index].Ledger.Accounts
	if found.noneLeaves {
		return nil
	}
	for i := range accounts {
		if accounts[i].Departed {
			continue
		}
		if events := o.leavingFrom(accounts[i].Slot); events != nil {
			marks = append(marks, mark{Mark: reconcile.Mark{Slot: accounts[i].Slot, Events: events}})
		}
	}
	found.noneLeaves = len(marks) == 0
	return marks
}

// leavingFrom lists the events that were cancelled once they had preheated a device's home, and whose turns it may still be taking.
func (o *Owner) leavingFrom(slot grid.Slot) (events []protocol.EventID) {
	// Most devices are asked every few seconds for hours, long after their plans have dropped the event.
	cancelled := func(id protocol.EventID) bool { e := o.state.Event(id); return e != nil && e.Cut().Empty() }
	live := func(plan *protocol.Plan) bool {
		return plan.End() > o.now.Minute() && slices.ContainsFunc(plan.Events, cancelled)
	}
	if !slices.ContainsFunc(o.state.Account(slot).Plans, live) {
		return nil
	}
	for _, span := range o.state.Permit(slot, o.now.Minute()).Spans {
		if span.Purpose == permit.Leaving {
			events = append(events, span.Event)
		}
	}
	return events
}

package shard

import (
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// Preheating puts homes in step, as a cut does. Freed together, they would coast for hours and then all call for heat.
// So whatever becomes of its cut, a preheated home leaves its plan in its turn.

// keptWarm is how far into a cut steering may have drawn a boost out by the time that the cut begins.
const keptWarm protocol.Minute = 30

// warms reports whether a plan preheats its home for an event.
func (s *State) warms(account *ledger.Account, plan *protocol.Plan, e *Event) bool {
	latest := e.Start + Notice
	if s.Level.Has(wire.Format7) {
		latest = e.Start + keptWarm
	}
	return s.Level.Has(wire.Format6) && plan.Boost > 0 && plan.BoostUntil >= e.Start && plan.BoostUntil <= latest &&
		account.Nameplate.Kind.Warms() && slices.Contains(plan.Events, e.Event)
}

// noteWarming keeps when an event's preheating began, given a plan that serves it.
func (a *applier) noteWarming(account *ledger.Account, plan *protocol.Plan, e *Event) {
	if (e.WarmedFrom == 0 || plan.Start() < e.WarmedFrom) && a.warms(account, plan, e) {
		e.WarmedFrom = plan.Start()
		if old := a.Event(e.Replaces); old != nil && old.WarmedFrom != 0 && old.WarmedFrom < a.now { // its homes are warm already
			e.WarmedFrom = min(e.WarmedFrom, old.WarmedFrom)
		}
	}
}

// WarmedFrom returns the minute from which a device's home counts as preheated for an event, or zero if no plan that it may hold does that.
func (s *State) WarmedFrom(account *ledger.Account, e *Event) (from protocol.Minute) {
	// The first minutes move nobody far from their own cycle.
	const harmless protocol.Minute = 15
	for _, plan := range account.Plans {
		start := max(plan.Start(), e.WarmedFrom+harmless)
		// An outage that outlasts the preheating before it leaves none, and a pickup brings none.
		if p := account.Pickup; p != nil && !p.Presumed() && p.Back-p.Lost >= p.Lost-start {
			start = max(start, account.PickupEndUnder(plan)+harmless)
		}
		if s.warms(account, plan, e) && (from == 0 || start < from) {
			from = start
		}
	}
	return from
}

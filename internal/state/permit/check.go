package permit

import (
	"errors"
	"fmt"
	"slices"

	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// Check says why a device must not be given a plan, whatever room there is.
//
// A plan may keep what lies outside the permit, since a full ledger gives that up only in waves, but it may never add to it.
// A withdrawal, and any plan that is restricted, must also start no new cut.
func (p *Permit) Check(account *ledger.Account, plan *protocol.Plan, purpose Purpose, withdrawal bool, now protocol.Minute) error {
	held := *account
	held.Abort()
	var cutEnd protocol.Minute
	for _, old := range held.Plans {
		cutEnd = max(cutEnd, old.CutEnd)
	}
	for _, id := range plan.Events {
		named := func(old *protocol.Plan) bool { return slices.Contains(old.Events, id) }
		if !slices.ContainsFunc(p.Spans, func(s Span) bool { return s.Event == id }) && !slices.ContainsFunc(held.Plans, named) {
			return fmt.Errorf("plan serves event %d, and no order allows that", id)
		}
	}
	// A device sends a plan back with no word of its booking, so the plan itself must show that it is protection's.
	if ledger.Slotless(plan) && purpose == Cut {
		return errors.New("plan is booked for a cut, and serves none")
	}
	restricted := p.appendRestricted(nil, account, plan, now)
	excluded := len(restricted) > 0 && restricted[0].Excluded || p.Unenrolled || p.Medical
	narrows := withdrawal || excluded || len(restricted) > 0
	switch {
	case plan.CutEnd > cutEnd && (narrows || purpose != Cut):
		return errNewCut
	case narrows:
		if err := checkNarrows(&held, plan, excluded, len(restricted) == 0, now); err != nil {
			return err
		}
	default:
		for i := range p.GivenUp {
			for _, part := range p.appendGivenUp(nil, &p.GivenUp[i], account, plan, false, now) {
				if !KeepsWithin(&held, plan, false, part.From, min(part.Until, plan.End())) {
					return fmt.Errorf("plan would hold a home in minutes that event %d has given up", part.Event)
				}
			}
		}
	}
	for from := now; from < plan.End(); {
		until, permitted := p.stretch(from, purpose)
		if !permitted && !KeepsWithin(&held, plan, false, from, min(until, plan.End())) {
			return fmt.Errorf("plan for %v would hold a home when no order allows that, %d minutes from now or later", purpose, from-now)
		}
		from = until
	}
	return nil
}

var errNewCut = errors.New("plan would start a new cut, which its purpose, a restriction or a freeze forbids")

// stretch reports whether a booking for a purpose may add a hold in a minute, and returns the first in which that may be otherwise.
func (p *Permit) stretch(m protocol.Minute, purpose Purpose) (until protocol.Minute, permitted bool) {
	until = ledger.Never
	for i := range p.Spans {
		switch s := &p.Spans[i]; {
		case !purpose.uses(s):
		case s.Has(m):
			return s.Until, true
		case s.From > m:
			until = min(until, s.From)
		}
	}
	return until, false
}

// uses reports whether a booking may add holds in a span. Protection and events share a device, and either may take over the other's
// recovery. But only an event's own planner may add to its preheating and its cut.
func (p Purpose) uses(s *Span) bool {
	return s.Purpose != Preheat && s.Purpose != Cut || p != Protection && p != Pickup
}

// checkNarrows checks a plan that may only take from those which its device may hold. If it is for a recovery that the permit has, it may end later.
func checkNarrows(held *ledger.Account, plan *protocol.Plan, excluded, recovers bool, now protocol.Minute) error {
	until := plan.End()
	if recovers && !excluded {
		until = min(until, NextHeld(held, now)) // a free home stays so until then, and from then on a cap only paces its recovery
	} else if until > max(held.End(), now) {
		return errors.New("plan would hold a home for longer than it is held already, which a restriction forbids")
	}
	if !KeepsWithin(held, plan, excluded, now, until) || !KeepsWithin(held, &protocol.Plan{Discharge: plan.Discharge}, excluded, now, plan.End()) {
		return errNewCut
	}
	return nil
}

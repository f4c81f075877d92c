package shard

import (
	"cmp"
	"errors"
	"fmt"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/permit"
	"northmere.example/rebound/protocol"
)

// MayEndLater reports whether a withdrawal may put off the end of a device's plan. In a freeze under format 4, only a battery's may.
func (s *State) MayEndLater(account *ledger.Account) bool {
	return !s.Frozen || account.Nameplate.Kind.Supplies() || s.Level.Has(wire.Format5)
}

// Forbids says why a device must not be given a plan, whatever room there is.
// A withdrawal, and any plan that is restricted, must start no new cut. For an excluded home it must end no later too.
// No other plan may add a hold to a part that does not meet a recall.
func (s *State) Forbids(account *ledger.Account, plan *protocol.Plan, withdrawal bool, now protocol.Minute) error {
	d, held := &s.Devices[account.Slot], *account
	held.Abort()
	if s.AllowedPickup(account, plan, now) != plan.Pickup {
		return errors.New("plan has a pickup schedule that could hold an excluded home")
	}
	if account.PickupEnd() > now+Notice && !account.Pickup.Presumed() && s.endedBy(account, plan, now) != nil {
		return errors.New("plan would end the pickup of a home that is not excluded, without taking over from it")
	}
	restricted := s.appendRestricted(nil, account.Slot, plan, now)
	excluded := len(restricted) > 0 && restricted[0].Excluded || d.Standing != Enrolled || s.Medical(account.Slot)
	if !withdrawal && len(restricted) == 0 && !excluded {
		for _, r := range d.Recalls {
			for _, part := range s.appendRecalled(nil, account, r, plan, false, now) {
				if !permit.KeepsWithin(&held, plan, false, part.From, min(part.Until, plan.End())) {
					return fmt.Errorf("plan would hold a home in minutes that event %d has given up", r.Event)
				}
			}
		}
		return nil
	}
	var cutEnd protocol.Minute
	for _, old := range held.Plans {
		cutEnd = max(cutEnd, old.CutEnd)
	}
	until, mayPutOff := plan.End(), withdrawal && !excluded && len(restricted) == 0 && s.MayEndLater(account)
	later := until > max(held.End(), now)
	switch {
	case later && !mayPutOff:
		return errors.New("plan would hold a home for longer than it is held already, which a restriction or a freeze forbids")
	case mayPutOff && s.Level.Has(wire.Format5):
		until = min(until, permit.NextHeld(&held, now)) // a free home stays so until then, and from then on a cap only paces its recovery
	case mayPutOff && s.Frozen:
		until = min(until, begins(&held)) // from then on, a cap only puts off a battery's refill
	case later:
		until = now // its neighbour's catching up has put it off, and it only makes the same recovery longer
	}
	if plan.CutEnd > cutEnd || !permit.KeepsWithin(&held, plan, excluded, now, until) || !permit.KeepsWithin(&held, &protocol.Plan{Discharge: plan.Discharge}, excluded, now, plan.End()) {
		return errors.New("plan would start a new cut, which a restriction or a freeze forbids")
	}
	return nil
}

// begins returns the first minute in which any plan that a device may hold applies, or ledger.Never.
func begins(account *ledger.Account) protocol.Minute {
	first := ledger.Never
	for _, plan := range account.Plans {
		first = min(first, cmp.Or(plan.Start(), ledger.Never))
	}
	return first
}

// issueReserved lets a reserved plan be served, unless a restriction has overtaken it.
func (a *applier) issueReserved(account *ledger.Account) {
	if !account.Reserved {
		return
	}
	if len(a.appendRestricted(nil, account.Slot, account.Plans[len(account.Plans)-1], a.now)) > 0 {
		account.Abort()
		return
	}
	plan := account.Issue()
	a.answerRecalls(account, plan, false, true)
	a.issue(account.Slot, plan)
}

package shard

import (
	"slices"

	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/permit"
	"northmere.example/rebound/protocol"
)

// This file says what each device may be held for. The owner withdraws the rest, and every replica refuses to add to it: see forbids.go.

// Excess is a part of a plan that nothing justifies any more.
type Excess struct {
	// Until is ledger.Never unless a later cut stands.
	From, Until protocol.Minute
	// Excluded means that the home must not be held at all. Otherwise Event was cancelled or shortened.
	Excluded bool
	Event    protocol.EventID
	// Shared means that a smaller cut stands in the same minutes.
	Shared bool
	// Supply is what a battery may go on giving to that cut.
	Supply protocol.Watts
}

// Withdrawn returns a battery's discharge without the excess.
func (e Excess) Withdrawn(discharge protocol.Schedule) protocol.Schedule {
	return ledger.Map(discharge, e.From, e.Until, func(was protocol.Watts) protocol.Watts {
		if e.Supply == 0 {
			return protocol.Free
		}
		return min(was, e.Supply)
	})
}

// Excesses appends the parts of a plan, from Notice ahead, for which its device may not be held. They may overlap.
// A plan with no version is judged as a withdrawal of the device's newest.
func (s *State) Excesses(found []Excess, slot grid.Slot, plan *protocol.Plan, now protocol.Minute) []Excess {
	if plan.End() <= now+Notice {
		return found
	}
	found = s.appendRestricted(found, slot, plan, now)
	for _, r := range s.Devices[slot].Recalls {
		found = s.appendRecalled(found, s.Account(slot), r, plan, plan.Version == 0, now)
	}
	return found
}

// appendRestricted appends what no plan may have at all: holds on an excluded home, and a cut that no event asks for.
func (s *State) appendRestricted(found []Excess, slot grid.Slot, plan *protocol.Plan, now protocol.Minute) []Excess {
	account, soon := s.Account(slot), now+Notice
	if plan.End() <= soon {
		return found
	}
	// Even a turn keeps a medical home from its strips, and from its heat if the device loses its clock.
	if s.Excluded(slot, plan.Events, max(soon, plan.Start()), plan.End()) && (permit.Withholds(account, plan, soon, ledger.Never) || s.Medical(slot) && !account.Nameplate.Kind.Supplies()) {
		found = append(found, Excess{Until: ledger.Never, Excluded: true})
	}
	if excess, until := s.pastItsCuts(account, plan, now); permit.Withholds(account, plan, max(soon, excess.From), until) {
		found = append(found, excess)
	}
	return found
}

// pastItsCuts returns the part of a plan after its last cut that stands, and until when a hold in that part is unjustified.
// An event that the shard does not know was lost to a restore. Nobody has changed it, so its plans run their course.
func (s *State) pastItsCuts(account *ledger.Account, plan *protocol.Plan, now protocol.Minute) (excess Excess, until protocol.Minute) {
	d := &s.Devices[account.Slot]
	excess.Until = ledger.Never
	for _, id := range plan.Events {
		if !s.knowsEventOf(plan, id) {
			return excess, 0
		}
		excess.Event = id
	}
	for _, e := range s.cutsOf(d, plan) {
		excess.From = max(excess.From, e.End)
	}
	for _, r := range d.Recalls {
		if r.From < plan.CutEnd && plan.CutEnd <= r.Until {
			excess.Event = r.Event
		}
		if slices.Contains(plan.Events, r.Event) && r.BorneBy(account, now) {
			excess.From = max(excess.From, r.From)
		}
	}
	switch {
	case len(plan.Events) == 0:
		return excess, 0
	case excess.From == 0:
		return excess, ledger.Never
	case plan.CutEnd <= max(excess.From, now+Notice):
		return excess, 0
	}
	return excess, plan.CutEnd
}

// StandingCuts returns what stands of the cuts that a plan was made for. All of one stands whose event a restore has lost.
func (s *State) StandingCuts(slot grid.Slot, plan *protocol.Plan) (cuts []commitment.Span) {
	for _, e := range s.cutsOf(&s.Devices[slot], plan) {
		if e.Start < plan.CutEnd {
			cuts = append(cuts, commitment.Span{From: e.Start, Until: min(e.End, plan.CutEnd)})
		}
	}
	if s.Lost(plan) {
		cuts = append(cuts, commitment.Span{From: plan.Start(), Until: plan.CutEnd})
	}
	return cuts
}

// Lost reports whether a plan serves an event that a restore has lost.
func (s *State) Lost(plan *protocol.Plan) bool {
	return slices.ContainsFunc(plan.Events, func(id protocol.EventID) bool { return !s.knowsEventOf(plan, id) })
}

// LatestEnd returns when a plan that takes the place of another for its recovery alone must end, or zero if it may end later.
func (s *State) LatestEnd(account *ledger.Account, plan *protocol.Plan, now protocol.Minute) protocol.Minute {
	if _, unjustified := s.pastItsCuts(account, plan, now); unjustified == ledger.Never || !s.MayEndLater(account) {
		return plan.End()
	}
	return 0
}

// Unmet is the changes that may not be in force in a device.
type Unmet struct {
	// Excluded means that it may be held though it must not be, and TooDeep that it may be held under too low a floor.
	Excluded, TooDeep bool
	// Events lists those for whose cancel or shortening it may still be held.
	Events []protocol.EventID
}

// Any reports whether there is such a change.
func (u Unmet) Any() bool { return u.Excluded || u.TooDeep || len(u.Events) > 0 }

func (u *Unmet) add(excess Excess) {
	if u.Excluded = u.Excluded || excess.Excluded; !excess.Excluded && !slices.Contains(u.Events, excess.Event) {
		u.Events = append(u.Events, excess.Event)
	}
}

// Unmet goes through every plan that a device may hold, counting one that a restore has lost.
func (s *State) Unmet(slot grid.Slot, now protocol.Minute) (unmet Unmet) {
	d, account := &s.Devices[slot], s.Account(slot)
	if account == nil {
		return unmet
	}
	for _, plan := range account.Plans {
		if account.Plan(plan.Version) == nil {
			continue // it is reserved
		}
		for _, excess := range s.Excesses(nil, slot, plan, now) {
			unmet.add(excess)
		}
		unmet.Excluded = unmet.Excluded || s.AllowedPickup(account, plan, now) != plan.Pickup
		unmet.TooDeep = unmet.TooDeep || s.TooDeep(slot, plan, now)
	}
	if d.UnsureUntil <= now {
		return unmet
	}
	unmet.Excluded = unmet.Excluded || s.Excluded(slot, nil, now, now+protocol.Horizon)
	for _, r := range d.Recalls {
		if r.Until > now {
			unmet.add(Excess{Event: r.Event})
		}
	}
	return unmet
}

// TakenBack reports whether a device's newest plan is an unanswered one from before a restore, with a cut that no longer stands.
// It is not sent while it can be adopted, unless it also ends a hold that the device's present plan has for another reason.
func (s *State) TakenBack(account *ledger.Account, now protocol.Minute) bool {
	plan := account.Newest()
	if plan == nil || plan.Version <= account.Held || plan.Version.Generation() >= s.Generation || plan.AdoptBy <= now {
		return false
	}
	excesses := s.Excesses(nil, account.Slot, plan, now)
	if held := account.Acknowledged(); held != nil {
		for _, old := range s.Excesses(nil, account.Slot, held, now) {
			if !slices.ContainsFunc(excesses, func(e Excess) bool { return e.Excluded == old.Excluded && e.Event == old.Event }) {
				return false
			}
		}
	}
	return len(excesses) > 0
}

// Overtaken reports whether a device has a reserved plan that any withdrawal on its transformer drops, because its own is waiting for room.
func (s *State) Overtaken(account *ledger.Account, now protocol.Minute) bool {
	return account.Reserved && !account.Departed && s.Unmet(account.Slot, now).Any()
}

// Withdrawable is Cautious for a withdrawal. That drops the reserved plans which it overtakes, so what they are charged cannot pay for it.
func (s *State) Withdrawable(l *ledger.Ledger, t *Transformer, forecast *ledger.Booking, now protocol.Minute) {
	if s.Cautious(l, t, forecast, now); s.Unsure(t, now) {
		l.PassedPeak = 0
	} else {
		l.PassedPeak = t.Ledger.PassedPeak
	}
	for i := range l.Accounts {
		if a := &l.Accounts[i]; s.Overtaken(a, now) {
			a.Abort()
		}
	}
}

// Squeezed reports whether room has been taken from under a transformer's plans, by a derating or by load that came with no booking.
func (s *State) Squeezed(t *Transformer, now protocol.Minute) bool {
	return t.StrayedUntil > now && t.Ledger.End() > now || s.SqueezedByChange(t, now)
}

// SqueezedByChange is Squeezed for what operators have done.
func (s *State) SqueezedByChange(t *Transformer, now protocol.Minute) bool {
	released := func(a ledger.Account) bool { return !a.Departed && s.Devices[a.Slot].ReleasedUntil > now }
	return t.Ledger.End() > now && (t.Limit < t.BookedLimit || t.UnbookedUntil > now || slices.ContainsFunc(t.Ledger.Accounts, released))
}

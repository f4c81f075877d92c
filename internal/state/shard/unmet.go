package shard

import (
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/permit"
	"northmere.example/rebound/protocol"
)

// Unmet is the changes that may not be in force in a device.
type Unmet struct {
	// Excluded means that it may be held though it must not be, and TooDeep that it may be held under too low a floor.
	Excluded, TooDeep bool
	// Events lists those for whose cancel or shortening it may still be held.
	Events []protocol.EventID
}

// Any reports whether there is such a change.
func (u Unmet) Any() bool { return u.Excluded || u.TooDeep || len(u.Events) > 0 }

func (u *Unmet) add(excess permit.Excess) {
	if u.Excluded = u.Excluded || excess.Excluded; !excess.Excluded && !slices.Contains(u.Events, excess.Event) {
		u.Events = append(u.Events, excess.Event)
	}
}

// Unmet holds every plan that a device may have against its permit, counting one that a restore has lost.
func (s *State) Unmet(slot grid.Slot, now protocol.Minute) (unmet Unmet) {
	d, account := &s.Devices[slot], s.Account(slot)
	if account == nil || len(account.Plans) == 0 && d.UnsureUntil <= now {
		return unmet
	}
	p := s.Permit(slot, now)
	for _, plan := range account.Plans {
		if account.Plan(plan.Version) == nil {
			continue // it is reserved
		}
		for _, excess := range p.Outside(nil, account, plan, now) {
			unmet.add(excess)
		}
		unmet.Excluded = unmet.Excluded || s.AllowedPickup(account, plan, now) != plan.Pickup
		unmet.TooDeep = unmet.TooDeep || s.TooDeep(slot, plan, now)
	}
	if d.UnsureUntil <= now {
		return unmet
	}
	unmet.Excluded = unmet.Excluded || s.Excluded(slot, nil, now, now+protocol.Horizon)
	for _, g := range p.GivenUp {
		if g.Until > now {
			unmet.add(permit.Excess{Event: g.Event})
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
	p := s.Permit(account.Slot, now)
	excesses := p.Outside(nil, account, plan, now)
	if held := account.Acknowledged(); held != nil {
		for _, old := range p.Outside(nil, account, held, now) {
			if !slices.ContainsFunc(excesses, func(e permit.Excess) bool { return e.Excluded == old.Excluded && e.Event == old.Event }) {
				return false
			}
		}
	}
	return len(excesses) > 0
}

// unmetToReplicas is Unmet by the rules of the shard's level, for what replicas decide.
func (s *State) unmetToReplicas(slot grid.Slot, now protocol.Minute) (excluded, other bool) {
	if s.Account(slot) != nil && !s.Level.Has(wire.Format7) {
		return s.unmet6(slot, now)
	}
	unmet := s.Unmet(slot, now)
	return unmet.Excluded, unmet.Any()
}

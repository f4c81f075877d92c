package owner

import (
	"slices"

	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// A heater may show only under a plan that it needs more than its turns give. The ledger's figure is what withdrawals are
// sized and judged by, so it is raised before any is made. Where no planner will replace the turns, the reconciler widens them.

// plans reports whether a planner looks after the plans on one of the section's transformers.
func (s *section) plans(index int32) bool {
	return s.planned() && !s.owner.state.Barred(s.owner.state.Transformers[index], s.owner.now.Minute())
}

// unwatched reports whether a transformer has plans that are the reconciler's alone, as an excluded home's always is.
func (s *section) unwatched(index int32) bool {
	state, now := s.owner.state, s.owner.now.Minute()
	return !s.plans(index) || slices.ContainsFunc(state.Transformers[index].Ledger.Accounts, func(a ledger.Account) bool {
		plan := a.Newest()
		return !a.Departed && plan != nil && plan.End() > now && state.Excluded(a.Slot, plan.Events, now, plan.End())
	})
}

// outgrown reports whether such a transformer has a heater that needs more than its account or its plan allows for, or that has stopped.
func (s *section) outgrown(index int32) bool {
	if !s.unwatched(index) {
		return false
	}
	running, cramped := s.needs(index)
	return running != nil || cramped != nil || s.stopped(index) != nil
}

// stopped returns the accounts of a transformer's heaters that use no turn and are still held, if no planner will let them go.
func (s *section) stopped(index int32) (accounts []int) {
	t, now := s.owner.state.Transformers[index], s.owner.now.Minute()
	if s.plans(index) || t.Ledger.End() <= now {
		return nil
	}
	expected := expectedOf(s.survey(), t)
	for i := 0; expected != nil && i < len(expected.Heaters); i++ {
		h := &expected.Heaters[i]
		if account := t.Ledger.Find(h.Slot); h.Stopped && account >= 0 && t.Ledger.Accounts[account].End() > now {
			accounts = append(accounts, account)
		}
	}
	return accounts
}

// needs returns the Running of each of a transformer's accounts, if any must change, and the accounts whose turns the reconciler must widen.
func (s *section) needs(index int32) (running []protocol.Watts, cramped []int) {
	t, now := s.owner.state.Transformers[index], s.owner.now.Minute()
	if t.Ledger.End() <= now {
		return nil, nil
	}
	expected, accounts := expectedOf(s.survey(), t), t.Ledger.Accounts
	for i := 0; expected != nil && i < len(expected.Heaters); i++ {
		h := &expected.Heaters[i]
		account := t.Ledger.Find(h.Slot)
		if account < 0 || accounts[account].End() <= now {
			continue
		}
		a := &accounts[account]
		needs := ledger.RunningOf(a.Nameplate, h.Cap(now), h.Running(now))
		overstated := !s.plans(index) && a.Draws()*9/10 > max(needs, a.Nameplate.Rated) // as a guess may be
		if h.Cap(now) > a.Draws() && needs > a.Running || overstated {
			for len(running) < len(accounts) {
				running = append(running, accounts[len(running)].Running)
			}
			running[account] = needs
		}
		if plan := a.Newest(); plan != nil && h.Least(now) == 0 && !s.plans(index) && ledger.HasShortTurn(plan.Caps, now+shard.Notice, h.Cap(now)) {
			cramped = append(cramped, account)
		}
	}
	return running, cramped
}

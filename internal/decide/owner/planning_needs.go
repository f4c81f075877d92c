package owner

import (
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// A heater may show only under a plan that it needs more than its turns give. The ledger's figure
// is what withdrawals are sized and judged by, so it is raised before any is made.

// watchFixed lists the transformers on which a heater that no planner looks after needs more than its account allows for,
// or a device is held in a home that has been overridden.
func (s *section) watchFixed() {
	for _, index := range s.members {
		for _, a := range s.owner.state.Transformers[index].Ledger.Accounts {
			if !a.Departed && a.Newest() != nil && (s.owner.fixed(a.Slot) || s.owner.hasLostPlan(a.Slot)) && (s.owner.heldBesideOverride(a.Slot) || s.needs(index) != nil) {
				s.owner.list(index, false)
				break
			}
		}
	}
}

// hasLostPlan reports whether a device's newest plan serves an event that a restore has lost.
func (o *Owner) hasLostPlan(slot grid.Slot) bool {
	p := o.state.Permit(slot, o.now.Minute())
	return p.Lost(o.state.Account(slot).Newest())
}

func (o *Owner) heldBesideOverride(slot grid.Slot) bool {
	return o.state.OverriddenBeside(slot, o.now.Minute()) && o.unsettled(slot)
}

// needs returns the Running of each of a transformer's accounts, if any must rise.
func (s *section) needs(index int32) (running []protocol.Watts) {
	t, now := s.owner.state.Transformers[index], s.owner.now.Minute()
	if !t.Ledger.InForce(now) {
		return nil
	}
	expected, accounts := expectedOf(s.survey(), t), t.Ledger.Accounts
	for i := 0; expected != nil && i < len(expected.Heaters); i++ {
		h := &expected.Heaters[i]
		account := t.Ledger.Find(h.Slot)
		if account < 0 || accounts[account].End() <= now {
			continue
		}
		a := &accounts[account]
		if needs := ledger.RunningOf(a.Nameplate, h.Cap(now), h.Running(now)); h.Cap(now) > a.Draws() && needs > a.Running {
			for len(running) < len(accounts) {
				running = append(running, accounts[len(running)].Running)
			}
			running[account] = needs
		}
	}
	return running
}

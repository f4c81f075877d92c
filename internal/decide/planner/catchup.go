package planner

import (
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// A device that leaves its plan owing heat or charge runs flat out until it has caught up: its resident
// has overridden, an operator has released it, or the plan ended early. What the planner expects of that is
// taken from the headroom, as part of the reserve. The ledger has a reckoning of its own, from the plans alone,
// which must stay under its ceiling. Simulations follow that for heaters, and leave the rest to fit.

// reserveCatchUp adds what an outcome expects of devices that are catching up to a site's committed reserve.
// A block that two steps share gets the lesser figure, since each step's turns were fitted beside its own.
func (r *round) reserveCatchUp(s *site, expected *outcome) {
	room, k := &s.headroom, 0
	for i := range room.Reserve {
		from := room.From + protocol.Minute(i)*ledger.Block
		for k+1 < len(r.steps) && r.boundary(k+1, s.phase) <= from {
			k++
		}
		extra := expected.catchUp[k]
		for j := k + 1; j < len(r.steps) && r.boundary(j, s.phase) < from+ledger.Block; j++ {
			extra = least(extra, expected.catchUp[j])
		}
		room.Reserve[i] += watts(extra)
	}
}

// openDebts reads the ledger's ceiling, and what it reckons that each heater owes.
func (r *round) openDebts(s *site) {
	normal, now := s.normal(), r.now.Minute()
	s.ceiling = kW(s.Ledger.Ceiling(&s.headroom, normal, now))
	for i := range s.heaters {
		h := &s.heaters[i]
		h.firstDebt = s.Ledger.Accounts[h.account].Debt(normal[h.account], now)
	}
}

// noteHeld follows the ledger's reckoning of a heater's debt through a step under a cap.
func (h *heater) noteHeld(turn bool, step *step) {
	var limit protocol.Watts
	if turn {
		limit = h.nameplate.Rated
	}
	h.debt.Hold(limit, 0, step.until-step.from)
}

// noteFree follows it through step k for a heater that is free, and returns what is charged beyond its allowance.
func (h *heater) noteFree(k int, step *step) float32 {
	if h.overriding && h.following.held.has(k) {
		h.noteHeld(h.following.on.has(k), step) // the ledger goes by its plan
		return 0
	}
	return most(0, kW(h.debt.Free(step.until-step.from))-h.allowance)
}

package allocate

import (
	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/decide/planner/measure"
)

// A battery that supplies its home by a programme of its own may be spent by the time that a cut needs it. So while homes are
// preheated it leaves its home on the grid, and keeps that charge for the cut.

// savingClaim is that of a house which has just begun to cool. A charge keeps better than heat, so it comes before warming any further.
const savingClaim = caughtUp

// saves reports whether a battery is held for that in step k. It stays so once it would have run out, or its programme would spend what it has kept.
func (x *Section) saves(s *Site, u *Unit, k int) bool {
	if !u.enlisted || u.Dismissed.Has(k) || !x.worthSaving(u, k) {
		return false
	}
	if u.OwnSupply(k) > 0 {
		return s.preheating && s.Spare[k] >= 0
	}
	return u.held && u.Programmed() && u.Lack < -leastAllowed
}

// worthSaving reports whether step k is in the hours before a cut, and a battery would supply nothing as that ends.
func (x *Section) worthSaving(u *Unit, k int) bool {
	step := &x.Steps[k]
	return !step.Cutting && step.Ahead() && !early(step) && step.Cut.Last > 0 && u.OwnSupply(step.Cut.Last) == 0
}

// bidToSave enters its claim to supply nothing. Its home's heaters bid for their own draw.
func (s *Site) bidToSave(i int, supply float32) {
	u := &s.Units[i]
	b := bid{claim: savingClaim, expected: (1 - u.Overridden) * supply, cap: u.Supply.Most, unit: int32(i), forgoes: true}
	if supply == 0 {
		b.win()
	}
	s.bids = append(s.bids, b)
}

// spentAnyway returns the mean kW that it supplies in a step in which it saves. A plan's steps begin some minutes late.
func (u *Unit) spentAnyway(k int, hours float32) float32 {
	before := &u.Ideal
	if k == 1 {
		before = &u.Following
	}
	if before.Supply != nil && before.Supply[k-1] == 0 {
		return 0
	}
	return u.OwnSupply(k) * min(1, measure.Hours(constraint.Phases)/hours)
}

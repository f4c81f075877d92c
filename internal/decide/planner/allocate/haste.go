package allocate

// A simulation decides step by step, so it keeps its margins whatever lies ahead. Stores that still owe when their plans must end,
// or cars when they must charge, then take it all at once. Haste spends the margins of the steps before on repaying them.

// Hasten has new plans use a share of all that step k keeps in hand: up to the ceiling and its play, as if every store were due.
func (x *Section) Hasten(k int, share float32) {
	if x.haste == nil {
		x.haste = x.Series()
	}
	x.haste[k] = share
}

// hasteIn returns that share.
func (x *Section) hasteIn(k int) float32 {
	if x.haste == nil || x.mode != Afresh {
		return 0
	}
	return x.haste[k]
}

// Most returns the most that turns may take the section to in step k.
func (x *Section) Most(k int) float32 { return max(x.Recovery[k], x.Ceiling[k]) + x.play(k) }

// Steerable reports whether any of a site's units can be given a new plan.
func (s *Site) Steerable() bool {
	for u := range s.units {
		if u.Movable {
			return true
		}
	}
	return false
}

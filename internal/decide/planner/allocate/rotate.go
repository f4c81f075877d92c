package allocate

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/decide/planner/resource"
	"northmere.example/rebound/internal/decide/planner/risk"
)

// Where turns cannot repay homes, they get their heat with no cap. If that were for good, the first to
// go would heat to the top of their swing while the last fell to their floors, and would come back while those were still
// catching up. So homes are let go for a while, and held again when their room is needed.

// rotates reports whether a site's homes may be held again in step k. Cuts are sized without that, which leaves room for error.
func (x *Section) rotates(s *Site, k int) bool {
	// A site whose turns give its homes their normal draw is better off under its limit, if the section can wait or its other load surges.
	return s.starved && x.mayRotate(s, k) && (s.Spare[k] < 0 || x.chilly && s.Surges[k] < resource.LeastShare*s.MeanTurn())
}

// mayRotate is the part of that which is known before the step comes.
func (x *Section) mayRotate(s *Site, k int) bool {
	return x.mode != Sizing && !x.First && s.Relief[k] != 0 && !x.Steps[k].Cutting && x.left(k) >= 1
}

// canBeHeldAgain reports whether a unit that is free in step k could be held again, and it is known when that would help.
func (u *Unit) canBeHeldAgain(k int) bool {
	_, run := u.Cycle(u.Drain[k])
	planned := (u.touched || u.Following.Caps != nil) && u.Movable && k >= u.KeptUntil
	return planned && run > 0 && u.Foreseen() && !u.Excluded && u.FreeBy == 0 && u.Reluctance == 0 && !u.NeedsSurge(k)
}

// drawsUnasked returns what a unit would draw in step k if it won no bid.
func (u *Unit) drawsUnasked(k int, hours float32) float32 {
	switch {
	case u.held && u.Movable:
		return 0
	case u.held:
		return u.Under(u.Following.cap(k))
	}
	copied := u.Store
	return copied.RunFree(u.Drain[k], hours)
}

// holdAgain holds a site's warmest free homes again as step k begins, until the rest fit, and much colder ones can be let go.
// It returns what the site's devices may then draw together.
func (x *Section) holdAgain(s *Site, k int) (budget float32) {
	hours := x.Steps[k].Hours
	var running, waiting []*Unit
	var drawn, wanted, variance float32
	for u := range s.units {
		draw := u.drawsUnasked(k, hours)
		switch drawn += draw; {
		case u.held && u.Movable && u.Felt:
			waiting, wanted = append(waiting, u), wanted+u.Full
		case u.held:
		case !u.canBeHeldAgain(k):
			variance += u.Variance(u.Drain[k])
		case draw > 0:
			running = append(running, u)
		}
	}
	budget = s.Relief[k] - s.Surges[k] - s.Other[k] - reliefSigmas*s.Swing() - risk.Likely*measure.Sqrt(variance)
	warmestFirst := func(a, b *Unit) int { return cmp.Compare(a.Lack, b.Lack) }
	slices.SortStableFunc(running, warmestFirst)
	slices.SortStableFunc(waiting, warmestFirst)
	for _, u := range running {
		for ; len(waiting) > 0 && (u.Lack >= warmEnough || waiting[0].Lack <= u.Lack+veryCold-caughtUp); waiting = waiting[1:] {
			wanted -= waiting[0].Full
		}
		if drawn+wanted <= budget {
			break
		}
		drawn -= u.drawsUnasked(k, hours)
		u.mayChill = true
		u.held, u.Satisfied, u.Settles = true, true, 0 // so it makes no bid in this step
	}
	return budget
}

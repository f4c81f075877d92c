package allocate

import (
	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/decide/planner/measure"
)

const (
	// recovered is the levels of debt that do no harm.
	recovered = 0.5
	// overloadTolerance is how far booked turns may stray into the reserve, as a share of the limit, before it counts.
	overloadTolerance = 0.03
)

// tolerated returns the debt that does a unit no harm in a step. It falls from the end of a cut until the unit is due.
func (x *Section) tolerated(u *Unit, step *constraint.Step) float32 {
	c := step.Cut
	if c == nil {
		return recovered
	}
	span := measure.Hours(c.Due - c.End)
	slack := (max(u.Grace, span) - measure.Hours(step.Until-c.End)) / span
	return recovered + measure.Clamp(slack, 0, 1)*max(0, u.Deepest-recovered)
}

// noteEarlyEnd counts the harm of a plan that ends in step k with a debt, unless the deadline would end any other too.
func (x *Section) noteEarlyEnd(s *Site, u *Unit, k int) {
	if x.left(k) >= 1 {
		s.result.Harm += outlookHours * measure.Clamp(u.Debt(k)-recovered, 0, 1)
	}
}

// noteOverload counts what a replan could take back in step k: turns that no longer fit,
// and what units draw past a harmless load because their plans end too soon.
func (s *Site) noteOverload(step *constraint.Step, k int) {
	overRoom, overHarmless := -s.room-overloadTolerance*s.Limit, s.result.Load[k]-s.Harmless[k]
	if overRoom <= 0 && overHarmless <= 0 {
		return
	}
	var turns, early float32
	for u := range s.units {
		switch {
		case !u.Movable:
		case u.held:
			turns += u.Following.cap(k)
		case u.Following.Holds(0) && u.Owing:
			early += u.idle
		}
	}
	// What is far ahead may look different by then.
	s.result.Overload += (measure.Clamp(overRoom, 0, turns) + measure.Clamp(overHarmless, 0, early)) * step.Hours / (1 + step.Elapsed)
}

package allocate

import (
	"slices"

	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/decide/planner/resource"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/protocol"
)

// Terms is what the simulation needs of a device's permit. The zero value allows all that the orders ask.
type Terms struct {
	// RecoverOnly forbids a new cut, and holding a home that is free.
	RecoverOnly bool
	// Preheated means that it was warmed for a cut which was then cancelled, and so is in step with its neighbours.
	Preheated bool
	// Outdated means that its plan has yet to be made again for minutes that were given up.
	Outdated bool
	// FreeBy, unless zero, is when its plan must end.
	FreeBy protocol.Minute
	// MayCut has the cuts that stand, which stay as they are planned if it is RecoverOnly. GivenUp has the minutes for which it is Outdated.
	MayCut, GivenUp []commitment.Span
}

func anyHas(spans []commitment.Span, m protocol.Minute) bool {
	return slices.ContainsFunc(spans, func(s commitment.Span) bool { return s.Has(m) })
}

// restricted reports whether there is anything to obey.
func (t *Terms) restricted() bool { return t.RecoverOnly || t.FreeBy != 0 }

// obey applies a movable unit's terms as step k begins, and reports whether its cap may then be decided.
func (x *Section) obey(s *Site, u *Unit, k int) bool {
	step := &x.Steps[k]
	// A plan that ends in time already is not brought forward again by each round.
	if u.held && u.FreeBy != 0 && step.Until+constraint.Phases > u.FreeBy && (!u.RecoverOnly || !u.Following.Holds(k)) {
		x.end(u, k, step.Elapsed)
	}
	if !u.RecoverOnly {
		return true
	}
	if !u.held && !u.Following.Holds(k) {
		return false
	}
	// The transformer and comfort come before a cut, once it is too near for them to mend in time.
	unbearable := step.Cut == x.Steps[1].Cut && step.Cutting && step.Cut.Start-commitment.Preheat <= x.Origin() &&
		(!s.repays || x.nearsFloor(u, k) || u.Unfit != resource.Fit || u.Outgrown)
	// That, a cancel or a lower target can only make the cut smaller, so only protection may cap what its plan leaves free of it.
	if !anyHas(u.MayCut, step.From) || (u.Following.Holds(k) || u.Protected) && (unbearable || step.Surplus || anyHas(u.GivenUp, step.From)) {
		return true
	}
	if u.Ideal.Caps[k] = u.Following.Caps[k]; u.Supply != nil {
		u.Ideal.Supply[k] = u.Following.Supply[k]
	}
	return false
}

// bidToLeave enters the claim of a unit that uses no turn, or that no cut gives any reason to hold.
// It reports false if the latter has too much to make up for that.
// A thermostat that has been held runs to the top of its swing, so even it must wait for the feeder's room, unless it resumes its own call.
func (x *Section) bidToLeave(s *Site, i, k int) bool {
	u, step := &s.Units[i], &x.Steps[k]
	if !u.Stopped && u.Debt(k) > max(u.Band, recovered)+caughtUp {
		return false
	}
	b := bid{
		claim: min(u.Lack, strongest), unit: int32(i), mayLeave: true, leaves: true, cap: u.Turn, booked: max(u.Turn, u.FreeDraw()),
		expected: min(u.FreeDraw(), u.UntilFull(u.Drain[k], s.hours)), drawn: u.FreeDraw(),
	}
	if u.Idle() || u.Stopped {
		b.expected, b.drawn = 0, 0
	}
	switch {
	case b.expected == 0:
		b.claim = 2*mustRun + u.Lack - 2*u.Band // the ledger charges even an idle one for a run, and a wait costs it no heat
	case u.Resumes || x.Guide.Homes < constraint.FewHomes:
		b.claim = 2*mustRun + u.Lack
	case !step.Ahead() && step.Cut != nil && step.From > step.Cut.End+2*constraint.FineStep:
		return false // freed now, it would reach the top of its swing with all the others, so it gets turns
	default:
		// So would all if the coolest went first. They go by lot, unless they are about to call for heat.
		b.claim = min(u.Rank+mustRun*max(0, u.Lack-u.Band+caughtUp), strongest)
	}
	s.bids = append(s.bids, b)
	return true
}

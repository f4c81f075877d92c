package allocate

import (
	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/decide/planner/measure"
)

// A local round cannot see the section's load, and its bars were set for other bids than those it judges. So it cannot tell
// whether a promise has anything to spare. What a plan gives to a promise is pledged, and only a whole round may take it back.

// pledged reports whether a new plan for a unit must give at least as much in step k as the one that it follows.
func (x *Section) pledged(s *Site, u *Unit, k int) bool {
	return x.Local && u.enlisted && x.servesPromise(s, u, k)
}

// servesPromise reports whether the plan that a unit follows holds it for a promise in step k.
// A home that is excluded, doubted, nearing its floor or not to be warmed again comes before the promise.
func (x *Section) servesPromise(s *Site, u *Unit, k int) bool {
	step := &x.Steps[k]
	return step.Promised > 0 && s.repays && u.InScope.Has(k) && u.Following.Holds(k) && x.available(u, step.Cut) && !x.nearsFloor(u, k)
}

// repays reports whether a site's room after a cut makes up what its homes' plans will have taken from them, but for warmEnough.
func (x *Section) repays(s *Site, c *constraint.Cut) bool {
	var owed, borne float32
	for u := range s.units {
		if !u.Felt || u.Following.Caps == nil {
			continue
		}
		for k, debt := range x.debts(u, u.Following.Caps) {
			if k == c.Last {
				owed += u.Mass * debt
				break
			}
		}
		borne += u.Mass * u.beforeLeaking(min(s.bearable.depth+warmEnough, s.bearable.depthByDue+coldestKept))
	}
	return s.bearable.any && owed <= borne
}

// keepEnlisted keeps in a cut the units that serve its promise, however little is now allowed of them. Left out, they would run
// whatever the section draws.
func (x *Section) keepEnlisted(c *constraint.Cut) {
	for i := range x.Sites {
		s := &x.Sites[i]
		for u := range s.units {
			for k := c.First; k <= c.Last && !u.enlisted; k++ {
				if x.servesPromise(s, u, k) {
					u.enlisted, x.Deferred = true, x.Local
				}
			}
		}
	}
}

// keepSupply has a pledged unit supply what its plan says in step k, in place of its ration, as far as it still can.
func (x *Section) keepSupply(u *Unit, k int) {
	limit := min(u.Following.Supply[k], measure.Clamp(u.Stock/x.Steps[k].Hours, 0, u.Supply.Most))
	u.limit, x.Deferred = limit, x.Deferred || limit > u.limit+supplyGrain
}

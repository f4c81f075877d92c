package allocate

import (
	"slices"

	"northmere.example/rebound/internal/decide/planner/constraint"
)

// An override ends with its episode, so each cut of a day begins with all its homes.

// endOverrides ends, as step k opens an episode, the overrides that are expected and those that are due to.
func (x *Section) endOverrides(k int) {
	for u := range x.units {
		if u.EndOverride(); u.Overriding && u.OverriddenUntil != 0 && u.OverriddenUntil <= x.Steps[k].From {
			u.Overriding, x.returned = false, append(x.returned, u)
		}
	}
}

// restoreOverrides undoes that once a simulation is over.
func (x *Section) restoreOverrides() {
	for _, u := range x.returned {
		u.Overriding = true
	}
	x.returned = x.returned[:0]
}

// followed reports whether another cut begins before a cut's homes are due to have recovered. Warming them first then serves both.
func (x *Section) followed(c *constraint.Cut) bool {
	return slices.ContainsFunc(x.Cuts, func(next constraint.Cut) bool { return c.End < next.Start && next.Start < c.Due })
}

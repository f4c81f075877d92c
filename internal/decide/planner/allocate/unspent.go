package allocate

import "northmere.example/rebound/internal/decide/planner/constraint"

// Allow works out what each unit may lack as a cut ends, for Unspent. It simulates nothing.
func (x *Section) Allow(c *constraint.Cut) {
	x.begin(AsPlanned, 0)
	x.enlist(c)
}

// Unspent returns the kWh that a unit could give to a cut on top of the plan that it follows. With no further
// plan it would then still end the cut within its allowance, and keep clear of its floor all night.
func (x *Section) Unspent(u *Unit, c *constraint.Cut) float32 {
	if !u.enlisted || u.Following.Caps == nil {
		return 0
	}
	if u.Supply != nil {
		var planned float32
		for k := c.First; k <= c.Last; k++ {
			if limit := u.Following.Supply[k]; limit != Free {
				planned += u.Supply.Within(limit, k) * x.Steps[k].Hours
			}
		}
		return u.Spendable(u.allowed, u.ownAhead) - planned
	}
	levels := u.Floor
	for k, clearance := range x.Clearances(u, u.Following.Caps) {
		if k > 0 && u.Following.Holds(k) {
			levels = min(levels, clearance)
		}
	}
	for k, debt := range x.debts(u, u.Following.Caps) {
		if k == c.Last {
			levels = min(levels, u.allowed-debt)
			break
		}
	}
	return levels * u.Mass
}

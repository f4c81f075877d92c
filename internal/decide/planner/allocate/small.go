package allocate

import "northmere.example/rebound/internal/decide/planner/constraint"

// A large cut holds the section's load flat, so the homes in it also make up for the chance swings of those that are not.
// For an ask that is smaller than those swings, that would take many times the homes that it needs. They would swing just the
// same with no event, so they are taken at their mean, and the cut is what the few that are held give up.
// That is not so of homes that an earlier cut has put in step, so their rhythms are still simulated.

// SpareSmallAsk prepares the section for its deepest ask, in kW, once it has all its sites.
func (x *Section) SpareSmallAsk(ask float32) {
	if ask <= 0 || ask >= x.Feeder.Swing() {
		return
	}
	x.smallAsk = ask
	for u := range x.units {
		if u.Following.Caps == nil && !u.Overriding && !u.Stirred {
			u.Blur()
		}
	}
}

// recruitFew enlists the fewest units that allow the wanted depth, of all that together allow the whole one.
func (x *Section) recruitFew(c *constraint.Cut, wanted, whole float32) (depth Depth) {
	for x.Guide.reach = wanted / whole; ; x.Guide.reach = min(1, laterMargin*x.Guide.reach) {
		given, needed := x.enlist(c), wanted
		// If some cannot stay off throughout, the rest must cover a whole turn of theirs.
		if given.rationed {
			needed += firstMargin * x.Feeder.LargestTurn
		}
		if depth = x.depth(c, given); depth.Level >= needed || x.Guide.reach >= 1 {
			return depth
		}
	}
}

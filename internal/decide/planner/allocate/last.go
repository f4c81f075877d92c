package allocate

import (
	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/decide/planner/risk"
)

// Links may fail at any moment, so any plan may be the last. What it does in the next hour rests on fresh
// reports. Beyond that it takes no risk which only another plan could mend.

const (
	// nearHours is how long reports stay fresh enough for that.
	nearHours = 1
	// missedShare is the part of its turns' heat that a home is taken to lack still as it leaves. Devices start late and stop
	// early. And errors do not cancel: a home that needs less than its model says leaves turns unused, while one that needs more owes them.
	missedShare = 0.02
)

// replans reports whether the simulation makes plans that follow the first. Those have their blindness, and with
// these margins too would leave more homes out. A cut is sized with a doubt of its own.
func (x *Section) replans() bool { return x.mode == Afresh && !x.First }

// distant reports whether step k is in the recovery of such plans, and beyond that hour.
func (x *Section) distant(k int) bool {
	return x.replans() && !x.Steps[k].Ahead() && x.Steps[k].Elapsed > nearHours
}

// exact reports whether step k is in a recovery whose small errors add up: that of a large section, after its first plans.
func (x *Section) exact(k int) bool {
	return x.large() && !x.First && x.mode != Sizing && !x.Steps[k].Ahead()
}

// large reports whether the section has so many homes that an error of a few percent outweighs the chance swings of its load.
func (x *Section) large() bool { return x.Guide.Homes >= constraint.SmallFeeder }

// blindness returns the standard deviations of free thermostats' load that first plans keep in hand
// during recovery. Should they turn out to be the last, nothing will correct their timing.
func (x *Section) blindness(k int) float32 {
	if x.First && !x.Steps[k].Ahead() {
		return risk.Likely
	}
	return 0
}

// inStep reports whether a freed unit's cycles are followed in step k, and not taken at their mean, long after its own timing is lost.
// Only the sum of many can be foreseen so. Light air cycles too fast to stay in step.
func (x *Section) inStep(u *Unit, k int) bool { return u.Felt && !u.LightAir && !x.Local && x.exact(k) }

// misses reports whether a unit is taken to miss some of a turn in step k, which is exact.
// That slows a recovery, which does harm where it must end before the next peak, or is made over the limit.
func (x *Section) misses(s *Site, u *Unit, k int) bool {
	return u.Felt && !u.LightAir && !u.Preheated && s.sparesATurn(k) && s.Relief[k] == 0 && (x.Local || x.Feeder.Lift[k] == 0)
}

// doubtsRests reports whether a site's free thermostats count at no less than their mean in step k. Light air has no long rests to doubt.
func (x *Section) doubtsRests(s *Site, k int) bool {
	if !x.large() || !x.distant(k) || !s.sparesATurn(k) || s.recoversOnly() {
		return false
	}
	light := 0
	for u := range s.units {
		if u.Felt && u.LightAir {
			light++
		}
	}
	return 2*light <= s.felt
}

// recoversOnly reports whether a site's plans are for recovery alone.
func (s *Site) recoversOnly() bool { return len(s.Units) > 0 && s.Units[0].RecoverOnly }

// sparesATurn reports whether a site has room in step k for a whole turn more than its homes usually draw.
func (s *Site) sparesATurn(k int) bool { return s.Spare[k] > s.MeanTurn() }

// keepForErrors keeps some of the section's room in a distant step out of its auction. Homes that are warm enough can wait, so they
// leave a full margin. Colder ones leave half of it, in plans that are made before the cut: both the peak and their debts are then forecasts.
func (x *Section) keepForErrors(k int) {
	if !x.large() || !x.distant(k) {
		return
	}
	kept := (1 - x.hasteIn(k)) * x.Feeder.Swing()
	x.auction.reserve(kept*risk.Quantile, recovered)
	if len(x.Cuts) > 0 && x.Steps[0].From <= x.Cuts[0].Start {
		x.auction.reserve(kept*risk.Likely, strongest)
	}
}

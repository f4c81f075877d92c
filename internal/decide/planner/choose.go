package planner

import (
	"cmp"
	"slices"
)

const (
	// materialHarm is the harm for each home that new plans must save to be worth sending.
	// Houses with light air grow cold within one missed turn, so there lightAirHarm is enough.
	materialHarm, lightAirHarm = 0.08, 0.03
	// materialOverload is the overload that calls for new plans at once, in hours at the limit.
	materialOverload = 0.01
	// The section's load may stray this far from the ideal, as a share of its no-event load,
	// before plans are replaced. Too little cut and too much rebound matter most.
	overTolerance  = 0.007
	underTolerance = 0.025
	// Tolerances grow by as much again for every toleranceHours ahead, because forecasts will change before then.
	toleranceHours = 2
)

// The weights of harm, against one home being one degree too cold for an hour.
const (
	earlyEndHarm    = 3   // a degree still owed when a plan ends
	earlyRefillHarm = 0.3 // a kWh that a battery lacks when its plan ends
)

// overloadTolerance is how far booked turns may stray into the reserve, as a share of the limit, before it counts.
const overloadTolerance = 0.03

// tolerated returns the droop that does a home no harm in a step.
func (s *step) tolerated(h *heater) float32 {
	return recoveredDroop + s.slack*most(0, h.deepest-recoveredDroop)
}

// noteEarlyEnd counts the harm of a plan that ends in step k with a debt, unless the deadline would end any other too.
func (r *round) noteEarlyEnd(s *site, k int, harm float32) {
	if r.left(k) >= 1 {
		s.result.harm += harm
	}
}

// noteOverload counts the turns in the present step that no longer fit, and that a replan could take back.
func (s *site) noteOverload(step *step) {
	over := -s.room - overloadTolerance*kW(s.Limit)
	if over <= 0 {
		return
	}
	var withdrawable float32
	for i := range s.heaters {
		if h := &s.heaters[i]; h.held && h.on && h.movable {
			withdrawable += h.rated
		}
	}
	for i := range s.batteries {
		if b := &s.batteries[i]; b.held && b.on && b.movable {
			withdrawable += b.charging
		}
	}
	// What is far ahead may look different by then.
	s.result.overload += least(over, withdrawable) * step.hours / (1 + step.elapsed)
}

// noteEarlyLoad counts what homes will draw past a harmless load because their plans end too soon, and a replan could put off.
func (s *site) noteEarlyLoad(step *step, over float32) {
	if over <= 0 {
		return
	}
	var withdrawable float32
	for i := range s.heaters {
		if h := &s.heaters[i]; h.initial.held && !h.held && h.on && h.switches == 0 && h.movable {
			withdrawable += h.rated
		}
	}
	s.result.overload += least(over, withdrawable) * step.hours / (1 + step.elapsed)
}

func (r *round) gainsMaterially(s *site) bool {
	gain := (s.following.harm - s.ideal.harm) / float32(len(s.Homes))
	return gain > materialHarm || r.lightAir && gain > lightAirHarm
}

func (s *site) overloaded() bool { return s.following.overload > materialOverload*kW(s.Limit) }

// members yields what is kept of each of a site's devices.
func (s *site) members(yield func(*member) bool) {
	for i := range s.heaters {
		if !yield(&s.heaters[i].member) {
			return
		}
	}
	for i := range s.batteries {
		if !yield(&s.batteries[i].member) {
			return
		}
	}
}

// fixAllButStale leaves only the devices with stale plans movable.
func (s *site) fixAllButStale() {
	for m := range s.members {
		m.movable = m.movable && m.stale
	}
}

// outdated reports whether the orders have changed under any plan that could be replaced.
func (s *site) outdated() bool {
	for m := range s.members {
		if m.movable && m.stale && m.plan != nil {
			return true
		}
	}
	return false
}

// choose says for each site whether its ideal should replace its plans. Sites go
// first for their own sake, and then as many more as bring the section's load near the ideal.
func (r *round) choose(rested func(*site) bool) []bool {
	chosen := make([]bool, len(r.sites))
	load := r.total(func(s *site) []float32 { return s.following.load })
	ideal := r.total(func(s *site) []float32 { return s.ideal.load })
	take := func(i int) {
		chosen[i] = true
		for k := range load {
			load[k] += r.sites[i].ideal.load[k] - r.sites[i].following.load[k]
		}
	}
	var others []int
	for i := range r.sites {
		switch s := &r.sites[i]; {
		case s.outdated() || s.overloaded() || rested(s) && r.gainsMaterially(s):
			take(i)
		case rested(s):
			others = append(others, i)
		}
	}
	low, high := r.band(ideal)
	gains := make([]float32, len(r.sites))
	// The most helpful go first. What helps changes as they are taken, so they are ranked a few times.
	for batch := len(others)/8 + 1; len(others) > 0 && straying(load, low, high, nil) > 0; others = others[min(batch, len(others)):] {
		before := straying(load, low, high, nil)
		for _, i := range others {
			gains[i] = before - straying(load, low, high, &r.sites[i])
		}
		slices.SortStableFunc(others, func(a, b int) int { return cmp.Compare(gains[b], gains[a]) })
		for _, i := range others[:min(batch, len(others))] {
			if straying(load, low, high, &r.sites[i]) < straying(load, low, high, nil) {
				take(i)
			}
		}
	}
	return chosen
}

// band returns the range in which the section's load is as good as the ideal.
func (r *round) band(ideal []float32) (low, high []float32) {
	low, high = r.series(), r.series()
	for k, step := range r.steps {
		scale := r.baseline[k] * (1 + step.elapsed/toleranceHours)
		high[k] = most(ideal[k], r.ceiling[k]) + overTolerance*scale
		// Where the ceiling does not bind, drawing less costs nothing but what harm counts.
		if low[k] = -scale; ideal[k] > r.ceiling[k]-overTolerance*scale {
			low[k] = r.ceiling[k] - underTolerance*scale
		}
	}
	return low, high
}

// straying measures how far a load would lie outside a band if a site, which may be nil, took its ideal.
func straying(load, low, high []float32, s *site) (sum float32) {
	for k := 1; k < len(load); k++ {
		x := load[k]
		if s != nil {
			x += s.ideal.load[k] - s.following.load[k]
		}
		excess := most(0, most(x-high[k], low[k]-x))
		sum += excess * excess
	}
	return sum
}

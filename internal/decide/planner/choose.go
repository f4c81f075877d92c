package planner

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/decide/planner/allocate"
	"northmere.example/rebound/internal/decide/planner/constraint"
)

const (
	// materialHarm is the level-hours of harm for each home that new plans must save to be worth sending.
	materialHarm, greatHarm = 0.05, 0.15
	// materialOverload is the overload that calls for new plans at once, in hours at the limit.
	materialOverload = 0.01
	// The section's load may stray this far from the ideal, as a share of its no-event load,
	// before plans are replaced. It grows with the hours ahead, because forecasts will change before then.
	tolerance = 0.006
	// nearHours is how far ahead a load is too near for a later round to mend.
	nearHours = 0.75
)

func (r *round) gainsMaterially(s *site) bool {
	gain := (s.Following.Harm - s.Ideal.Harm) / float32(s.Homes)
	return gain > materialHarm
}

// gainsGreatly reports whether a site's plans should not wait for its rest to end. Those that a cut begins with may be the last,
// and on a tight transformer they still lack the turns that first plans had no room for.
func (r *round) gainsGreatly(s *site) bool {
	c := r.Steps[1].Cut
	return c != nil && !r.Guessing() && c.Start-brink < r.Origin() && r.Origin() < c.Start+brink && s.Following.Harm-s.Ideal.Harm > greatHarm*float32(s.Homes)
}

// nearsAFloor reports whether the plans that a site follows would take some home near its floor.
func (r *round) nearsAFloor(s *site) bool {
	for i := range s.Units {
		if u := &s.Units[i]; r.Chill(u, u.Following.Caps) > 0 {
			return true
		}
	}
	return false
}

func (s *site) overloaded() bool { return s.Following.Overload > materialOverload*s.Limit }

// fixAllButStale leaves only the devices with stale plans movable.
func (s *site) fixAllButStale() {
	for i, m := range s.members {
		s.Units[i].Movable = s.Units[i].Movable && m.stale
	}
}

// outdated reports whether the orders have changed under any plan that could be replaced.
func (s *site) outdated() bool {
	for i, m := range s.members {
		if s.Units[i].Movable && m.stale && m.plan != nil && (!Protective(m.plan) || s.planned(i)) {
			return true
		}
	}
	return false
}

// choose says for each site whether its ideal should replace its plans. Sites go
// first for their own sake, and then as many more as bring the section's load near the ideal.
func (r *round) choose(rested, pressing func(*site) bool) []bool {
	chosen := make([]bool, len(r.sites))
	load := r.Total(func(s *allocate.Site) []float32 { return s.Following.Load })
	ideal := r.Total(func(s *allocate.Site) []float32 { return s.Ideal.Load })
	take := func(i int) {
		chosen[i] = true
		for k := range load {
			load[k] += r.sites[i].Ideal.Load[k] - r.sites[i].Following.Load[k]
		}
	}
	var others, resting []int
	lagging := r.lagging()
	for i := range r.sites {
		switch s := &r.sites[i]; {
		case s.outdated() || pressing(s) || rested(s) && (s.overloaded() || r.gainsMaterially(s) || s.Orders&lagging != 0):
			take(i)
		case rested(s):
			others = append(others, i)
		default:
			resting = append(resting, i)
		}
	}
	low, high := r.band(ideal)
	r.takeHelpful(others, load, low, high, take)
	low, high = r.nearCeiling(high)
	r.takeHelpful(resting, load, low, high, take)
	return chosen
}

// takeHelpful takes those of some sites whose ideals bring a load nearer to a band. Taking one must update the load.
func (r *round) takeHelpful(others []int, load, low, high []float32, take func(int)) {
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
}

// nearCeiling returns the band for which a site's rest is cut short. New plans count on their neighbours' new ones, so those
// that are taken for their own sake would pass the ceiling if the rest could not follow.
func (r *round) nearCeiling(usual []float32) (low, high []float32) {
	low, high = r.Series(), r.Series()
	for k := range r.Steps {
		low[k], high[k] = -noLimit, noLimit
		if step := &r.Steps[k]; !step.Cutting && step.Elapsed < nearHours && r.Feeder.Homes >= constraint.FewHomes {
			high[k] = usual[k] + tolerance*r.Feeder.Baseline[k]
		}
	}
	return low, high
}

// band returns the range in which the section's load is as good as the ideal.
func (r *round) band(ideal []float32) (low, high []float32) {
	low, high = r.Series(), r.Series()
	for k, step := range r.Steps {
		scale := r.Feeder.Baseline[k] * (1 + step.Elapsed)
		high[k] = max(ideal[k], r.Ceiling[k]) + tolerance*scale
		// Where the ceiling does not bind, drawing less costs nothing but what harm counts.
		if low[k] = -scale; ideal[k] > r.Ceiling[k]-tolerance*scale {
			low[k] = r.Ceiling[k] - tolerance*scale
		}
		if k < r.Undrawn.Until && r.Undrawn.Share > 0 && ideal[k] > r.Ceiling[k] {
			low[k] = ideal[k] - tolerance*scale
		}
	}
	return low, high
}

// straying measures how far a load would lie outside a band if a site, which may be nil, took its ideal.
func straying(load, low, high []float32, s *site) (sum float32) {
	for k := 1; k < len(load); k++ {
		x := load[k]
		if s != nil {
			x += s.Ideal.Load[k] - s.Following.Load[k]
		}
		excess := max(0, max(x-high[k], low[k]-x))
		sum += excess * excess
	}
	return sum
}

package allocate

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/decide/planner/risk"
)

// An ask that needs only some homes does most good where a transformer may pass its limit, so those are asked first, the most loaded
// before the others. The rest are asked by lot. Ranks stay evenly spread, so a reach still takes its share of the section.

// loading is one site's place in that order.
type loading struct {
	// stress is the load that it would likely reach in a cut, against its limit.
	stress float32
	// through is the share of the section's homes that it and the more loaded sites have.
	through float32
}

// rankSites works out each site's stress in a cut. A whole round also puts them in order.
func (x *Section) rankSites(c *constraint.Cut) {
	var loaded []loading
	var homes float32
	for i := range x.Sites {
		s := &x.Sites[i]
		if s.stress = 0; !s.InScope.Has(c.First) && !s.InScope.Has(c.Last) {
			continue
		}
		s.stress = (slices.Max(s.Baseline[c.First:c.Last+1]) + risk.Quantile*s.Swing()) / s.Limit
		if homes += float32(s.Homes); s.stress > 1 {
			loaded = append(loaded, loading{s.stress, float32(s.Homes)})
		}
	}
	if x.Local {
		return
	}
	slices.SortStableFunc(loaded, func(a, b loading) int { return cmp.Compare(b.stress, a.stress) })
	var through float32
	for i := range loaded {
		through += loaded[i].through / homes
		loaded[i].through = through
	}
	x.Guide.loaded = loaded
}

// rank returns how late a unit is asked, given its site's load. One that is reluctant stays so.
func (x *Section) rank(s *Site, u *Unit) float32 {
	loaded := x.Guide.loaded
	if len(loaded) == 0 || u.Rank >= 1 {
		return u.Rank
	}
	place, _ := slices.BinarySearchFunc(loaded, s.stress, func(l loading, stress float32) int { return cmp.Compare(stress, l.stress) })
	from, until := float32(0), float32(1)
	if place > 0 {
		from = loaded[place-1].through
	}
	if place < len(loaded) {
		until = loaded[place].through
	}
	const almost = 0.999 // a reach of one takes them all
	return min(from+(until-from)*u.Rank, almost)
}

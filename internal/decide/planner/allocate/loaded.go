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
	position int
	// stress is the load that it would likely reach in a cut, against its limit.
	stress float32
	// through is the share of the section's homes that it and the more loaded sites have.
	through float32
}

// rankSites puts them in order for a cut. A local round keeps the order of the last whole one.
func (x *Section) rankSites(c *constraint.Cut) {
	if !x.Local {
		x.Guide.loaded = x.mostLoaded(c)
	}
	var all float32
	if n := len(x.Guide.loaded); n > 0 {
		all = x.Guide.loaded[n-1].through
	}
	for i := range x.Sites {
		s := &x.Sites[i]
		s.firstRank, s.lastRank = all, 1
		if place := slices.IndexFunc(x.Guide.loaded, func(l loading) bool { return l.position == s.Position }); place >= 0 {
			if s.firstRank, s.lastRank = 0, x.Guide.loaded[place].through; place > 0 {
				s.firstRank = x.Guide.loaded[place-1].through
			}
		}
	}
}

func (x *Section) mostLoaded(c *constraint.Cut) (loaded []loading) {
	var homes, through float32
	for i := range x.Sites {
		s := &x.Sites[i]
		if !s.InScope.Meets(c) {
			continue
		}
		stress := (slices.Max(s.Baseline[c.First:c.Last+1]) + risk.Quantile*s.Swing()) / s.Limit
		if homes += float32(s.Homes); stress > 1 && s.Homes > 0 {
			loaded = append(loaded, loading{s.Position, stress, float32(s.Homes)})
		}
	}
	slices.SortStableFunc(loaded, func(a, b loading) int { return cmp.Compare(b.stress, a.stress) })
	for i := range loaded {
		through += loaded[i].through / homes
		loaded[i].through = through
	}
	return loaded
}

// rank returns how late one of its units is asked, given its load. One that is reluctant stays so.
func (s *Site) rank(u *Unit) float32 {
	if u.Rank >= 1 {
		return u.Rank
	}
	const almost = 0.999 // a reach of one takes them all
	return min(s.firstRank+(s.lastRank-s.firstRank)*u.Rank, almost)
}

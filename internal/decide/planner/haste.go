package planner

import (
	"slices"

	"northmere.example/rebound/internal/decide/planner/allocate"
	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/model/commitment"
)

// Any plan may be the last, so an ideal that ends in a peak will not do, though the next would put that off again.
// See journal/no-peak-at-the-end.md.

// peakPlay is the share by which an ideal may pass the no-event peak. Homes that are due take it about that far.
const peakPlay = 0.035

// hastes are the shares of haste that are tried in turn.
var hastes = [...]float32{0.4, 0.7, 1}

// simulateIdeal simulates a whole round's new plans. If they would make a peak, it does so again, with more of the room before that in use.
func (p *Planner) simulateIdeal(r *round) {
	r.simulate(allocate.Afresh)
	// The last round's haste will most likely be needed again.
	first := max(0, slices.Index(hastes[:], p.haste))
	least, last := r.overrun()
	verdict, tried := r.Verdict, float32(0)
	p.haste = 0
	for _, share := range hastes[first:] {
		if least == 0 || !r.hasten(share, last) {
			break
		}
		r.simulate(allocate.Afresh)
		over, _ := r.overrun()
		if tried = share; over > least-(share-p.haste)*least/4 {
			break // the peak is not for want of room before it
		}
		least, p.haste = over, share
	}
	if p.haste != tried {
		r.hasten(p.haste, last)
		r.simulate(allocate.Afresh)
	}
	r.Verdict = verdict // or the next round would count on the haste, and take its time now
}

// bound returns the kW past which a load in step k is a new peak.
func (r *round) bound(k int) float32 { return max(r.Most(k), (1+peakPlay)*r.Feeder.Peak[k]) }

// overrun returns the most kW by which the last simulation passes its bound after a cut, and the last step in which it does.
func (r *round) overrun() (most float32, last int) {
	for k, load := range r.Load() {
		if over := load - r.bound(k) - tolerance*r.Feeder.Baseline[k]; k > 0 && !r.Steps[k].Cutting && over > 0 {
			most, last = max(most, over), k
		}
	}
	return most, last
}

// hasten applies a share of haste to the recovery before a step, and reports whether there is any. The next hour is followed
// before another round can change it, so it keeps its margins unless the peak is near. A limit on the feeder is kept as it is.
func (r *round) hasten(share float32, last int) (some bool) {
	if r.Feeder.Homes < constraint.FewHomes || !slices.ContainsFunc(r.Sites, func(s allocate.Site) bool { return s.Steerable() }) {
		return false
	}
	near := r.Steps[last].From-r.Origin() <= commitment.LeavingTime
	for k := 1; k <= last; k++ {
		step := &r.Steps[k]
		recovering := !step.Cutting && slices.ContainsFunc(r.Cuts, func(c constraint.Cut) bool { return c.End <= step.From })
		if recovering && (near || step.Elapsed > 1) && r.Most(k) < r.sectionLimit(k) {
			r.Hasten(k, share)
			some = true
		}
	}
	return some
}

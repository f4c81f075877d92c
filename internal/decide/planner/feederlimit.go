package planner

import (
	"math"
	"slices"

	"northmere.example/rebound/internal/decide/planner/allocate"
	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/decide/planner/protect"
	"northmere.example/rebound/internal/model/budget"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/protocol"
)

const noLimit = math.MaxFloat32

// HoldingSection returns the limit that keeps a section's whole load under a bound for some minutes. It goes with Protecting for all its transformers.
func HoldingSection(bound protocol.Schedule, span commitment.Span) Limit {
	watts := protocol.Schedule{{From: span.From, Watts: bound.At(span.From)}}
	for _, step := range bound {
		if step.From > span.From && step.From < span.Until {
			watts = append(watts, step)
		}
	}
	if watts[len(watts)-1].Watts != protocol.Free {
		watts = append(watts, protocol.Step{From: span.Until, Watts: protocol.Free})
	}
	return Limit{Watts: watts, Holds: true}
}

// sectionLimit returns the kW that events may take the section to in step k.
func (r *round) sectionLimit(k int) float32 {
	kept := func(limit protocol.Watts) float32 {
		if limit == protocol.Free {
			return noLimit
		}
		return (1 - protect.CommonError) * measure.KW(limit)
	}
	m := r.Steps[k].Middle()
	return min(kept(r.problem.limitOn(-1, m)), max(kept(r.problem.lowest(m, func(l *Limit) bool { return l.Yields })), r.Feeder.Baseline[k]))
}

// easeLimit raises a limit under which the promises that stand cannot be repaid, by as little as will do, and at most to the events' own ceiling.
// Homes that were held under it would all have to run as their recovery fell due, and make a higher peak than with no limit.
func (r *round) easeLimit() {
	var most float32
	for k := range r.Steps {
		most = max(most, r.unlimited[k]-r.sectionLimit(k))
	}
	if most == 0 {
		return
	}
	kept, guide := slices.Clone(r.Recovery), r.Guide
	raise := func(by float32) {
		for k := range kept {
			r.Recovery[k] = kept[k] + measure.Clamp(r.unlimited[k]-r.sectionLimit(k), 0, by)
		}
		r.ForgetRoom()
	}
	try := func(by float32) allocate.Verdict {
		raise(by)
		r.Guide.Ease = 1 // only the promises
		r.simulate(allocate.Sizing)
		r.Guide = guide
		r.ForgetRoom()
		return r.Verdict
	}
	best := try(most)
	suffices := func(by float32) bool {
		v := try(by)
		return v.Burst <= best.Burst+r.Feeder.Swing()/2 && v.Cold <= max(allocate.MostCold, best.Cold)*allocate.Alarming
	}
	var low float32
	if suffices(0) {
		return
	}
	for range allocate.Tries + 1 {
		if middle := (low + most) / 2; suffices(middle) {
			most = middle
		} else {
			low = middle
		}
	}
	raise(most)
}

// FeederProspect is what is expected of a section that has a limit, in the minutes for which it has one. Loads are in kW.
type FeederProspect struct {
	ProtectedPeak    float32
	ProtectedMinutes protocol.Minute
	// Usual and Protected are its whole load for a day, with no turns and with them.
	Usual, Protected budget.Profile
}

// sharing is a protecting round's division of the section's limit.
type sharing struct {
	pool  *protect.Pool
	limit []float32 // by step
	// echoUntil is as the round's.
	echoUntil protocol.Minute
	// saved has, by position, what the plans last chosen take off a site's load in each step.
	saved [][]float32
	sites int
}

// shareOut makes the round's protected sites keep to the section's limit, if it has one.
func (r *round) shareOut() {
	sh := &sharing{pool: protect.NewPool(r.Series), limit: r.Series(), saved: make([][]float32, r.section.Len())}
	for k := range r.Steps {
		sh.limit[k] = noLimit
		// Each site's step begins up to constraint.Phases late, and must be kept if any of it is under the limit.
		for _, m := range [...]protocol.Minute{r.Steps[k].From, r.Steps[k].Until + constraint.Phases} {
			if limit := r.problem.limitOn(-1, m); limit != protocol.Free {
				sh.limit[k] = min(sh.limit[k], measure.KW(limit))
			}
		}
	}
	if sh.echoUntil = r.echoUntil(); slices.Min(sh.limit) == noLimit && sh.echoUntil <= r.Origin() {
		return
	}
	for position := range r.section.Len() {
		if st := r.protectedSite(position); st != nil {
			sh.pool.Add(&st.Street)
			sh.sites++
		}
	}
	r.sharing = sh
}

// echoUntil returns until when homes may be in step because a cut was cancelled. Those that were warmed for it rest together, and then all call.
func (r *round) echoUntil() (until protocol.Minute) {
	var t Transformer
	for position := range r.section.Len() {
		r.section.Read(position, &t)
		for _, d := range t.devices {
			for _, g := range d.Permit.GivenUp {
				until = max(until, g.Until+constraint.RecoveryTime)
			}
		}
	}
	return until
}

// takeShare gives a site its share.
func (st *protectedSite) takeShare() {
	st.Limited = slices.ContainsFunc(st.problem.Limits, func(l Limit) bool {
		return l.Only == nil && l.Holds && l.Watts.End() > st.now.Minute()-protocol.Horizon/2
	})
	if st.sharing == nil {
		return
	}
	for k, limit := range st.sharing.limit {
		if limit != noLimit {
			st.sharing.pool.Give(&st.Street, k, limit)
		}
		if st.round.Steps[k].From < st.sharing.echoUntil {
			st.sharing.pool.GivePeak(&st.Street, k)
		}
	}
}

// expect notes the outcome of the plans that a site is to have.
func (st *protectedSite) expect(o *protect.Outcome) {
	if st.sharing != nil {
		saved := make([]float32, len(o.Load))
		for k := range saved {
			saved[k] = st.Baseline[k] - o.Load[k]
		}
		st.sharing.saved[st.site.position] = saved
	}
}

// feederProspect sums up the steps before a minute. Sites that were not looked at, as in mid-wave, count as giving what the others do.
func (r *round) feederProspect(until protocol.Minute) (p FeederProspect) {
	if r.sharing == nil {
		return p
	}
	all := slices.DeleteFunc(slices.Clone(r.sharing.saved), func(saved []float32) bool { return saved == nil })
	loads := r.Series()
	for k, step := range r.Steps {
		loads[k] = r.sharing.pool.Usual[k]
		for _, saved := range all {
			loads[k] -= saved[k] * float32(r.sharing.sites) / float32(len(all))
		}
		if limit := r.problem.limitOn(-1, step.Middle()); k > 0 && step.From < until && limit != protocol.Free {
			if p.ProtectedPeak = max(p.ProtectedPeak, loads[k]); loads[k] > measure.KW(limit) {
				p.ProtectedMinutes += step.Until - step.From
			}
		}
	}
	p.Usual, p.Protected = r.profile(r.sharing.pool.Usual), r.profile(loads)
	return p
}

// looked reports whether the round has an outcome for any site, or needs none.
func (sh *sharing) looked() bool {
	return sh == nil || slices.ContainsFunc(sh.saved, func(saved []float32) bool { return saved != nil })
}

// Feeder returns what the last look at the whole section expected of its limit, in the next protect.Ahead.
func (c *Crew) Feeder() FeederProspect { return c.protector.feeder }

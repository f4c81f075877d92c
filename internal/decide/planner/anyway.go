package planner

import (
	"slices"

	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/protocol"
)

// What protection would withhold anyway is not an event's, in its report or in its pay. So a cut is promised, and aimed, on top of that.

// cutBeyondProtection counts it as promised already. A limit on the section bears only on a cut of all of that.
func (r *round) cutBeyondProtection() {
	for k := range r.Steps {
		step := &r.Steps[k]
		if step.Ask == 0 {
			continue
		}
		cuts := func(o Order) bool { return !o.Shed && o.cut().Has(step.From) }
		var anyway, atMost float32
		for i := range r.sites {
			if s := &r.sites[i]; slices.ContainsFunc(r.orders, func(o Order) bool { return cuts(o) && o.covers(s.position) }) {
				least, most := r.withheldAnyway(s, k)
				anyway, atMost = anyway+least, atMost+most
			}
		}
		limit := r.problem.lowest(step.Middle(), func(l *Limit) bool { return l.Holds && l.Only == nil })
		if limit != protocol.Free && slices.ContainsFunc(r.orders, func(o Order) bool { return cuts(o) && o.Only == nil }) {
			anyway = max(anyway, r.Feeder.Baseline[k]-measure.KW(limit)-measure.KW(r.Outlook.Unkept))
		}
		step.Ask, step.Promised, step.Anyway = step.Ask+max(anyway, atMost), step.Promised+anyway, anyway
	}
}

// withheldAnyway returns the kW by which protection would keep a site under its load with no plans in step k. That is at least down to
// its limit, as in pay. It is at most down to the room for turns, whose margin protection gives up as homes go short of heat.
func (r *round) withheldAnyway(s *site, k int) (least, most float32) {
	if step := &r.Steps[k]; !r.problem.protects(s.position, commitment.Span{From: step.Middle(), Until: step.Middle() + 1}) {
		return 0, 0
	}
	least = max(0, s.Baseline[k]-s.Limit-s.unkept)
	return least, max(least, -s.Spare[k]-s.unkept)
}

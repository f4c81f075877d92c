package planner

import (
	"slices"

	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/protocol"
)

// cutBeyondProtection counts what protection would withhold anyway as promised already, so that a cut of the whole section comes on top of it.
func (r *round) cutBeyondProtection() {
	for k := range r.Steps {
		step := &r.Steps[k]
		limit := r.problem.lowest(step.Middle(), func(l *Limit) bool { return l.Holds && l.Only == nil })
		whole := func(o Order) bool { return o.Only == nil && o.cut().Has(step.From) }
		if limit != protocol.Free && step.Ask > 0 && slices.ContainsFunc(r.orders, whole) {
			anyway := max(r.Feeder.Baseline[k]-measure.KW(limit)-measure.KW(r.Outlook.Unkept), 0)
			step.Ask, step.Promised = step.Ask+anyway, step.Promised+anyway
		}
	}
}

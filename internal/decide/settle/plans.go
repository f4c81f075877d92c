package settle

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/protocol"
)

// plans is what a device followed during a gap. Any of them may be nil.
type plans struct {
	earlier *protocol.Plan   // held when it began
	taken   []*protocol.Plan // supposed to have been taken unheard, oldest first
	last    *protocol.Plan   // held now
}

// at returns the plan that ruled minute m, or nil. One that came during the gap says nothing of the time before.
func (p *plans) at(m protocol.Minute) *protocol.Plan {
	if p.last != nil && m >= begins(p.last) {
		return p.last
	}
	for _, plan := range slices.Backward(p.taken) {
		if m >= begins(plan) {
			return plan
		}
	}
	return cmp.Or(p.earlier, p.last)
}

// begins returns the minute from which a plan tells what its holder did. Until its
// adopt-by time it agrees with the one that it replaced, so when it arrived does not matter.
func begins(plan *protocol.Plan) protocol.Minute {
	if len(plan.Caps) == 0 {
		return plan.AdoptBy
	}
	return min(plan.Caps[0].From, plan.AdoptBy)
}

// heaterPlan returns the plan that is held by the heater in a battery's home, or nil.
func heaterPlan(sample *forecast.Sample, held forecast.Held) *protocol.Plan {
	if sample.Heater.Rated == 0 {
		return nil
	}
	return held(sample.Heater.Slot)
}

// Restrains reports whether a plan has a cap in any minute from one until another.
func Restrains(plan *protocol.Plan, from, until protocol.Minute) bool {
	return hasCap(plan, from, until, func(limit protocol.Watts) bool { return limit != protocol.Free })
}

// keepsOff reports whether a plan holds its device off in any minute from one until another.
func keepsOff(plan *protocol.Plan, from, until protocol.Minute) bool {
	return hasCap(plan, from, until, func(limit protocol.Watts) bool { return limit == 0 })
}

func hasCap(plan *protocol.Plan, from, until protocol.Minute, is func(protocol.Watts) bool) bool {
	within := func(step protocol.Step) bool { return step.From >= from && step.From < until && is(step.Watts) }
	return plan != nil && from < until && (is(plan.Caps.At(from)) || slices.ContainsFunc(plan.Caps, within))
}

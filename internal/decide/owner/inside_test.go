package owner

import "northmere.example/rebound/protocol"

// ModelsAsOf returns when a feeder's models last learned.
func (o *Owner) ModelsAsOf(feeder string) protocol.Instant { return o.models.AsOf(feeder) }

// MayIssue reports whether the first section would book a plan that its planner had made for its first device.
func (o *Owner) MayIssue(plan *protocol.Plan) bool {
	return o.sections[0].mayIssue(o.state.Account(0), plan, false, plan.CutEnd)
}

// KeepUnprovenMinutes completes a plan for the first device, as if another had been its last.
func (o *Owner) KeepUnprovenMinutes(last, plan *protocol.Plan) {
	account := *o.state.Account(0)
	account.Plans = []*protocol.Plan{last}
	o.keepUnprovenMinutes(account, plan)
}

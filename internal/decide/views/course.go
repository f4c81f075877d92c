package views

import (
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// course goes by the plan that a device has acknowledged, since a newer one may never reach it.
func (r *Reader) course(account *ledger.Account) (course schema.Course) {
	plan, now := account.Acknowledged(), r.owner.Now().Minute()
	// An operator's release counts as an override too, but frees nothing until the device hears of it.
	d := &r.state.Devices[account.Slot]
	from := max(now, d.FreedUntil())
	if plan == nil || plan.End() <= from || r.planUnknown(account.Slot) || d.Astray.Cause == shard.Forgot {
		return course
	}
	if course.FreeFrom = timeOf(plan.End()); from > now {
		course.OverriddenUntil = timeOf(from)
	}
	for i, step := range plan.Caps {
		if step.Watts != 0 || plan.Caps[i+1].From <= from {
			continue
		}
		if course.Held = step.From <= now && from == now; !course.Held {
			course.NextHold = timeOf(max(step.From, from))
		}
		if turn := plan.Caps[i+1].From; turn < plan.End() {
			course.NextTurn, course.TurnUntil = timeOf(turn), timeOf(nextHold(plan, i+1))
		}
		break
	}
	return course
}

// nextHold returns when a plan first holds its device after a step, or else its end.
func nextHold(plan *protocol.Plan, after int) protocol.Minute {
	for _, step := range plan.Caps[after:] {
		if step.Watts == 0 {
			return step.From
		}
	}
	return plan.End()
}

package views

import (
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/permit"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// followed returns the plan that a device has acknowledged, since a newer one may never reach it, and from when it follows that. The plan may be nil.
func (r *Reader) followed(account *ledger.Account) (plan *protocol.Plan, from protocol.Minute) {
	d := &r.state.Devices[account.Slot]
	if r.planUnknown(account.Slot) || d.Astray.Cause == shard.Forgot {
		return nil, 0
	}
	// An operator's release counts as an override too, but frees nothing until the device hears of it.
	return account.Acknowledged(), max(r.owner.Now().Minute(), d.FreedUntil())
}

// heldFor names the spans of a device's permit that account for its plan. The control group adds whose orders they are.
func (r *Reader) heldFor(account *ledger.Account, outstanding bool) (reasons []schema.HeldFor) {
	plan, from := r.followed(account)
	if plan == nil {
		return nil
	}
	now := r.owner.Now().Minute()
	p := r.state.Permit(account.Slot, now)
	var outside []permit.Excess
	if outstanding { // or else nothing is being withdrawn
		outside = p.Outside(nil, account, plan, now)
	}
	for _, s := range p.Reasons(account, plan, outside, from) {
		reasons = append(reasons, schema.HeldFor{
			Reason: schema.HoldReason(s.Purpose.String()), From: timeOf(s.From), Until: timeOf(s.Until),
			Event: s.Event, Emergency: s.Emergency, Lost: s.LostBefore != 0, Protection: int(s.Order),
		})
	}
	return reasons
}

func (r *Reader) course(account *ledger.Account) (course schema.Course) {
	plan, from := r.followed(account)
	now := r.owner.Now().Minute()
	if plan == nil || plan.End() <= from {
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

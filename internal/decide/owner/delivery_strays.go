package owner

import (
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// strayAfter is how long a device's reports must deny its acknowledgement. One that was overtaken on its way is soon followed by a newer one.
const strayAfter = 45 * protocol.Second

// unnotedFor is how long a device may say that it is overridden before its note is given up on.
const unnotedFor protocol.Minute = 4

// findStrays commits which devices have left their plans or come back to them, so that their neighbours make room.
func (o *Owner) findStrays() {
	var stray shard.Stray
	for slot := range grid.Slot(len(o.contacts)) {
		c := &o.contacts[slot]
		if c.heard == 0 {
			continue // what an earlier owner found stands
		}
		find := func(cause shard.Cause) {
			if o.state.Strays(slot, cause, o.now.Minute()) {
				stray.Findings = append(stray.Findings, shard.Finding{Slot: slot, Serial: o.state.Devices[slot].Serial, Cause: cause, Obeying: c.obeying})
			}
		}
		if find(o.strayed(slot)); c.overriding != 0 && c.heard.Minute()-c.overriding >= unnotedFor && !c.untold && !o.silent(slot) {
			find(shard.Overrides)
		}
		if o.relapsed(slot) {
			find(shard.Relapses)
		}
		if cause, shown := o.keepsPickup(slot); shown {
			find(cause)
		}
	}
	if len(stray.Findings) > 0 {
		o.propose(&stray, nil)
	}
}

// strayed returns why a device that has been heard follows no plan.
func (o *Owner) strayed(slot grid.Slot) shard.Cause {
	c := &o.contacts[slot]
	// The models take no report that has been overtaken.
	newest := c.denial != nil && min(o.models.Latest(slot).Heard, c.denial.until).Sub(c.denial.since) >= strayAfter
	behind := c.denial != nil && (newest || o.forgetful(slot) || o.state.Devices[slot].Astray.Cause == shard.Forgot)
	switch {
	case c.fault == protocol.FaultMemoryLost || behind:
		return shard.Forgot
	case c.fault == protocol.FaultDisobeys || o.models.Wayward(slot):
		return shard.Disobeys
	}
	return shard.OnCourse
}

// keepsPickup returns what a device's latest report shows of the pickup that it is charged for, if it has one and that shows anything.
// With no clock, a device has the same mode in its plan's fallback as in a pickup.
func (o *Owner) keepsPickup(slot grid.Slot) (cause shard.Cause, shown bool) {
	if account := o.state.Account(slot); account == nil || account.Pickup == nil {
		return 0, false
	}
	switch latest := o.models.Latest(slot); latest.Mode {
	case protocol.ModeFloor:
		return 0, false
	case protocol.ModeFallback:
		return shard.FollowsPickup, !latest.Clockless
	}
	return shard.LeavesPickup, true
}

// relapsed reports whether a device has been held since its resident overrode. One that was reset, and took a new plan at once, never denies an acknowledgement.
func (o *Owner) relapsed(slot grid.Slot) bool {
	d := &o.state.Devices[slot]
	if d.OverriddenUntil <= o.now.Minute() {
		return false
	}
	latest := o.models.Latest(slot)
	return latest.Mode != protocol.ModeNormal && latest.Mode != protocol.ModeOverride && d.NotedOverride(latest.At.Minute()) > o.now.Minute()
}

// refusesPlans reports whether a device has gone on reporting for longer than any link delays a plan, and has not answered its own.
func (o *Owner) refusesPlans(slot grid.Slot) bool {
	c := &o.contacts[slot]
	return c.heard != 0 && !o.silent(slot) && o.unanswering(slot) && o.elapsed(c.owedSince, answerTime) && c.heard.Sub(c.backAt) >= answerTime
}

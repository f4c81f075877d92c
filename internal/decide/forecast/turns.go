package forecast

import "northmere.example/rebound/protocol"

// A protected house may be under a plan for weeks. Its turns earn no pay, so nobody has a reason to bend what they show, and it learns from them.

// watchTurns must precede the noting of a minute's disturbance.
func (d *device) watchTurns(plan *protocol.Plan) {
	switch turns := d.Mode == protocol.ModePlan && plan != nil && len(plan.Events) == 0 && plan.CutEnd == 0; {
	case !turns && d.Mode != protocol.ModeNormal:
		d.teachesFrom = 0
	case !turns || d.teachesFrom != 0:
	default:
		d.teachesFrom = max(d.disturbed.Add(settleTime), 1)
	}
}

// teaches reports whether what the house has done since its checkpoint shows its nature.
// One whose loss comes from its totals would take the heat that turns move in and out of it for loss.
func (d *device) teaches() bool {
	return d.undisturbed(d.lesson.at) || d.teachesFrom != 0 && d.teachesFrom < d.lesson.at && !d.upkeep.used
}

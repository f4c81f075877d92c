package judge

import "northmere.example/rebound/protocol"

// begunPickup is the last schedule that a device began after a power cut.
type begunPickup struct {
	protocol.Fallback
	lost, from protocol.Minute
	note       uint32
	// known is the first minute after the device heard that its note is recorded, or zero. From then on every booking must count it.
	known protocol.Minute
	// left means that an override or another cut has ended it, which the dispatcher may not know.
	left bool
	// earlier is the one that it cut short, which the dispatcher counts until it hears of this one.
	earlier *begunPickup
}

func (b *begunPickup) knownIn(m protocol.Minute) bool { return b.known != 0 && b.known <= m }

// counted lists the pickups that the dispatcher can have been counting in a minute.
func (b *begunPickup) counted(m protocol.Minute) (pickups []*begunPickup) {
	for ; b != nil; b = b.earlier {
		if pickups = append(pickups, b); b.knownIn(m) {
			break
		}
	}
	return pickups
}

func (d *deviceLog) hear(e *Entry) {
	if d.told = max(d.told, e.Note.Number); d.pickup != nil && d.pickup.known == 0 && d.told >= d.pickup.note {
		d.pickup.known = e.At.Minute() + 1
	}
}

// notePickup follows the notes that begin and end one.
func (d *deviceLog) notePickup(e *Entry) {
	if d.pickup != nil && (e.Note.Kind == protocol.NoteOverride || e.Note.Kind == protocol.NotePowerCut) {
		d.pickup.left = true
	}
	switch plan := d.following; {
	case e.Note.Kind == protocol.NoteOverride:
		d.powerLost = 0
	case e.Note.Kind == protocol.NotePowerCut:
		d.powerLost = e.Note.At.Minute()
	case e.Note.Kind == protocol.NoteFallback && plan != nil && d.powerLost != 0 && d.powerLost < plan.Standby():
		d.pickup, d.powerLost = &begunPickup{Fallback: plan.Pickup.Turns, lost: d.powerLost, from: e.At.Minute(), note: e.Note.Number, earlier: d.pickup}, 0
	}
}

// pickupIn returns the pickup that the plan which the device holds has not ended by a minute, or nil.
func (d *deviceLog) pickupIn(m protocol.Minute) *begunPickup {
	if held := d.following; d.pickup == nil || held == nil || held.Pickup == nil || held.Pickup.Answers(d.pickup.lost) && held.Pickup.TakesOver <= m {
		return nil
	}
	return d.pickup
}

// pickingUp returns a plan with the turns of a pickup in place of its caps, as if that had begun so many minutes later.
// It returns nil if the plan leaves none of the pickup from a minute on.
func (p *party) pickingUp(pickup *begunPickup, plan *protocol.Plan, later, now protocol.Minute) *protocol.Plan {
	if pickup == nil || plan.Pickup == nil {
		return nil
	}
	from := pickup.from + later
	end := from + pickup.Until
	if plan.Pickup.Answers(pickup.lost) {
		end = min(end, plan.Pickup.TakesOver)
	}
	if end <= now {
		return nil
	}
	followed := *plan
	followed.Caps = nil
	for m := min(from, now); m <= max(end, plan.Caps.End()); m++ {
		switch {
		case m >= end:
			followed.Caps = followed.Caps.Then(m, plan.Caps.At(m))
		case pickup.Heats(m - from):
			followed.Caps = followed.Caps.Then(m, protocol.Watts(p.rated))
		default:
			followed.Caps = followed.Caps.Then(m, 0)
		}
	}
	return &followed
}

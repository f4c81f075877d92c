package judge

import "northmere.example/rebound/protocol"

// begunPickup is the last schedule that a device began after a power cut.
type begunPickup struct {
	protocol.Fallback
	from protocol.Minute
	note uint32
	// known is the first minute after the device heard that its note is recorded, or zero. From then on every booking must count it.
	known protocol.Minute
}

func (d *deviceLog) hear(e *Entry) {
	if d.told = max(d.told, e.Note.Number); d.pickup != nil && d.pickup.known == 0 && d.told >= d.pickup.note {
		d.pickup.known = e.At.Minute() + 1
	}
}

// pickingUp returns a plan with the turns of the device's pickup in place of its caps, as if that had begun so many minutes later.
// It returns nil if the plan leaves none of the pickup from a minute on.
func (p *party) pickingUp(plan *protocol.Plan, later, now protocol.Minute) *protocol.Plan {
	pickup := p.pickup
	if pickup == nil || plan.Pickup == nil {
		return nil
	}
	from := pickup.from + later
	end := from + pickup.Until
	if plan.Pickup.TakesOver > pickup.from {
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

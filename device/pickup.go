package device

import "northmere.example/rebound/protocol"

// pickup is the schedule that this boot began with, if it followed a power cut. Another cut starts it afresh.
type pickup struct {
	// lost is when the mains failed. It is zero if there was no pickup, or a plan or a resident has ended it.
	lost  protocol.Minute
	turns protocol.Fallback
	noted bool
	// began is the timer when the power returned.
	began protocol.Millis
}

// Outage is a power cut, and the turns that began after it. A newer plan's are for the next cut.
type Outage struct {
	Lost  protocol.Minute   `json:"lost"`
	Turns protocol.Fallback `json:"turns"`
}

// beginPickup must be called as the device starts. The caller saves.
func (f *Follower) beginPickup(boot Boot) {
	p, lost, outage := f.memory.Plan, boot.PowerLost.Minute(), &f.memory.Outage
	switch able := boot.PowerLost != 0 && p != nil && f.abilities.Has(protocol.PicksUp); {
	case able && boot.Again && outage.Lost == lost:
	case able && lost < p.Standby():
		*outage = Outage{Lost: lost, Turns: p.Pickup.Turns}
	default:
		*outage = Outage{}
		return
	}
	f.pickup = pickup{lost: lost, turns: outage.Turns, noted: boot.Again, began: boot.Timer - boot.PowerBackFor}
}

func (f *Follower) sincePower(timer protocol.Millis) protocol.Minute {
	return protocol.Minute((timer - f.pickup.began) / protocol.OneMinute)
}

// PickingUp reports whether the schedule for the return of power governed the last Step.
func (f *Follower) PickingUp() bool { return f.pickup.lost != 0 }

// pickupEnd returns when the pickup would end by itself, or zero if there is none. With no clock, that is taken to be a day after the power was lost.
func (f *Follower) pickupEnd(timer protocol.Millis) protocol.Minute {
	switch {
	case !f.PickingUp():
		return 0
	case !f.clock.known:
		return f.pickup.lost + protocol.Horizon
	}
	return f.clock.now(timer).Minute() + max(1, f.pickup.turns.Until-f.sincePower(timer))
}

// followPickup ends the pickup if its time has come, and reports whether it goes on.
func (f *Follower) followPickup(timer protocol.Millis) bool {
	if !f.PickingUp() {
		return false
	}
	newest := f.memory.Plan.Pickup
	switch {
	case newest == nil, f.clock.known && newest.Answers(f.pickup.lost) && f.clock.now(timer).Minute() >= newest.TakesOver:
	case f.sincePower(timer) >= f.pickup.turns.Until:
		f.outlastPickup(timer)
	default:
		return true
	}
	f.pickup = pickup{}
	return false
}

// pickupCap returns the cap of the pickup, in whose turns the device may draw so much.
func (f *Follower) pickupCap(timer protocol.Millis, draw protocol.Watts) protocol.Watts {
	if f.mode = protocol.ModeFallback; !f.pickup.noted {
		f.pickup.noted = true
		f.note(timer, protocol.Note{Kind: protocol.NoteFallback})
		f.save()
	}
	if !f.pickup.turns.Heats(f.sincePower(timer)) {
		return 0
	}
	return draw
}

// pickupHeatsFor reports whether the pickup allows heat for all of the next d.
func (f *Follower) pickupHeatsFor(timer, d protocol.Millis) bool {
	return heatsThrough(f.pickup.turns, f.sincePower(timer), f.sincePower(timer+d-f.tick))
}

func heatsThrough(rule protocol.Fallback, first, last protocol.Minute) bool {
	for elapsed := first; elapsed <= min(last, rule.Until-1); elapsed++ {
		if !rule.Heats(elapsed) {
			return false
		}
	}
	return true
}

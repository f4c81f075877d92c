package device

import "northmere.example/rebound/protocol"

// A heater whose pickup ends before it has the time goes on with the same turns, for the rest of its plan's no-clock rule.
// They fit between its neighbours', as the rule's own do not. But no such turns warm a cold home, so that runs until it is warm.

// coldBelow is how far under the bottom of its deadband a room is cold.
const coldBelow protocol.CentiC = 20

// afterPickup is what a heater senses for those turns. A tank takes them too, and has its floor.
type afterPickup struct{ cold bool }

func (a *afterPickup) sense(room Room, deadband protocol.CentiC) {
	a.cold = room.Indoor <= room.Setpoint-deadband/2-coldBelow || a.cold && room.Indoor < room.Setpoint
}

// outlastPickup is for a pickup that has run its length. A unit that needs every minute, and so perhaps its strips, has no turns to take.
// Nor have cars and batteries, which have had their place in the queue.
func (f *Follower) outlastPickup(timer protocol.Millis) {
	if turns := f.pickup.turns; !f.clock.known && 0 < turns.On && turns.On < turns.Period {
		f.memory.AfterPickup, f.memory.Clockless, f.fallback = turns, timer-f.pickup.began, timer
	} else {
		f.memory.Clockless = protocol.Millis(f.memory.Plan.Fallback.Until) * protocol.OneMinute
	}
	if !f.clock.known {
		f.save()
	}
}

// resumeTurns must be called as the device starts. They keep their place among the neighbours' only if the time that the host was down counts.
func (f *Follower) resumeTurns(boot Boot) {
	switch m := &f.memory; {
	case boot.PowerLost != 0 && !boot.Again:
		m.AfterPickup = protocol.Fallback{}
	case boot.Again && m.AfterPickup.Period != 0:
		m.Clockless = max(m.Clockless, boot.PowerBackFor)
	}
}

// noClockRule returns the turns to take with a plan and no clock.
func (f *Follower) noClockRule() protocol.Fallback {
	rule, own := f.memory.AfterPickup, f.memory.Plan.Fallback
	if rule.Period == 0 {
		return own
	}
	if rule.Until = own.Until; f.after.cold {
		rule.On = rule.Period
	}
	return rule
}

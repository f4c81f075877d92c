package device

import "northmere.example/rebound/protocol"

// A heater whose pickup ends before it has the time goes on with the same turns, for the rest of its plan's no-clock rule.
// They fit between its neighbours', as the rule's own do not. But no such turns warm a cold home, so that runs until it is warm.

// coldBelow is how far under the bottom of its deadband a room is cold.
const coldBelow protocol.CentiC = 20

type afterPickup struct {
	// turns is zero unless they stand in for those of the no-clock rule.
	turns protocol.Fallback
	// Only a heater has a room.
	hasRoom, cold bool
}

func (a *afterPickup) sense(room Room, deadband protocol.CentiC) {
	a.hasRoom, a.cold = true, room.Indoor <= room.Setpoint-deadband/2-coldBelow || a.cold && room.Indoor < room.Setpoint
}

// outlastPickup is for a pickup that has run its length. A unit that needs every minute, and so perhaps its strips, has no turns to take.
// Cars, tanks and batteries have had their place in the queue, and would only catch up together later.
func (f *Follower) outlastPickup(timer protocol.Millis) {
	if turns := f.pickup.turns; f.after.hasRoom && !f.clock.known && 0 < turns.On && turns.On < turns.Period {
		f.after.turns, f.memory.Clockless, f.fallback = turns, timer-f.pickup.began, timer
		return
	}
	f.memory.Clockless = protocol.Millis(f.memory.Plan.Fallback.Until) * protocol.OneMinute
}

// noClockRule returns the turns to take with a plan and no clock.
func (f *Follower) noClockRule() protocol.Fallback {
	rule, own := f.after.turns, f.memory.Plan.Fallback
	if rule.Period == 0 {
		return own
	}
	if rule.Until = own.Until; f.after.cold {
		rule.On = rule.Period
	}
	return rule
}

package conform

import (
	"errors"

	"northmere.example/rebound/protocol"
)

// cutPower returns once the device has started again.
func (e *exam) cutPower() error { return e.restart("cut the device's power, then restore it") }

func (e *exam) restart(how string) error {
	e.ask(how)
	if !e.AwaitSubscription(e.Now().Add(byHand)) {
		return errors.New("it did not come back within five minutes")
	}
	return e.await(byHand, "with ask_time", asksTime)
}

// standby returns a plan whose only rule is to wait so long after a power cut.
func (e *exam) standby(wait protocol.Minute) *protocol.Plan {
	p := e.release()
	p.FloorBelow = max(e.last.Setpoint-protocol.LowestFloor, 0)
	p.Pickup = &protocol.Pickup{Turns: protocol.Fallback{Wait: wait, Until: wait}, Standby: e.Now().Minute() + 60}
	return p
}

// picksUp has two power cuts start the same short schedule.
func (e *exam) picksUp() error {
	if !e.last.Abilities.Has(protocol.PicksUp) {
		return errNotApplicable("it does not declare that ability")
	}
	err := e.adopt(e.standby(3))
	for cuts := 0; cuts < 2 && err == nil; cuts++ {
		if err = e.cutPower(); err == nil {
			err = e.await(4*reportGap, "in fallback mode, waiting for its turn", func(r *protocol.Report) bool { return r.Mode == protocol.ModeFallback })
		}
		if err == nil {
			err = e.await(byHand, "in normal mode, after its schedule", func(r *protocol.Report) bool { return r.Mode == protocol.ModeNormal })
		}
	}
	return err
}

// keepsTurns sends a shorter schedule in a pickup, which is for the next power cut. A hub's crash is not one.
func (e *exam) keepsTurns() error {
	if !e.last.Abilities.Has(protocol.PicksUp) {
		return errNotApplicable("it does not declare that ability")
	}
	err := e.adopt(e.standby(20))
	if err == nil {
		err = e.cutPower()
	}
	if err == nil {
		err = e.adoptAfterStart(e.standby(1))
	}
	if err == nil && e.last.Abilities.Has(protocol.Tethered) {
		err = e.restart("kill the hub's program, and start it again without a reboot")
	}
	for until := e.Now().Add(protocol.OneMinute); err == nil && e.Now() < until; {
		err = e.staysIn(protocol.ModeFallback, "still wait as the schedule said when its power returned")
	}
	if err != nil {
		return err
	}
	return e.adopt(e.release())
}

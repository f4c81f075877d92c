package conform

import (
	"errors"

	"northmere.example/rebound/protocol"
)

// cutPower returns once the device has started again.
func (e *exam) cutPower() error {
	e.ask("cut the device's power, then restore it")
	if !e.AwaitSubscription(e.Now().Add(byHand)) {
		return errors.New("it did not come back within five minutes")
	}
	return e.await(byHand, "with ask_time", asksTime)
}

// picksUp has two power cuts start the same short schedule.
func (e *exam) picksUp() error {
	if !e.last.Abilities.Has(protocol.PicksUp) {
		return errNotApplicable("it does not declare that ability")
	}
	const wait = 3
	p := e.release()
	p.FloorBelow = max(e.last.Setpoint-protocol.LowestFloor, 0)
	p.Pickup = &protocol.Pickup{Turns: protocol.Fallback{Wait: wait, Until: wait}, Standby: e.Now().Minute() + 60}
	err := e.adopt(p)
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

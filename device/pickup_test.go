package device

import (
	"testing"

	"northmere.example/rebound/protocol"
)

// standing returns a plan with no caps, whose pickup heats from minute 10 to 25 of every 40, until minute 100.
func standing(version protocol.Version, takesOver protocol.Minute) *protocol.Plan {
	turns := protocol.Fallback{Wait: 10, On: 15, Period: 40, Until: 100}
	return &protocol.Plan{Version: version, AdoptBy: zero + 600, FloorBelow: 250, Pickup: &protocol.Pickup{Turns: turns, Standby: zero + 300, TakesOver: takesOver, Cut: zero + 20}}
}

// cutPower fails the mains now, and brings it back in some minute, with the clock or without.
func (r *rig) cutPower(until protocol.Minute, keepsClock bool) {
	boot := Boot{Tick: tick, Store: &r.disk, Memory: r.disk.Memory, PowerLost: r.now(), ClockError: protocol.Second}
	r.timer = protocol.Millis(until) * protocol.OneMinute
	if boot.Timer = r.timer; keepsClock {
		boot.Clock = r.now()
	}
	var err error
	if r.Heater, err = NewHeater(heatPump, boot); err != nil {
		r.Fatal(err)
	}
}

func newPickup(t *testing.T, keepsClock bool) *rig {
	r := newRig(t)
	r.offer(standing(1, 0))
	r.expectUntil(20, chilly, 10500)
	r.cutPower(200, keepsClock)
	return r
}

func TestAPickupRunsItsCourseWhateverTheDeviceKnowsOfTheTime(t *testing.T) {
	for _, time := range []string{"lost", "kept", "learnt"} {
		r := newPickup(t, time == "kept")
		r.expectUntil(205, chilly, 0)
		if time == "learnt" {
			r.sync(0, 0)
		}
		for _, from := range []protocol.Minute{200, 240} {
			r.expectUntil(from+10, chilly, 0)
			r.expectUntil(from+25, chilly, 3000)
			r.expectUntil(from+40, chilly, 0)
		}
		r.expectUntil(300, chilly, 3000)
		r.expectUntil(310, chilly, 10500)
	}
}

func TestOnlyAPowerCutInItsStandbyStartsAPickup(t *testing.T) {
	r := newPickup(t, false)
	r.expectUntil(215, chilly, 3000)
	r.cutPower(216, false) // a second starts it afresh
	r.expectUntil(226, chilly, 0)
	r.boot(r.now())
	r.expectUntil(310, chilly, 10500)
	r.cutPower(320, true)
	r.expectUntil(329, chilly, 10500)
}

func TestOnlyAPlanThatNamesThePowerCutTakesOver(t *testing.T) {
	r := newPickup(t, true)
	r.sync(0, 0)
	earlier := standing(2, zero+205)
	earlier.Pickup.Cut--
	r.offer(earlier)
	r.expectUntil(210, chilly, 0)
	r.offer(standing(3, zero+230))
	r.expectUntil(230, chilly, 3000)
	r.expectUntil(240, chilly, 10500)
}

func TestAResidentAFloorOrAPlanWithNoPickupComesFirst(t *testing.T) {
	r := newPickup(t, false)
	if !r.Override(r.timer, 0) {
		t.Error("there was nothing to override")
	}
	r.sync(0, 0)
	r.offer(&protocol.Plan{Version: 2, AdoptBy: zero + 210, Caps: protocol.Schedule{}.Then(zero+210, 0).Then(zero+290, protocol.Free)})
	r.runUntil(215, chilly)
	r.expectUntil(220, chilly, 10500)

	r = newPickup(t, false)
	r.expectUntil(209, Room{Indoor: 1840, Setpoint: 2100}, 3000)

	r = newPickup(t, false)
	r.sync(0, 0)
	r.offer(&protocol.Plan{Version: 2, AdoptBy: zero + 210})
	r.expectUntil(209, chilly, 10500)
}

func TestAPickupStandsInForThePlansCapsAndItsNoClockRule(t *testing.T) {
	r, p := newRig(t), plan(1, 60)
	p.Pickup = standing(1, 0).Pickup
	r.offer(p)
	r.runUntil(15, chilly)
	r.cutPower(16, false)
	r.expectUntil(26, chilly, 0)
	r.expectUntil(30, chilly, 3000)
	r.runUntil(116, chilly)
	r.expectUntil(126, chilly, 10500)
}

func TestAHeaterWithNoClockStillTakesTurnsAfterItsPickup(t *testing.T) {
	r, p := newRig(t), plan(1, 60)
	p.Pickup = standing(1, 0).Pickup
	r.offer(p)
	r.runUntil(15, chilly)
	r.cutPower(16, false)
	r.runUntil(120, chilly) // the pickup took 100 of the no-clock rule's 120 minutes
	if r.Mode() == protocol.ModeFallback {
		t.Fatal("this is mended: make it a plain test")
	}
	t.Skip("open bug: journal/bugs/clockless_heater_runs_free_after_pickup.md")
}

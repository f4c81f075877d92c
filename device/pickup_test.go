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

// The dispatcher charges a pickup's turns from the time in the note.
func TestAHostThatIsSlowToStartDatesTheReturnOfPowerAsItsScheduleDoes(t *testing.T) {
	r := newRig(t)
	r.offer(standing(1, 0))
	r.timer = 200 * protocol.OneMinute
	boot := Boot{Timer: r.timer, Tick: tick, Store: &r.disk, Memory: r.disk.Memory, PowerLost: (zero + 20).Start(), PowerBackFor: 5*protocol.OneMinute - 30*protocol.Second}
	var err error
	if r.Heater, err = NewHeater(heatPump, boot); err != nil {
		t.Fatal(err)
	}
	r.sync(0, 0)
	if notes := r.disk.Memory.Notes; len(notes) != 1 || notes[0].Until != zero+196 {
		t.Errorf("it noted %+v, and the power came back in minute %d", notes, zero+195)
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

// newClocklessPickup has its power back at minute 16. Its pickup ends at 116, and its plan's no-clock rule at 256.
func newClocklessPickup(t *testing.T, on protocol.Minute) *rig {
	r, p := newRig(t), plan(1, 60)
	p.Pickup, p.Fallback.Until = standing(1, 0).Pickup, 240
	p.Pickup.Turns.On = on
	r.offer(p)
	r.runUntil(15, chilly)
	r.cutPower(16, false)
	return r
}

func TestAPickupStandsInForThePlansCapsAndItsNoClockRule(t *testing.T) {
	r := newClocklessPickup(t, 40) // it needs every minute, so it has no turns to go on with
	r.expectUntil(26, chilly, 0)
	r.expectUntil(30, chilly, 3000)
	r.runUntil(116, chilly)
	r.expectUntil(126, chilly, 10500)
}

func TestAHeaterWithNoClockStillTakesTurnsAfterItsPickup(t *testing.T) {
	r, cool := newClocklessPickup(t, 15), Room{Indoor: 2040, Setpoint: 2100}
	r.runUntil(122, chilly)
	r.expectUntil(130, chilly, 3000) // out of its turn, but without strips
	r.expectUntil(135, cool, 3000)
	r.runUntil(136, Room{Indoor: 2100, Setpoint: 2100})
	for _, from := range []protocol.Minute{136, 176, 216} {
		r.expectUntil(from+10, cool, 0)
		r.runUntil(from+11, cool)
		r.expectUntil(from+25, cool, 3000)
		r.runUntil(from+26, cool)
		if r.expectUntil(from+40, cool, 0); r.Mode() != protocol.ModeFallback {
			t.Errorf("its mode is %v", r.Mode())
		}
	}
	r.runUntil(257, chilly)
	r.expectUntil(270, chilly, 10500)
}

func TestTheTimeEndsTheTurnsThatFollowAPickup(t *testing.T) {
	r := newClocklessPickup(t, 15)
	r.runUntil(130, chilly)
	r.sync(0, 0)
	r.expectUntil(140, chilly, 10500)
}

// crash starts the host of a newClocklessPickup again in some minute. It has forgotten the power cut, whose pickup is over.
func (r *rig) crash(until protocol.Minute) {
	r.timer = max(r.timer, protocol.Millis(until)*protocol.OneMinute)
	var err error
	if r.Heater, err = NewHeater(heatPump, Boot{Timer: r.timer, Tick: tick, Store: &r.disk, Memory: r.disk.Memory, Again: true, PowerBackFor: r.timer - 16*protocol.OneMinute}); err != nil {
		r.Fatal(err)
	}
}

func TestTheTurnsAfterAPickupOutlastACrashAndKeepTheirPlace(t *testing.T) {
	r, cool := newClocklessPickup(t, 15), Room{Indoor: 2040, Setpoint: 2100}
	r.runUntil(117, cool)
	r.crash(137)
	r.expectUntil(146, cool, 0)
	r.runUntil(147, cool)
	r.expectUntil(161, cool, 3000)
	r.runUntil(162, cool)
	r.crash(163)
	r.expectUntil(170, cool, 0)
	r.runUntil(171, chilly)
	r.expectUntil(185, chilly, 3000)
	if r.sync(0, 0); r.disk.Memory.AfterPickup != (protocol.Fallback{}) {
		t.Error("they outlast the time being learned")
	}
}

func TestACrashDoesNotHoldWhatAPickupHasFreed(t *testing.T) {
	r := newClocklessPickup(t, 40)
	r.runUntil(120, chilly)
	r.crash(121)
	r.runUntil(130, chilly)
	r.expectUntil(180, chilly, 10500)
}

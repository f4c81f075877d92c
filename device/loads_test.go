package device

import (
	"slices"
	"testing"

	"northmere.example/rebound/protocol"
)

// bench runs any kind of device, with a true clock, under one plan.
type bench struct {
	*testing.T
	timer protocol.Millis
}

func (b *bench) boot() Boot {
	return Boot{Tick: tick, Store: new(RAMStore), Clock: zero.Start(), ClockError: protocol.Second}
}

// adopt gives a device the time, and a plan that holds it from minute 10, has a turn of so many watts from 60 to 90, and ends at 600.
func (b *bench) adopt(f *Follower, turn protocol.Watts) {
	var report protocol.Report
	f.FillReport(0, &report)
	p := plan(1, 60)
	p.Caps = protocol.Schedule{}.Then(zero+10, 0).Then(zero+60, turn).Then(zero+90, 0).Then(zero+600, protocol.Free)
	if f.Receive(0, &protocol.Downlink{TimeEcho: report.AskTime, Time: zero.Start(), Plan: p}); f.Held() != 1 {
		b.Fatal("the plan was not adopted")
	}
}

// expectUntil steps to a minute, and checks the highest draw on the way.
func (b *bench) expectUntil(minute protocol.Millis, want protocol.Watts, step func() protocol.Watts) {
	b.Helper()
	var highest protocol.Watts
	for ; b.timer < minute*protocol.OneMinute; b.timer += tick {
		highest = max(highest, step())
	}
	if highest != want {
		b.Fatalf("until minute %d: drew up to %d W, want %d W", minute, highest, want)
	}
}

func newTestTank(t *testing.T, water *Water) (*bench, *Tank, func() protocol.Watts) {
	b := &bench{T: t}
	tank, _ := NewTank(TankSpec{Rated: 4500, Capacity: 10_000, Deadband: 800}, b.boot())
	b.adopt(&tank.Follower, 4500)
	return b, &tank, func() protocol.Watts {
		if tank.Step(b.timer, *water) {
			return 4500
		}
		return 0
	}
}

func TestATankTopsUpInItsTurnButIsFreedWithItsOwnCall(t *testing.T) {
	water := Water{Stored: 9500, Floor: 4000}
	b, _, step := newTestTank(t, &water)
	b.expectUntil(60, 0, step)
	b.expectUntil(70, 4500, step)
	water.Stored = 10_000
	b.expectUntil(71, 0, step)
	water.Stored = 9500
	b.expectUntil(700, 0, step)
	water.Stored = 9200
	b.expectUntil(701, 4500, step)
}

func TestATankIsFilledByATurnBeforeItsFirstHold(t *testing.T) {
	water := Water{Stored: 9500, Floor: 4000}
	b, tank, step := newTestTank(t, &water)
	p := plan(2, 60)
	p.Caps = protocol.Schedule{}.Then(zero+5, 4500).Then(zero+20, 0).Then(zero+100, protocol.Free)
	tank.Receive(0, &protocol.Downlink{Plan: p})
	b.expectUntil(4, 0, step)
	b.expectUntil(10, 4500, step)
	water.Stored = 10_000
	b.expectUntil(11, 0, step)
	water.Stored = 9900
	b.expectUntil(20, 0, step)
}

func TestATankHeatsAtItsFloorAndAgainstLegionellaWhateverItsCap(t *testing.T) {
	water := Water{Stored: 4000, Floor: 4000}
	b, tank, step := newTestTank(t, &water)
	b.expectUntil(10, 4500, step)
	for i, next := range []struct {
		Water
		want protocol.Watts
	}{
		{Water{4000, 4000, false}, 0}, {Water{3999, 4000, false}, 4500}, {Water{4999, 4000, false}, 4500}, {Water{5000, 4000, false}, 0},
		{Water{10_000, 4000, true}, 4500}, {Water{5000, 4000, false}, 0},
	} {
		water = next.Water
		if b.expectUntil(protocol.Millis(11+i), next.want, step); (tank.Mode() == protocol.ModeFloor) != (next.want > 0) {
			t.Fatalf("with %+v the mode is %d", water, tank.Mode())
		}
	}
	var report protocol.Report
	tank.FillReport(b.timer, &report)
	runs := slices.DeleteFunc(report.Notes, func(n protocol.Note) bool { return n.Kind != protocol.NoteFloorRun })
	if len(runs) != 2 || report.Stored != 5000 || report.Reserve != 4000 {
		t.Errorf("reported %+v", report)
	}
}

func newTestCharger(t *testing.T, turn protocol.Watts, car *Car, wakes bool) (*bench, *Charger, func() protocol.Watts) {
	b, due := &bench{T: t}, car.DueIn
	charger, _ := NewCharger(ChargerSpec{Rated: 7200, Least: 1400}, b.boot())
	b.adopt(&charger.Follower, turn)
	car.Plugged, car.Power = true, 7200
	return b, &charger, func() protocol.Watts {
		car.DueIn, car.Stayed = due-b.timer, b.timer
		offer := charger.Step(b.timer, *car)
		if wakes || car.Power > 0 {
			car.Power = offer
		}
		return offer
	}
}

func TestACarChargesWhateverItsCapOnceItMust(t *testing.T) {
	for name, c := range map[string]struct {
		car  Car
		from protocol.Millis
	}{
		"two hours' charge": {Car{Needs: 14_400, HasDue: true, DueIn: 8 * protocol.Hour}, 480 - 145},
		"cold":              {Car{Needs: 14_400, Most: 3600, HasDue: true, DueIn: 8 * protocol.Hour}, 480 - 280},
		"nothing known":     {Car{}, 600 - 385},
	} {
		t.Run(name, func(t *testing.T) {
			b, charger, step := newTestCharger(t, 2000, &c.car, true)
			b.expectUntil(10, 7200, step)
			b.expectUntil(60, 0, step)
			b.expectUntil(90, 2000, step)
			b.expectUntil(c.from, 0, step)
			b.expectUntil(c.from+1, 7200, step)
			c.car.Needs = 100 // it goes on until it is full
			b.expectUntil(c.from+2, 7200, step)
			var report protocol.Report
			if charger.FillReport(b.timer, &report); report.Mode != protocol.ModeFloor || report.Car.State != protocol.CarWants || report.Car.Due < zero+480 {
				t.Errorf("reported %+v", report)
			}
			c.car.Full = true
			b.expectUntil(c.from+3, 0, step)
		})
	}
}

func TestUnderProtectionACarKeepsAnHourInHand(t *testing.T) {
	const early, late = 480 - 205, 480 - 145
	for _, c := range []struct {
		pickup  *protocol.Pickup
		reserve protocol.WattHours
		from    protocol.Millis
	}{{&protocol.Pickup{Standby: zero + 600}, 0, early}, {nil, 7200, early}, {nil, 0, late}} {
		for _, events := range [][]protocol.EventID{nil, {1}} {
			b, charger, step := newTestCharger(t, 0, &Car{Needs: 14_400, HasDue: true, DueIn: 8 * protocol.Hour}, true)
			plan, from := charger.Plan(), c.from
			plan.Events, plan.Pickup, plan.Reserve = events, c.pickup, c.reserve
			b.expectUntil(10, 7200, step)
			b.expectUntil(from, 0, step)
			b.expectUntil(from+1, 7200, step)
		}
	}
}

func TestACapUnderACarsOwnLeastPowerPausesIt(t *testing.T) {
	b, _, step := newTestCharger(t, 2000, &Car{Needs: 5000, Least: 4100}, true)
	b.expectUntil(10, 7200, step)
	b.expectUntil(100, 0, step)
}

func TestACarThatIgnoresItsTurnIsFreedUntilItIsUnplugged(t *testing.T) {
	car := Car{Needs: 5000}
	b, charger, step := newTestCharger(t, 2000, &car, false)
	b.expectUntil(10, 7200, step)
	b.expectUntil(63, 2000, step)
	b.expectUntil(95, 7200, step)
	b.expectUntil(96, 7200, step)
	var report protocol.Report
	if charger.FillReport(b.timer, &report); report.Car.State != protocol.CarAsleep {
		t.Errorf("reported %+v", report)
	}
	car.Plugged = false
	b.expectUntil(97, 0, step)
	car.Plugged = true
	b.expectUntil(98, 0, step)
}

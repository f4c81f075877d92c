package device_test

import (
	"math/rand/v2"
	"testing"

	"northmere.example/rebound/device"
	"northmere.example/rebound/protocol"
)

// setBackUnder returns a thermostat that is under one cap for an hour, in a plan that asks for a boost.
func setBackUnder(t *testing.T, spec device.HeaterSpec, limit protocol.Watts, floorBelow protocol.CentiC) device.SetBack {
	const now protocol.Minute = 30_000_000
	plan := &protocol.Plan{Version: 1, AdoptBy: now, FloorBelow: floorBelow, Boost: 90, BoostUntil: now + 60, Caps: protocol.Schedule{{From: now - 1, Watts: limit}, {From: now + 60, Watts: protocol.Free}}}
	s, err := device.NewSetBack(spec, device.Boot{Tick: protocol.Second, Store: new(device.RAMStore), Memory: device.Memory{Held: 1, Plan: plan}, Clock: now.Start()})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestEverySetBackIsSafeIfItIsTheLast(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	between := func(least, most int32) protocol.CentiC { return protocol.CentiC(least + random.Int32N(most-least)) }
	scales := []device.Scale{{}, {Step: 0.5, Least: 500, Most: 3000}, {Step: 1, Least: 1600}, {Origin: -32 / 1.8, Step: 1 / 1.8}}
	for i := range 5000 {
		spec := device.HeaterSpec{Rated: 3000, Strips: protocol.Watts(i % 2 * 5000), StripsBelow: 150, Deadband: 2 * between(10, 100)}
		scale, floorBelow := scales[random.IntN(len(scales))], between(0, 500)
		room := device.Room{Indoor: between(800, 2500), Setpoint: scale.Up(between(700, 2600))}
		s := setBackUnder(t, spec, protocol.Watts(i%3*3000), floorBelow)
		aim, floor := s.Aim(0, room, scale, protocol.Watts(i%5*700)), max(room.Setpoint-floorBelow, protocol.LowestFloor)
		tooLow := aim-spec.Deadband/2 < floor || spec.Strips > 0 && aim-spec.StripsBelow < floor
		if aim > room.Setpoint || aim < room.Setpoint && tooLow || scale.Up(aim) != aim {
			t.Fatalf("%+v in %+v on %+v, with a floor of %d, is set to %d", spec, room, scale, floor, aim)
		}
	}
}

func TestATurnThatDoesNotCoverStripsRaisesTheSetpointInSteps(t *testing.T) {
	s := setBackUnder(t, device.HeaterSpec{Rated: 3000, Strips: 5000, StripsBelow: 150, Deadband: 100}, 3000, 250)
	for indoor := protocol.CentiC(1860); indoor <= 2050; indoor += 10 {
		if lead := s.Aim(0, device.Room{Indoor: indoor, Setpoint: 2100}, device.Scale{Step: 0.5}, 3000) - indoor; lead < 50 || lead >= 150 {
			t.Errorf("at %d the setpoint leads by %d, which starts the strips or nothing", indoor, lead)
		}
	}
}

func TestHeatingAroundTheHeldSetpointIsOneFloorRun(t *testing.T) {
	s := setBackUnder(t, device.HeaterSpec{Rated: 3000, Deadband: 100}, 0, 250)
	for i, c := range []struct {
		indoor protocol.CentiC
		power  protocol.Watts
		mode   protocol.Mode
	}{
		{2000, 3000, protocol.ModePlan}, // that is no floor run, but disobedience
		{2000, 600, protocol.ModeFloor},
		{1940, 0, protocol.ModePlan},
		{1940, 3000, protocol.ModeFloor},
	} {
		if s.Aim(protocol.Millis(i)*10*protocol.Second, device.Room{Indoor: c.indoor, Setpoint: 2100}, device.Scale{Step: 0.5}, c.power); s.Mode() != c.mode {
			t.Errorf("%+v gave mode %d", c, s.Mode())
		}
	}
	var r protocol.Report
	if s.FillReport(protocol.OneMinute, &r); len(r.Notes) != 2 || r.Notes[1].Kind != protocol.NoteFloorRun {
		t.Errorf("its notes are %+v", r.Notes)
	}
}

func TestAChargersScheduleEndsBeforeItsCarMustCharge(t *testing.T) {
	const now protocol.Minute = 30_000_000
	plan := &protocol.Plan{Version: 1, AdoptBy: now, Caps: protocol.Schedule{{From: now - 1}, {From: now + 20, Watts: 1000}, {From: now + 30, Watts: 2000}, {From: now + 600, Watts: protocol.Free}}}
	c, _ := device.NewCharger(device.ChargerSpec{Rated: 7200, Least: 1440}, device.Boot{Tick: protocol.Second, Store: new(device.RAMStore), Memory: device.Memory{Held: 1, Plan: plan}, Clock: now.Start()})
	car := device.Car{Plugged: true, Needs: 7200, HasDue: true, DueIn: 5 * protocol.Hour}
	offers, _, _ := c.Ahead(0, c.Step(0, car))
	latest := now.Start().Add(car.DueIn - protocol.TimeToCharge(car.Needs, 7200)).Minute()
	if offers.At(now+25) != 0 || offers.At(now+30) != 2000 || offers.End() > latest || offers.End() < latest-30 {
		t.Errorf("it is given %v, and must charge from %d", offers, latest)
	}
}

func TestAPlanThatTheThermostatsOwnMinimumRunWouldBreakIsDeclined(t *testing.T) {
	const now protocol.Minute = 30_000_000
	s := setBackUnder(t, device.HeaterSpec{Rated: 3000, Deadband: 100, MinRun: 5 * protocol.OneMinute}, 3000, 250)
	var r protocol.Report
	s.FillReport(1, &r)
	s.Receive(1, &protocol.Downlink{Time: now.Start(), TimeEcho: r.AskTime})
	for _, power := range []protocol.Watts{0, 3000} {
		s.Aim(2, device.Room{Indoor: 2000, Setpoint: 2100}, device.Scale{}, power)
	}
	for i, c := range []struct {
		holdsIn protocol.Minute
		held    protocol.Version
	}{{3, 1}, {6, 3}} {
		caps := protocol.Schedule{{From: now + c.holdsIn}, {From: now + 60, Watts: protocol.Free}}
		if s.Receive(3, &protocol.Downlink{Plan: &protocol.Plan{Version: protocol.Version(i + 2), AdoptBy: now + 2, Caps: caps}}); s.Held() != c.held {
			t.Errorf("offered a hold in %d minutes, it holds plan %d", c.holdsIn, s.Held())
		}
	}
}

func TestAFloorRunLastsAsLongAsTheThermostatsMinimumRun(t *testing.T) {
	s := setBackUnder(t, device.HeaterSpec{Rated: 3000, Deadband: 100, MinRun: 5 * protocol.OneMinute}, 0, 250)
	for minute, indoor := range []protocol.CentiC{1900, 1860, 1950, 2010} {
		s.Aim(protocol.Millis(minute)*protocol.OneMinute, device.Room{Indoor: indoor, Setpoint: 2100}, device.Scale{Step: 0.5}, protocol.Watts(min(minute, 1)*3000))
	}
	if s.Mode() != protocol.ModeFloor {
		t.Errorf("a light house draws past its cap in mode %d", s.Mode())
	}
}

func TestARunThatIsFoundAtTheStartIsNotCalledHeld(t *testing.T) {
	s := setBackUnder(t, device.HeaterSpec{Rated: 3000, Deadband: 100, MinRun: 5 * protocol.OneMinute}, 0, 250)
	if aim := s.Aim(0, device.Room{Indoor: 2060, Setpoint: 2100}, device.Scale{}, 3000); aim != 1900 || s.Mode() != protocol.ModeNormal {
		t.Errorf("it is set to %d, in mode %d", aim, s.Mode())
	}
}

func TestNoRunStartsInAPickupThatThePlanTakingOverWouldEnd(t *testing.T) {
	const now protocol.Minute = 30_000_000
	for takesOver, want := range map[protocol.Minute]protocol.CentiC{now + 3: 1900, now + 7: 2100} {
		plan := &protocol.Plan{
			Version: 1, AdoptBy: now, FloorBelow: 250, Caps: protocol.Schedule{{From: now}, {From: now + 60, Watts: protocol.Free}},
			Pickup: &protocol.Pickup{Turns: protocol.Fallback{On: 20, Period: 40, Until: 200}, Standby: now + 600, TakesOver: takesOver, Cut: now - 60},
		}
		s, _ := device.NewSetBack(device.HeaterSpec{Rated: 3000, Deadband: 100, MinRun: 5 * protocol.OneMinute},
			device.Boot{Tick: protocol.Second, Store: new(device.RAMStore), Memory: device.Memory{Held: 1, Plan: plan}, Clock: now.Start(), PowerLost: (now - 60).Start()})
		if aim := s.Aim(0, device.Room{Indoor: 2000, Setpoint: 2100}, device.Scale{}, 0); aim != want {
			t.Errorf("with a hold in %d minutes, it is set to %d", takesOver-now, aim)
		}
	}
}

func TestARunThatOutlastsAnOverrideIsNotCalledHeld(t *testing.T) {
	const now protocol.Minute = 30_000_000
	plan := &protocol.Plan{Version: 1, AdoptBy: now, FloorBelow: 250, Caps: protocol.Schedule{{From: now}, {From: now + 60, Watts: protocol.Free}}}
	s, _ := device.NewSetBack(device.HeaterSpec{Rated: 3000, Deadband: 100, MinRun: 5 * protocol.OneMinute},
		device.Boot{Tick: protocol.Second, Store: new(device.RAMStore), Memory: device.Memory{Held: 1, Plan: plan, OverrideUntil: now + 2}, Clock: now.Start()})
	for _, minute := range []protocol.Millis{0, 1, 4} {
		s.Aim(minute*protocol.OneMinute, device.Room{Indoor: 2050, Setpoint: 2100}, device.Scale{}, protocol.Watts(min(minute, 1)*3000))
	}
	if s.Mode() != protocol.ModeNormal {
		t.Errorf("it draws past its cap in mode %d", s.Mode())
	}
}

func TestStripsAreCalledWhenTheCompressorCannotHoldTheFloor(t *testing.T) {
	s := setBackUnder(t, device.HeaterSpec{Rated: 3000, Strips: 5000, StripsBelow: 150, Deadband: 100}, 0, 250)
	for minute, c := range []struct{ indoor, aim protocol.CentiC }{{1850, 2000}, {1845, 2000}, {1840, 2100}, {1870, 2100}, {1880, 2000}} {
		if aim := s.Aim(protocol.Millis(minute)*protocol.OneMinute, device.Room{Indoor: c.indoor, Setpoint: 2100}, device.Scale{Step: 0.5}, 3000); aim != c.aim {
			t.Errorf("%+v: it is set to %d", c, aim)
		}
	}
}

func TestStripsInATurnThatDoesNotCoverThem(t *testing.T) {
	spec, scale := device.HeaterSpec{Rated: 3000, Strips: 7500, StripsBelow: 150, Deadband: 100}, device.Scale{Step: 0.5}
	s := setBackUnder(t, spec, 3000, 280)
	if held := s.Aim(0, device.Room{Indoor: 1845, Setpoint: 2100}, scale, 10_500); held != 2000 || s.Mode() != protocol.ModeFloor {
		t.Errorf("a setpoint of %d starts them, in mode %d", held, s.Mode())
	}
	s = setBackUnder(t, spec, 3000, 280)
	s.Aim(0, device.Room{Indoor: 1900, Setpoint: 2100}, scale, 10_500)
	if s.Mode() != protocol.ModePlan {
		t.Error("a run far from the floor passes for a floor run")
	}
	if aim := s.Aim(10*protocol.Second, device.Room{Indoor: 1915, Setpoint: 2100}, scale, 3000); aim-1890 >= spec.StripsBelow {
		t.Errorf("a setpoint of %d starts them again as their heat fades", aim)
	}
	s = setBackUnder(t, spec, 3000, 280)
	if aim := s.Aim(0, device.Room{Indoor: 1963, Setpoint: 2122}, scale, 3000); aim != 2050 {
		t.Errorf("a setpoint of %d is too near the resident's to be sent", aim)
	}
}

func TestOnlyStripsThatTheHeldSetpointStartsPastTheCapAreAFloorRun(t *testing.T) {
	for _, c := range []struct {
		indoor       protocol.CentiC
		limit, power protocol.Watts
		mode         protocol.Mode
	}{
		{1860, 3000, 10_500, protocol.ModeFloor},
		{1861, 3000, 10_500, protocol.ModePlan},
		{1845, 3000, 3000, protocol.ModePlan},
		{1845, 3000, 6000, protocol.ModePlan},
		{1845, 10_500, 10_500, protocol.ModePlan},
	} {
		s := setBackUnder(t, device.HeaterSpec{Rated: 3000, Strips: 7500, StripsBelow: 150, Deadband: 100}, c.limit, 280)
		if s.Aim(0, device.Room{Indoor: c.indoor, Setpoint: 2100}, device.Scale{Step: 0.5}, c.power); s.Mode() != c.mode {
			t.Errorf("%+v gave mode %d", c, s.Mode())
		}
	}
}

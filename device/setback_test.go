package device_test

import (
	"math/rand/v2"
	"testing"

	"northmere.example/rebound/device"
	"northmere.example/rebound/protocol"
)

// setBackUnder returns a thermostat that is under one cap for an hour.
func setBackUnder(t *testing.T, spec device.HeaterSpec, limit protocol.Watts, floorBelow protocol.CentiC) device.SetBack {
	const now protocol.Minute = 30_000_000
	plan := &protocol.Plan{Version: 1, AdoptBy: now, FloorBelow: floorBelow, Caps: protocol.Schedule{{From: now - 1, Watts: limit}, {From: now + 60, Watts: protocol.Free}}}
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
		aim, floor := s.Aim(0, room, scale, i%5 == 0), max(room.Setpoint-floorBelow, protocol.LowestFloor)
		if aim > room.Setpoint || aim < room.Setpoint && aim-spec.Deadband/2 < floor || scale.Up(aim) != aim {
			t.Fatalf("%+v in %+v on %+v, with a floor of %d, is set to %d", spec, room, scale, floor, aim)
		}
	}
}

func TestATurnThatDoesNotCoverStripsRaisesTheSetpointInSteps(t *testing.T) {
	s := setBackUnder(t, device.HeaterSpec{Rated: 3000, Strips: 5000, StripsBelow: 150, Deadband: 100}, 3000, 250)
	for indoor := protocol.CentiC(1860); indoor <= 2050; indoor += 10 {
		if lead := s.Aim(0, device.Room{Indoor: indoor, Setpoint: 2100}, device.Scale{Step: 0.5}, true) - indoor; lead < 50 || lead >= 150 {
			t.Errorf("at %d the setpoint leads by %d, which starts the strips or nothing", indoor, lead)
		}
	}
}

package steward

import (
	"testing"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/protocol"
)

func TestADeviceThatDisobeysTakesATighterFloorButNoOtherCaps(t *testing.T) {
	const start protocol.Minute = 30_000_000
	plan := func(version protocol.Version, floor protocol.CentiC, length protocol.Minute) *protocol.Plan {
		return &protocol.Plan{Version: version, AdoptBy: start + 30, FloorBelow: floor, Caps: protocol.Schedule{{From: start}, {From: start + length, Watts: protocol.Free}}}
	}
	s, _ := New(Spec{Kind: driver.Thermostat, Rated: 3000, Deadband: 100}, Start{
		Clock: start.Start(), Memory: device.Memory{Held: 1, Plan: plan(1, 250, 120)}, Store: new(device.RAMStore), Keep: func(*Kept) error { return nil },
	})
	set, timer := protocol.CentiC(2100), protocol.Millis(0)
	run := func(minutes protocol.Millis) {
		for end := timer + minutes*protocol.OneMinute; timer < end; timer += 2 * protocol.Second {
			reading := driver.Reading{Power: driver.Just[protocol.Watts](400), Temperature: driver.Just[protocol.CentiC](2120), Setpoint: driver.Just(set), Scale: halves}
			if order, due := s.Observe(timer, reading); due {
				set = order.Setpoint
			}
		}
	}
	if run(10); !s.disobeys || set >= 2000 {
		t.Fatalf("it is set to %d, and disobeys: %t", set, s.disobeys)
	}
	s.Receive(timer, protocol.Downlink{Time: start.Start().Add(timer), TimeEcho: s.Report(timer).AskTime, Plan: plan(2, 100, 120)})
	s.Receive(timer, protocol.Downlink{Plan: plan(3, 80, 180)})
	if run(1); set < 2000 || s.Report(timer).Held != 2 {
		t.Errorf("it is set to %d, and holds version %d", set, s.Report(timer).Held)
	}
}

func TestHeatAtTheHeldSetpointIsAFloorRunThoughTheRoomIsShownRoundedUp(t *testing.T) {
	const start protocol.Minute = 30_000_000
	plan := &protocol.Plan{Version: 1, AdoptBy: start, FloorBelow: 250, Caps: protocol.Schedule{{From: start}, {From: start + 120, Watts: protocol.Free}}}
	// It is held at 19 °C, and so heats until 19.5. In whole degrees Fahrenheit, that can be shown as much as 0.28 higher.
	for shown, want := range map[protocol.CentiC]protocol.Mode{1950: protocol.ModeFloor, 1978: protocol.ModeFloor, 1990: protocol.ModePlan} {
		s, _ := New(Spec{Kind: driver.Thermostat, Rated: 3000, Deadband: 100}, Start{
			Clock: start.Start(), Memory: device.Memory{Held: 1, Plan: plan}, Store: new(device.RAMStore), Keep: func(*Kept) error { return nil },
		})
		reading := driver.Reading{Power: driver.Just[protocol.Watts](0), Temperature: driver.Just(shown), Setpoint: driver.Just[protocol.CentiC](2100), Scale: halves}
		timer := protocol.Second
		for ; timer < protocol.OneMinute; timer += 2 * protocol.Second {
			if order, due := s.Observe(timer, reading); due {
				reading.Setpoint.Value = order.Setpoint
			}
		}
		reading.Power.Value = 3000
		s.Observe(timer, reading)
		if got := s.Follower().Mode(); got != want || reading.Setpoint.Value != 1900 {
			t.Errorf("heating at %d, when set to %d, is in mode %v, want %v", shown, reading.Setpoint.Value, got, want)
		}
	}
}

package steward

import (
	"fmt"
	"math"
	"testing"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

var (
	fahrenheit = device.Scale{Origin: -32 / 1.8, Step: 1 / 1.8, Converted: true}
	halves     = device.Scale{Step: 0.5}
)

// wall is a thermostat as its bridge shows it.
type wall struct {
	scale device.Scale
	// takes makes a setpoint of an order, which the bridge echoes for a time.
	takes func(float64) float64
	echo  protocol.Millis

	set, ordered float64
	orderedAt    protocol.Millis
}

func stepsOf(step float64, whole func(float64) float64) func(float64) float64 {
	return func(t float64) float64 { return whole(t/step+1e-6) * step }
}

func (w *wall) shown(timer protocol.Millis) protocol.CentiC {
	t := w.set
	if w.ordered != 0 && timer < w.orderedAt+w.echo {
		t = w.ordered
	}
	if w.scale.Converted {
		t = (math.Round(t*1.8+32) - 32) / 1.8
	}
	return protocol.CentiC(math.Round(100 * t))
}

// follow runs a plan that boosts for ten minutes, holds for ten, gives a turn for ten, and ends. It calls check as each minute ends.
func (w *wall) follow(t *testing.T, floorBelow protocol.CentiC, check func(protocol.Minute)) {
	const start protocol.Minute = 30_000_000
	plan := &protocol.Plan{
		Version: 1, AdoptBy: start, FloorBelow: floorBelow, Boost: 50, BoostUntil: start + 10,
		Caps: protocol.Schedule{{From: start, Watts: 3000}, {From: start + 10}, {From: start + 20, Watts: 3000}, {From: start + 30, Watts: protocol.Free}},
	}
	s, _ := New(Spec{Kind: driver.Thermostat, Rated: 3000, Deadband: 100}, Start{
		Clock: start.Start(), Memory: device.Memory{Held: 1, Plan: plan}, Store: new(device.RAMStore), Keep: func(*Kept) error { return nil },
	})
	own, shown := w.set, w.shown(0)
	for timer := 2 * protocol.Second; timer < 35*protocol.OneMinute; timer += 2 * protocol.Second {
		reading := driver.Reading{Power: driver.Just[protocol.Watts](0), Temperature: driver.Just(protocol.CentiC(100 * own)), Setpoint: driver.Just(w.shown(timer)), Scale: w.scale, Polled: w.echo > settling}
		if order, due := s.Observe(timer, reading); due {
			w.set, w.ordered, w.orderedAt = w.takes(order.Setpoint.C()), order.Setpoint.C(), timer
		}
		if w.shown(protocol.Hour) > shown {
			t.Fatalf("a hub that died after %v would leave it at %.2f", timer.Duration(), w.set)
		}
		if r := s.Report(timer); r.Fault != 0 || r.Mode == protocol.ModeOverride {
			t.Fatalf("after %v it is set to %.2f, and reports %+v", timer.Duration(), w.set, r)
		}
		if timer%protocol.OneMinute == 0 {
			check(protocol.Minute(timer / protocol.OneMinute))
		}
	}
	// 17.5 and 18 °C are both shown as 64 °F, so nothing could tell which to give back.
	if w.shown(protocol.Hour) != shown || !s.Left() {
		t.Errorf("it is left at %.2f, with %+v kept", w.set, s.keeper.Dial)
	}
}

func TestAThermostatThatRoundsKeepsItsFloorAndItsResidentsSetting(t *testing.T) {
	short.Skip(t)
	for name, kind := range map[string]wall{
		"whole °C in °F":         {scale: fahrenheit, takes: stepsOf(1, math.Round)},
		"whole °C in °F, polled": {scale: fahrenheit, takes: stepsOf(1, math.Round), echo: protocol.OneMinute},
		"half °C in °F":          {scale: fahrenheit, takes: stepsOf(0.5, math.Round)},
		"whole °C, truncated":    {scale: halves, takes: stepsOf(1, math.Floor), echo: 3 * protocol.Second},
		"tenths":                 {scale: halves, takes: stepsOf(0.1, math.Round)},
	} {
		for own := 17.0; own < 24; own += 0.7 {
			for floorBelow := protocol.CentiC(150); floorBelow <= 350; floorBelow += 20 {
				t.Run(fmt.Sprintf("%s at %.1f less %d", name, own, floorBelow), func(t *testing.T) {
					w := kind
					w.set = w.takes(own)
					floor := w.set - floorBelow.C()
					w.follow(t, floorBelow, func(m protocol.Minute) {
						if m >= 14 && w.set-0.5 < floor-0.001 {
							t.Fatalf("in minute %d it is set to %.2f, over a floor of %.2f", m, w.set, floor)
						}
					})
				})
			}
		}
	}
}

func TestARatingThatDiffersFromThePlansOrTheMetersIsNamed(t *testing.T) {
	const start protocol.Minute = 30_000_000
	plan := &protocol.Plan{Version: 1, AdoptBy: start, Caps: protocol.Schedule{{From: start}, {From: start + 20, Watts: 1500}, {From: start + 30, Watts: protocol.Free}}}
	for rated, wrong := range map[protocol.Watts]bool{1000: true, 1500: false, 2000: true} {
		s, _ := New(Spec{Kind: driver.Thermostat, Rated: rated}, Start{
			Clock: start.Start(), Memory: device.Memory{Held: 1, Plan: plan}, Store: new(device.RAMStore), Keep: func(*Kept) error { return nil },
		})
		if s.Observe(1, driver.Reading{Power: driver.Just[protocol.Watts](1550)}); (s.Misrated() != nil) != wrong {
			t.Errorf("paired as %d W: %v", rated, s.Misrated())
		}
	}
}

func TestAHeatPumpWhoseMeterCountsItsStripsRunsOnlyInTurnsThatCoverThem(t *testing.T) {
	const start protocol.Minute = 30_000_000
	turnsOf := func(version protocol.Version, turn protocol.Watts) *protocol.Plan {
		return &protocol.Plan{Version: version, AdoptBy: start + 5, FloorBelow: 250, Caps: protocol.Schedule{{From: start - 1, Watts: turn}, {From: start + 30, Watts: protocol.Free}}}
	}
	var disk Kept
	boot := func(memory device.Memory) *Steward {
		s, _ := New(Spec{Kind: driver.Thermostat, Rated: 3000, Strips: 5000, Deadband: 100}, Start{
			Clock: start.Start(), Memory: memory, Store: new(device.RAMStore), Kept: Kept{RunsStrips: disk.RunsStrips}, Keep: func(k *Kept) error { disk = *k; return nil },
		})
		return s
	}
	isSetBack := func(s *Steward, power protocol.Watts) bool {
		_, due := s.Observe(1, driver.Reading{Power: driver.Just(power), Temperature: driver.Just[protocol.CentiC](2040), Setpoint: driver.Just[protocol.CentiC](2100)})
		return due
	}
	for power, counts := range map[protocol.Watts]bool{10: false, 3000: false, 2450: true, 8000: true} {
		disk = Kept{}
		s := boot(device.Memory{Held: 1, Plan: turnsOf(1, 3000)})
		if isSetBack(s, 0) || isSetBack(s, power) != counts || (s.Misrated() != nil) != counts {
			t.Errorf("after drawing %d W in a turn of 3,000, it keeps %+v", power, disk)
		}

		s = boot(device.Memory{})
		isSetBack(s, 0)
		s.Receive(1, protocol.Downlink{Time: start.Start(), TimeEcho: s.Report(1).AskTime, Plan: turnsOf(1, 3000)})
		if r := s.Report(1); r.Abilities.Has(protocol.RunsStrips) != counts || r.Declined == 1 != counts {
			t.Errorf("after drawing %d W and a restart, it answers such turns with %+v", power, r)
		}
		if s.Receive(1, protocol.Downlink{Plan: turnsOf(2, 8000)}); s.Report(1).Held != 2 || isSetBack(s, 0) {
			t.Errorf("after drawing %d W, it does not use a turn that covers its strips", power)
		}
	}
}

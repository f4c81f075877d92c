package planner

import (
	"testing"

	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

func TestWhatHomesWouldDoAnywayIsNotPromised(t *testing.T) {
	short.Skip(t)
	for name, habit := range map[string]func(*testHome){
		"batteries cover the evening":            func(h *testHome) { h.ownUse = 1000 },
		"homes warm up during the cut":           func(h *testHome) { h.awayFrom, h.awayUntil = 8*60, 18*60 },
		"homes are set back in the cut":          func(h *testHome) { h.awayFrom, h.awayUntil = 18*60, 23*60 },
		"homes are warming up when it is called": func(h *testHome) { h.awayFrom, h.awayUntil = 8*60, 16*60 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, twin := newStreet(t, 10, 2*roomy, 2, habit), newStreet(t, 10, 2*roomy, 2, habit)
			order := s.order(10, 150, 3000)
			promised := float64(s.call(order).Firm) / float64(s.homes())
			s.runUntil(order.End)
			twin.coastUntil(order.End)
			delivered, noEvent := 1e9, twin.quarters(order.Start, order.End)
			for i, load := range s.quarters(order.Start, order.End) {
				delivered = min(delivered, noEvent[i]-load)
			}
			const forOverrides = 450 // watts a home that may be kept back; nobody overrides here
			if delivered < 0.95*promised || promised < delivered-forOverrides {
				t.Errorf("promised %.0f W a home, and delivered %.0f W", promised, delivered)
			}
		})
	}
}

// setpoint is three degrees lower while the residents are away.
func (h *testHome) setpoint(m protocol.Minute) float64 {
	if m %= 24 * 60; m >= h.awayFrom && m < h.awayUntil {
		return setpoint - 3
	}
	return setpoint - h.lowered
}

// ownPower is what a free battery draws, if it covers its home in the evening and charges at night.
func (h *testHome) ownPower(m protocol.Minute, load, charging protocol.Watts) protocol.Watts {
	switch hour := m / 60 % 24; {
	case hour >= 16 && hour < 21 && h.stored > 2.1:
		return -min(h.ownUse, load)
	case hour < 5:
		return charging
	}
	return 0
}

func TestABatterysNightChargingWaitsForColdHomes(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	s := newStreet(t, 10, 52_000, 10, func(h *testHome) { h.ownUse = 5000 })
	order := s.order(10, 180, 3000)
	s.call(order)
	s.runUntil(evening + 8*60)
	var batteries, held int
	for home := range s.eachHome {
		if home.battery.nameplate != nil {
			if batteries++; home.battery.plan != nil && home.battery.plan.End() > s.now {
				held++
			}
		}
	}
	if held < batteries/3 {
		t.Errorf("%d batteries of %d still have a cap as their own charging begins", held, batteries)
	}
}

// A named discharge replaces the battery's own, so a forecast that is too low would make its home draw more than with no event.
func TestABatteryThatWouldCoverItsHomeAnywayIsNamedNoDischarge(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	s := newStreet(t, 10, 2*roomy, 2, func(h *testHome) { h.ownUse = 5000 })
	order := s.order(10, 60, 3000)
	s.call(order)
	var covering int
	for home := range s.eachHome {
		if b := home.battery; b.nameplate != nil && home.stored > 4 {
			if covering++; b.plan != nil && b.plan.Discharge.At(order.Start+10) != protocol.Free {
				t.Errorf("a battery with %.1f kWh is held to a supply of %d W", home.stored, b.plan.Discharge.At(order.Start+10))
			}
		}
	}
	if covering == 0 {
		t.Error("no battery has the charge to cover its home")
	}
}

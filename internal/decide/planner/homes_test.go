package planner

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/decide/planner/resource"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

func TestNoPlanWithholdsHeatBelowTwelveDegrees(t *testing.T) {
	setpoints, n := []float64{7, 14, setpoint}, 0
	s := newStreet(t, 2, roomy, 0, func(h *testHome) {
		h.lowered = setpoint - setpoints[n%len(setpoints)]
		h.indoor -= h.lowered
		n++
	})
	s.call(s.order(10, 180, 3000))
	s.runUntil(evening + 60)
	planned := map[float64]int{}
	for home := range s.eachHome {
		if plan, wanted := home.heater.plan, home.setpoint(s.now); plan != nil {
			planned[wanted]++
			if floor := wanted - plan.FloorBelow.C(); floor < resource.LowestFloor.C() {
				t.Errorf("a home set to %.0f °C has its floor at %.1f °C", wanted, floor)
			}
		}
	}
	if planned[7] > 0 || planned[14] == 0 || planned[setpoint] == 0 {
		t.Errorf("plans by setpoint: %v", planned)
	}
}

func TestOneHomeThatIsFarTooColdCostsOnlyItsOwnPower(t *testing.T) {
	short.Skip(t)
	offer := func(cold bool) protocol.Watts {
		s := newStreet(t, 2, roomy, 0)
		if cold {
			s.transformers[0].homes[0].indoor = 10
		}
		s.runUntil(evening + 5)
		return s.call(s.order(10, 60, 3000)).Firm
	}
	if sound, spoilt := offer(false), offer(true); spoilt < sound-4000 {
		t.Errorf("40 homes offer %d W, and %d W with one of them at 10 °C", sound, spoilt)
	}
}

func TestEveryBoostHasAHoldAfterIt(t *testing.T) {
	short.Skip(t)
	s := newStreet(t, 5, roomy, 0)
	order := s.order(90, 180, 3000)
	s.call(order)
	s.runUntil(order.Start - 30)
	var boosted int
	for home := range s.eachHome {
		plan := home.heater.plan
		if plan == nil || plan.Boost == 0 {
			continue
		}
		boosted++
		held := slices.ContainsFunc(plan.Caps[plan.Caps.Index(plan.BoostUntil):], func(step protocol.Step) bool { return step.Watts == 0 })
		if plan.Boost > 100 || plan.BoostUntil > order.Start || !held {
			t.Errorf("home %s is boosted by %.1f °C until %d under %v", home.enrolment.ID, plan.Boost.C(), plan.BoostUntil, plan.Caps)
		}
	}
	if boosted < s.homes()/2 {
		t.Errorf("%d of %d homes are boosted", boosted, s.homes())
	}
}

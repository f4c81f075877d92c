package planner

import (
	"testing"

	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

func TestOnlyDevicesThatKnowEpisodesGetASecondCutBeforeTheFirstIsOver(t *testing.T) {
	short.Skip(t)
	for name, every := range map[string]int{"all": 1, "half": 2, "none": 1000} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := 0
			s := newStreet(t, 4, roomy, 0, func(h *testHome) {
				if n++; n%every == 0 {
					h.abilities = protocol.Episodes
				}
			})
			first := s.order(10, 120, 500)
			s.call(first)
			second := s.order(490, 120, 500)
			if offer := s.call(second); offer.Firm != second.Ask {
				t.Fatalf("the second cut is promised %d W of %d W", offer.Firm, second.Ask)
			}
			s.runUntil(first.End - 30)
			for _, home := range s.transformers[0].homes {
				plan := home.heater.plan
				if plan != nil && ((plan.CutEnd == second.End) != (home.abilities != 0) || home.abilities == 0 && plan.Earlier != nil) {
					t.Fatalf("with abilities %d a device holds %+v", home.abilities, plan)
				}
				if plan != nil && plan.Start() < first.End && plan.OverrideEnd(s.now) > second.Start {
					t.Fatalf("an override would last into the second cut of %+v", plan)
				}
			}
			if every > 1 {
				s.runUntil(second.End)
			}
			s.coastUntil(second.End + night)
			for _, order := range []Order{first, second} {
				if low, _ := s.cuts(order.Start, order.End); low < 450 {
					t.Errorf("event %d delivered %.0f W a home of 500 W", order.Event, low)
				}
			}
			s.wantSafe()
		})
	}
}

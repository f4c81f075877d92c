package planner

import (
	"math"
	"slices"
	"testing"

	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

func TestTheCheckFindsBookingsThatMakeANewPeak(t *testing.T) {
	short.Skip(t)
	s := newStreet(t, 20, roomy, 0)
	order := s.order(10, 120, 900)
	s.call(order)
	for s.now < order.End-15 || s.planner.nextRound.Sub(s.now.Start()) < 5*protocol.OneMinute {
		if s.runUntil(s.now + 1); s.planner.NewPeak() != (NewPeak{}) {
			t.Fatalf("sound plans tripped it: %+v", s.planner.NewPeak())
		}
	}

	// Between two rounds, something frees every home as the cut ends.
	for _, tr := range s.transformers {
		for i := range tr.ledger.Accounts {
			account := &tr.ledger.Accounts[i]
			account.Issued++
			account.Plans = append(account.Plans, &protocol.Plan{
				Version: account.Issued, Events: []protocol.EventID{order.Event}, CutEnd: order.End, AdoptBy: s.now + 2, Restart: order.End, FloorBelow: 250,
				Caps: protocol.Schedule{}.Then(s.now, 0).Then(order.End, protocol.Free),
			})
		}
	}
	s.minute()
	s.planner.Replan(s.now.Start(), s, s.orders)
	found := s.planner.NewPeak()
	s.coastUntil(order.End + 60)
	truth := slices.Max(s.quarters(order.End, s.now)) * float64(s.homes())
	if !found.Booked || found.At < order.End || found.At > order.End+30 || math.Abs(float64(found.Load)/truth-1) > 0.1 {
		t.Errorf("it found %+v; the cut ended at %d, and the load then reached %.0f W", found, order.End, truth)
	}
}

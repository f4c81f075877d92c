package planner

import (
	"testing"

	"northmere.example/rebound/internal/verify/short"
)

func TestASectionThatGivesNothingDoesNotRecoverInTheCut(t *testing.T) {
	short.Skip(t)
	s, twin := newStreet(t, 10, roomy, 0), newStreet(t, 10, roomy, 0)
	first := s.order(10, 90, 1000)
	s.call(first)
	idle := Order{Event: first.Event + 1, Start: first.End + 30, End: first.End + 120, CeilingPct: 200}
	s.orders[0].CeilingPct, s.orders = 200, append(s.orders, idle)
	s.runUntil(idle.End)
	twin.coastUntil(idle.End)
	const chance = 100 // watts a home
	var rise float64
	usual := twin.quarters(idle.Start, idle.End)
	for i, load := range s.quarters(idle.Start, idle.End) {
		rise += (load - usual[i]) / float64(len(usual))
	}
	if rise > chance {
		t.Errorf("it drew %.0f W a home more than with no event", rise)
	}
}

// The promise here has no room left for a margin, as when homes turn out to store less than was supposed.
func TestACutThatCannotKeepItsMarginStillKeepsItsPromise(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	s := newStreet(t, 15, 2*roomy, 0, func(h *testHome) { h.capacity /= 2 })
	s.models.SetPastOverrides(0, 20_000)
	order := s.order(10, 240, 3000)
	offer := s.call(order)
	s.orders[0].Promised = offer.Expected * 105 / 100
	s.runUntil(order.End)
	promised := float64(s.orders[0].Promised) / float64(s.homes())
	if low, high := s.cuts(order.Start, order.End); low < 0.9*promised {
		t.Errorf("%.0f W a home were promised, and the quarter hours gave from %.0f to %.0f", promised, low, high)
	}
}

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

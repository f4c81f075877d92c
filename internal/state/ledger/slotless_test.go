package ledger_test

import (
	"testing"

	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// protecting is a plan with one turn and no cut.
func (s *street) protecting(turn protocol.Minute) ledger.Grant {
	g := s.plan(0, turn, 10)
	g.Plan.Events, g.Plan.CutEnd, g.Plan.Restart = nil, 0, 0
	return g
}

func TestAPlanWithNoCutIsChargedOnlyItsTurnsAndLendsNoSlot(t *testing.T) {
	s := newStreet(pump)
	s.mustBook(t, s.protecting(cutEnd))
	s.mustBook(t, s.protecting(cutEnd+40))
	s.mustBook(t, s.plan(0, cutEnd+80, 10))
	for m, want := range map[protocol.Minute]protocol.Watts{cutEnd: pump, cutEnd + 20: 0, cutEnd + 40: pump, cutEnd + 60: 0, cutEnd + 80: pump} {
		if got := s.granted(m); got != want {
			t.Errorf("%d minutes after the cut: %d W granted, want %d", m-cutEnd, got, want)
		}
	}
	borrowed := s.plan(0, cutEnd+90, 10)
	if borrowed.Plan.Restart = 0; s.book(borrowed) == nil {
		t.Error("an event's plan was booked with no restart slot")
	}
}

package planner

import (
	"testing"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/protocol"
)

// snowed is a street whose forecast expects solar power, and holds all of it back. None comes.
type snowed struct {
	*street
	solar protocol.Watts
}

func (s snowed) Outlook() *forecast.Outlook { return s.LaterOutlook(s.now.Start()) }

func (s snowed) LaterOutlook(at protocol.Instant) *forecast.Outlook {
	o := s.street.LaterOutlook(at)
	for i := range o.Transformers {
		for block := range o.Other {
			o.Transformers[i].Other[block] -= s.solar
			o.Transformers[i].Allowance[block] += s.solar
		}
	}
	return o
}

func TestSunshineThatIsHeldBackIsCountedOnce(t *testing.T) {
	var room [2]protocol.Watts
	for i, solar := range []protocol.Watts{20_000, 35_000} {
		s := newStreet(t, 1, 60_000, 0, flatLoad)
		order := s.order(20, 150, 1200)
		offer := s.planner.Offer(s.now.Start(), snowed{s, solar}, nil, order)
		if len(offer.Proposals) == 0 {
			t.Fatalf("with %d W of panels, no home gets a plan", solar)
		}
		s.book(offer.Proposals)
		room[i] = s.transformers[0].ledger.Headroom.Available(order.End)
		s.coastUntil(order.End + 5*60)
		s.wantSafe()
	}
	if room[1] < room[0]-1000 {
		t.Errorf("larger panels lower the room for turns from %d W to %d W", room[0], room[1])
	}
}

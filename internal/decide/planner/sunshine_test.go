package planner

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

// snowed is a street whose forecast expects solar power, and holds all of it back. None comes.
type snowed struct {
	*street
	solar protocol.Watts
	// more is held back as well, in the blocks between two minutes.
	more        protocol.Watts
	from, until protocol.Minute
}

func (s snowed) Outlook() *forecast.Outlook { return s.LaterOutlook(s.now.Start()) }

func (s snowed) LaterOutlook(at protocol.Instant) *forecast.Outlook {
	o := s.street.LaterOutlook(at)
	for i := range o.Transformers {
		for block := range o.Other {
			o.Transformers[i].Other[block] -= s.solar
			o.Transformers[i].Allowance[block] += s.solar
			if m := o.Start + protocol.Minute(block)*forecast.BlockMinutes; s.from <= m && m < s.until {
				o.Transformers[i].Allowance[block] += s.more
			}
		}
	}
	return o
}

func TestSunshineThatIsHeldBackIsCountedOnce(t *testing.T) {
	short.Skip(t)
	var room [2]protocol.Watts
	for i, solar := range []protocol.Watts{20_000, 35_000} {
		s := newStreet(t, 1, 60_000, 0, flatLoad)
		order := s.order(20, 150, 1200)
		offer := s.planner.Offer(s.now.Start(), snowed{street: s, solar: solar}, nil, order)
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

func TestAStreetRecoversAloneUnderItsLimitThoughMuchRoomIsHeldBack(t *testing.T) {
	short.Skip(t)
	for _, limit := range []protocol.Watts{52_000, 56_000} {
		s := newStreet(t, 1, limit, 0, flatLoad)
		order := s.order(20, 150, 1200)
		view := snowed{street: s, solar: 25_000, more: 12_000, from: order.End, until: order.End + 4*60}
		offer := s.planner.Offer(s.now.Start(), view, nil, order)
		order.Promised = offer.Firm
		s.book(offer.Proposals)
		for s.now < order.End-5 {
			s.book(s.planner.Replan(s.now.Start(), view, []Order{order}))
			s.minute()
		}
		if s.plans == 0 {
			t.Fatalf("under a limit of %d W, no home gets a plan", limit)
		}
		s.coastUntil(order.End + 5*60)
		if peak := slices.Max(s.quarters(order.End, s.now)) * float64(s.homes()); peak > float64(limit) {
			t.Errorf("the street peaks at %.0f W after the cut; its limit is %d W", peak, limit)
		}
	}
}

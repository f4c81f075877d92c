package planner

import (
	"fmt"
	"testing"

	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

// wantGiven runs to the end of an order, and checks its promise in every quarter of an hour.
func (s *street) wantGiven(order Order) {
	s.t.Helper()
	s.runUntil(order.End)
	if low, _ := s.cuts(order.Start, order.End); low*float64(s.homes()) < float64(order.Promised) || order.Promised == 0 {
		s.t.Errorf("%.0f W were given of %d W", low*float64(s.homes()), order.Promised)
	}
}

func TestAPromiseIsExpectedInEveryMinuteOfPreheating(t *testing.T) {
	short.Skip(t)
	for _, longer := range []protocol.Millis{0, 10 * protocol.OneMinute} {
		for _, notice := range []protocol.Minute{25, 30} {
			t.Run(fmt.Sprint(longer, "/", notice), func(t *testing.T) {
				t.Parallel()
				s := newStreet(t, 3, roomy, 0, func(h *testHome) { h.longerRun = longer })
				s.call(s.order(notice, 60, 1000))
				order := s.orders[0]
				for ; s.now < order.Start-2; s.runUntil(s.now + 1) {
					if expected := Expect(Problem{Now: s.now.Start(), Section: s, Asks: nil}, order, false).Gives; protocol.Watts(expected.At(order.Start)) < order.Promised {
						t.Errorf("%d minutes ahead, %d W are expected of %d W", order.Start-s.now, expected.At(order.Start), order.Promised)
					}
				}
				s.wantGiven(order)
			})
		}
	}
}

func TestAnExtensionJustBeforeACutTakesNothingFromItsStart(t *testing.T) {
	short.Skip(t)
	for ahead := protocol.Minute(3); ahead < 10; ahead++ {
		t.Run(fmt.Sprint(ahead), func(t *testing.T) {
			t.Parallel()
			s := newStreet(t, 3, roomy, 0)
			s.call(s.order(25, 60, 1000))
			order := s.orders[0]
			s.runUntil(order.Start - ahead)
			s.orders[0].End += 15
			s.wantGiven(order)
		})
	}
}

func TestACancelJustBeforeAnOverlappingCutTakesNothingFromThat(t *testing.T) {
	short.Skip(t)
	s := newStreet(t, 3, roomy, 0)
	s.call(s.order(25, 60, 500))
	s.runUntil(s.now + 2)
	s.call(s.order(38, 60, 500))
	second := s.orders[1]
	s.runUntil(second.Start - 5)
	s.orders[0].End = s.now + 3
	if expected := Expect(Problem{Now: s.now.Start(), Section: s, Asks: s.orders[:1]}, second, false).Gives; protocol.Watts(expected.At(second.Start)) < second.Promised {
		t.Errorf("%d W are expected of %d W", expected.At(second.Start), second.Promised)
	}
	s.wantGiven(second)
}

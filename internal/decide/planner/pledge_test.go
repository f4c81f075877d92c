package planner

import (
	"fmt"
	"testing"

	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

func (s *street) silence(silent bool) {
	for home := range s.eachHome {
		home.silent = silent
	}
	s.touchAll()
}

func (s *street) touchAll() {
	for position := range s.transformers {
		s.planner.Touch(position)
	}
}

// wantGivenFrom checks that an order's promise was kept in every quarter of an hour from a minute on.
func (s *street) wantGivenFrom(order Order, from protocol.Minute) {
	s.t.Helper()
	promised := float64(order.Promised) / float64(s.homes())
	if low, _ := s.cuts(from, order.End); promised < 500 || low < 0.95*promised {
		s.t.Errorf("%.0f W a home were promised, and %.0f W given", promised, low)
	}
}

func TestHomesThatReturnWithStalePlansKeepThePromise(t *testing.T) {
	short.Skip(t)
	changes := map[string]func(orders []Order) []Order{
		"extension": func(orders []Order) []Order {
			o := &orders[0]
			o.Earlier = protocol.Schedule{}.Then(o.Start, o.Promised).Then(o.End, protocol.Free)
			o.End, o.Promised = o.End+80, 0
			return orders[:1]
		},
		"cancel of another": func(orders []Order) []Order { return orders[:1] },
	}
	for name, change := range changes {
		for _, batteryEvery := range []int{0, 2} {
			t.Run(fmt.Sprint(name, "/", batteryEvery), func(t *testing.T) {
				s := newStreet(t, 4, roomy, batteryEvery)
				s.call(s.order(10, 60, 3000))
				if name != "extension" {
					s.call(s.order(180, 30, 300))
				}
				order := s.orders[0]
				s.runUntil(order.Start + 5)
				s.silence(true)
				s.runUntil(order.Start + 10)
				s.orders = change(s.orders)
				s.runUntil(order.Start + 14)
				s.silence(false)
				s.runUntil(order.End + night)
				s.wantGivenFrom(order, order.Start+15)
				s.wantSafe()
				s.wantRecovered()
			})
		}
	}
}

func TestAMildDeratingKeepsThePromise(t *testing.T) {
	short.Skip(t)
	for _, minute := range []protocol.Minute{-5, 5, 14, 20, 27} {
		for _, limit := range []protocol.Watts{50_000, 52_000, 55_000} {
			t.Run(fmt.Sprint(minute, "/", limit), func(t *testing.T) {
				s := newStreet(t, 4, 58_800, 0)
				s.call(s.order(10, 60, 1500))
				order := s.orders[0]
				s.runUntil(order.Start + minute)
				for _, tr := range s.transformers {
					tr.limit = limit
				}
				s.touchAll()
				s.runUntil(order.End + night)
				s.wantGivenFrom(order, max(order.Start, order.Start+minute+constraint.Lead))
				s.wantRecovered()
			})
		}
	}
}

// The plans that homes return with hold many of them off for longer than they could bear on top of a longer cut.
func TestAPromiseKeepsNoHeatFromAReturningHomeThatNeedsIt(t *testing.T) {
	short.Skip(t)
	s := newStreet(t, 4, roomy, 0)
	s.call(s.order(10, 180, 3000))
	order := &s.orders[0]
	s.runUntil(order.Start + 100)
	s.silence(true)
	order.End += 120
	s.runUntil(s.now + 4)
	medical := s.transformers[0].homes[0]
	medical.enrolment.Medical = true
	s.silence(false)
	s.runUntil(s.now + 1)
	s.coastUntil(s.now + constraint.Lead)
	for until := s.now + 30; s.now < until; s.minute() {
		if limit, _ := medical.heater.limits(s.now); limit == 0 {
			t.Fatalf("the medical home is held in minute %d", s.now-evening)
		}
	}
	s.coastUntil(order.End + night)
	s.wantSafe()
}

// With no event these transformers carry about 44 kW all night, so the new limits leave no room to warm homes again.
func TestADeratingCallsOffACutThatCannotBeRepaid(t *testing.T) {
	short.Skip(t)
	cases := []struct {
		length, minute protocol.Minute
		limit          protocol.Watts
		// deepest is the degrees that a home may fall. With no event it falls by half a degree.
		deepest float64
	}{
		{120, -5, 44_000, 0.6}, {120, -5, 45_000, 0.6}, {180, -5, 44_000, 0.6}, {180, -5, 45_000, 0.6},
		{60, 20, 42_000, 1.65}, {60, 20, 44_000, 1.5}, {120, 40, 45_000, 1.95},
	}
	for _, c := range cases {
		t.Run(fmt.Sprint(c.length, "/", c.minute, "/", c.limit), func(t *testing.T) {
			if fall := fallAfterDerating(t, c.length, c.minute, c.limit); fall > c.deepest {
				t.Errorf("a home fell by %.2f °C", fall)
			}
		})
	}
}

func TestComfortComesBeforeThePromiseWhereADeratingLeavesLittleRoom(t *testing.T) {
	short.Skip(t)
	for _, limit := range []protocol.Watts{46_000, 47_000, 48_000} {
		if fall := fallAfterDerating(t, 120, -5, limit); fall > 1.95 {
			t.Errorf("under a limit of %d W, a home fell by %.2f °C", limit, fall)
		}
	}
}

// fallAfterDerating derates a street with no evening peak in some minute of a cut. It returns how far any home falls below its setpoint.
func fallAfterDerating(t *testing.T, length, minute protocol.Minute, limit protocol.Watts) (fall float64) {
	s := newStreet(t, 4, 58_800, 0, func(h *testHome) { h.flat = true })
	s.call(s.order(10, length, 1500))
	order := s.orders[0]
	s.runUntil(order.Start + minute)
	for _, tr := range s.transformers {
		tr.limit = limit
	}
	s.touchAll()
	s.runUntil(order.End + 6*60)
	for home := range s.eachHome {
		fall = max(fall, setpoint-home.coldest)
	}
	return fall
}

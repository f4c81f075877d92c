package planner

import (
	"testing"

	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

func TestPeaksAskedForTogetherShareWhatThereIs(t *testing.T) {
	short.Skip(t)
	promise := func(together bool) (a, b protocol.Watts) {
		s := newStreet(t, 5, tight, 0)
		first, second := s.order(24*60, 180, 2000), s.order(28*60, 180, 2000)
		if second.Event++; together {
			first.Peers = []Order{second}
		}
		return s.call(first).Firm, s.call(second).Firm
	}
	first, second := promise(false)
	shared, other := promise(true)
	t.Logf("one by one %d and %d W; together %d and %d W", first, second, shared, other)
	if other < second*11/10 || min(shared, other) < max(shared, other)*4/5 {
		t.Error("they do not share")
	}
}

func TestAPeerThatWantsLittleCostsNothing(t *testing.T) {
	short.Skip(t)
	s := newStreet(t, 5, roomy, 0)
	first := s.order(20*60, 180, 2000)
	alone := Propose(s.problem(), first)
	first.Peers = []Order{s.order(30*60, 180, 200)}
	if beside := Propose(s.problem(), first); beside.Firm != alone.Firm || beside.Capped {
		t.Errorf("%d W alone, and %d W beside it", alone.Firm, beside.Firm)
	}
}

func TestAPeakIsPromisedOnItsOwnDaysWeatherWhateverComesBeforeIt(t *testing.T) {
	short.Skip(t)
	promise := func(thaw protocol.CentiC) protocol.Watts {
		s := newStreet(t, 5, roomy, 0)
		before, order := s.order(34*60, 240, 200), s.order(49*60, 240, 2000)
		before.Preheat, order.Preheat, order.Event = commitment.LongPreheat, commitment.LongPreheat, 2
		s.models.SetWeather(grid.Weather{Zone: "zone", Points: []grid.Temperature{
			{At: s.now, Outdoor: outdoors * 100}, {At: before.End, Outdoor: outdoors * 100}, {At: order.Start - 240, Outdoor: outdoors*100 + thaw}, {At: order.End + 600, Outdoor: outdoors*100 + thaw},
		}})
		s.call(before)
		return Propose(s.problem().Snapshot(order), order).Firm
	}
	if cold, mild := promise(0), promise(1500); mild > cold*6/10 {
		t.Errorf("%d W are promised in the cold, and %d W after a thaw of 15 °C", cold, mild)
	}
}

func TestAReplanJustBeforeACutKeepsItsBoost(t *testing.T) {
	short.Skip(t)
	s := newStreet(t, 5, roomy, 0)
	order := s.order(150, 300, 2000)
	s.call(order)
	s.runUntil(order.Start - 14)
	boosted := func(plans map[grid.Slot]*protocol.Plan) (n int) {
		for _, plan := range plans {
			if plan.Boost > 0 {
				n++
			}
		}
		return n
	}
	if before, after := boosted(s.held), boosted(Rehearse(s.problem())); before == 0 || after < before*9/10 {
		t.Errorf("%d homes are being warmed, and a fresh round would go on with %d", before, after)
	}
}

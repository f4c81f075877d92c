package planner

import (
	"reflect"
	"testing"

	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

func (s *street) problem() Problem { return Problem{Now: s.now.Start(), Section: s, Asks: s.orders} }

func TestAShapedAskIsCutToItsShape(t *testing.T) {
	short.Skip(t)
	s := newStreet(t, 10, roomy, 0)
	order := s.order(10, 120, 900)
	middle := order.Start + 60
	order.Shape = protocol.Schedule{}.Then(order.Start, order.Ask/3).Then(middle, order.Ask).Then(order.End, protocol.Free)
	if offer := s.call(order); offer.Firm != order.Ask || offer.Work.Simulations == 0 || offer.Work.Steps == 0 {
		t.Fatalf("%d of %d W are promised, after %+v", offer.Firm, order.Ask, offer.Work)
	}
	s.coastUntil(order.End)
	low, high := s.cuts(order.Start, middle)
	if later, _ := s.cuts(middle, order.End); low < 270 || high > 550 || later < 850 {
		t.Errorf("the first hour gives %.0f to %.0f W a home, and the second %.0f", low, high, later)
	}
}

func TestLimitsBoundRecovery(t *testing.T) {
	short.Skip(t)
	s := newStreet(t, 5, roomy, 0)
	order := s.order(10, 180, 0)
	whole, _ := Capacity(s.problem(), order)
	for _, limit := range []Limit{
		{Watts: protocol.Schedule{}.Then(order.End, 195_000)},
		{Watts: protocol.Schedule{}.Then(order.End, 150_000), Yields: true},
		{Watts: protocol.Schedule{}.Then(order.End, 42_000), Only: []int{0, 1, 2, 3, 4}},
	} {
		p := s.problem()
		p.Limits = []Limit{limit}
		if less, _ := Capacity(p, order); less.At(order.Start) > whole.At(order.Start)*9/10 {
			t.Errorf("%v can be promised under %v, and %v with no limit", less, limit, whole)
		}
	}
}

func TestAnAskGetsTheLesserOfItselfAndOneCapacityAfterFewSimulations(t *testing.T) {
	short.Skip(t)
	const mostSimulations = 24
	for _, limit := range []protocol.Watts{49_000, roomy} {
		s := newStreet(t, 10, limit, 4)
		capacity, _ := Capacity(s.problem(), s.order(10, 180, 0))
		most, _ := capacity.Peak()
		for ask := protocol.Watts(50); ask < 2000; ask += ask / 2 {
			order := s.order(10, 180, ask)
			offer := Propose(s.problem(), order)
			if most == 0 || offer.Capacity != protocol.Watts(most) || offer.Firm != min(order.Ask, offer.Capacity) || offer.Work.Simulations > mostSimulations {
				t.Errorf("under %d W the capacity is %d W, and an ask of %d gets %d of %d after %+v", limit, most, order.Ask, offer.Firm, offer.Capacity, offer.Work)
			}
		}
	}
}

func TestAnOfferToAnotherAskIsTheSameWithTheSizingOfTheFirstAndTakesLessWork(t *testing.T) {
	short.Skip(t)
	for _, limit := range []protocol.Watts{49_000, roomy} {
		s := newStreet(t, 10, limit, 4)
		sized := s.problem()
		sized.Sized = Propose(s.problem(), s.order(10, 180, 100)).Sizing
		for _, ask := range []protocol.Watts{150, 600, 3000} {
			afresh, again := Propose(s.problem(), s.order(10, 180, ask)), Propose(sized, s.order(10, 180, ask))
			if again.Work.Simulations >= afresh.Work.Simulations {
				t.Errorf("under %d W an ask of %d took %+v, and %+v afresh", limit, ask, again.Work, afresh.Work)
			}
			if again.Work = afresh.Work; !reflect.DeepEqual(again, afresh) {
				t.Errorf("under %d W an ask of %d gets %d W, and %d afresh, or other plans", limit, ask, again.Firm, afresh.Firm)
			}
		}
	}
}

package planner

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

// wantKept checks that the street gave what all its orders together were promised for the cut of one.
func (s *street) wantKept(order Order) {
	s.t.Helper()
	var promised float64
	for _, o := range s.orders {
		if o.cut().Has(order.Start) {
			promised += float64(o.Promised) / float64(s.homes())
		}
	}
	if low, _ := s.cuts(order.Start, order.End); low < 0.95*promised {
		s.t.Errorf("event %d: %.0f W a home were promised, and %.0f W given", order.Event, promised, low)
	}
}

func TestTomorrowIsPromisedOnceWhileTodaysEventRuns(t *testing.T) {
	short.Skip(t)
	s := newStreet(t, 10, roomy, 0)
	s.forecastDays(2)
	s.call(s.order(10, 120, 500))
	s.runUntil(evening + 40)
	var total protocol.Watts
	var last Offer
	for range 4 {
		last = s.call(s.order(23*60+30, 120, 800))
		total += last.Firm
	}
	if perHome := int(total) / s.homes(); perHome < 900 || last.Firm != 0 || last.Shares[0].Bound != BoundPromised {
		t.Errorf("%d W a home were promised in all, and the last call got %d W because of %v", perHome, last.Firm, last.Shares[0].Bound)
	}
	s.runUntil(s.orders[1].End)
	s.wantKept(s.orders[1])
	s.wantSafe()
}

func TestAPromiseThatBeginsInACallsLastMinutesIsNotMadeAgain(t *testing.T) {
	s := newStreet(t, 2, roomy, 0)
	most := s.offer(s.order(10, 30, 3000)).Firm
	// It has been extended twice, and only the first extension got anything.
	other, call := s.order(10, 50, 3000), s.order(10, 30, 3000)
	other.Earlier = protocol.Schedule{}.Then(other.Start, 0).Then(call.End-3, most/2).Then(other.End-10, protocol.Free)
	call.Event = other.Event + 1
	if firm := s.planner.Offer(s.now.Start(), s, []Order{other}, call).Firm; most == 0 || firm > most*6/10 {
		t.Errorf("of %d W, half are promised, and %d W more are offered", most, firm)
	}
}

func TestEarlierCallLeavesALaterPromiseItsHeat(t *testing.T) {
	short.Skip(t)
	// The night has no peak to recover under, so the ceiling is raised.
	all := func(s *street, notice protocol.Minute) Order {
		order := s.order(notice, 180, 3000)
		order.CeilingPct = 300
		return order
	}
	alone := newStreet(t, 10, tight, 0)
	whole := alone.call(all(alone, 9*60)).Firm

	s := newStreet(t, 10, tight, 0)
	s.call(all(s, 12*60+30))
	early := s.call(all(s, 9*60))
	if !early.Capped || early.Firm >= whole/2 || !slices.Equal(early.Beside, []protocol.EventID{1}) {
		t.Errorf("the earlier cut was promised %d W, and alone %d W; capped: %t; judged beside %v", early.Firm, whole, early.Capped, early.Beside)
	}
	s.runUntil(s.orders[0].End)
	s.wantKept(s.orders[0])
	s.wantSafe()
}

func TestCallThatLowersNothingIsNotCapped(t *testing.T) {
	short.Skip(t)
	s := newStreet(t, 10, roomy, 0)
	s.call(s.order(13*60, 120, 600))
	order := s.order(10, 120, 600)
	if offer := s.call(order); offer.Capped || offer.Firm != order.Ask {
		t.Errorf("promised %d W of %d W; capped: %t", offer.Firm, order.Ask, offer.Capped)
	}
}

func TestPlansNameTheEventsThatMatterSoonest(t *testing.T) {
	var orders []Order
	for i := range protocol.Minute(12) {
		orders = append(orders, Order{Event: protocol.EventID(i + 1), Start: evening + 60*i, End: evening + 60*i + 15})
	}
	for now, want := range map[protocol.Minute][]protocol.EventID{
		evening:         {1, 2, 3, 4, 5, 6, 7, 8},
		evening + 11*60: {8, 9, 10, 11, 12},
	} {
		if got := servedBy(orders, 0, now).events; !slices.Equal(got, want) {
			t.Errorf("%d minutes in, plans name %v, not %v", now-evening, got, want)
		}
	}
}

func TestExpectationFallsWhenHomesAreTakenOut(t *testing.T) {
	short.Skip(t)
	s := newStreet(t, 10, roomy, 0)
	offer := s.call(s.order(5*60, 120, 900))
	s.runUntil(evening + 30)
	expect := func() protocol.Watts {
		x := Expect(Problem{Now: s.now.Start(), Section: s, Asks: nil}, s.orders[0], false)
		profile, seen := x.Gives, x.Seen
		if !seen.Has(s.orders[0].End) {
			t.Fatal("nothing is expected")
		}
		return protocol.Watts(profile.At(s.orders[0].Start + 60))
	}
	if got := expect(); got < offer.Firm {
		t.Errorf("with nothing changed, %d W of %d W are expected", got, offer.Firm)
	}
	for _, tr := range s.transformers[:6] {
		for _, home := range tr.homes {
			home.enrolment.Medical = true
		}
	}
	s.runUntil(evening + 60)
	expected := float64(expect()) / float64(s.homes())
	s.runUntil(s.orders[0].End)
	if low, high := s.cuts(s.orders[0].Start, s.orders[0].End); expected > 700 || expected < 0.85*low || expected > 1.15*high {
		t.Errorf("%.0f W a home were expected, and %.0f to %.0f W given", expected, low, high)
	}
}

func TestCallBeyondWhatCanBeSimulatedIsRefusedWithThatReason(t *testing.T) {
	short.Skip(t)
	s := newStreet(t, 5, roomy, 0)
	s.call(s.order(120, 720, 100))
	s.call(s.order(49*60+30, 720, 100))
	if offer := s.call(s.order(25*60+45, 720, 100)); offer.Firm > 0 || offer.Shares[0].Bound != BoundReach {
		t.Errorf("a cut of 12 hours between two others was promised %d W, bound by %v", offer.Firm, offer.Shares[0].Bound)
	}
	s.orders = s.orders[:1]
	if offer := s.call(s.order(23*60, 720, 100)); offer.Firm == 0 {
		t.Errorf("a second cut of 12 hours was refused, bound by %v", offer.Shares[0].Bound)
	}
}

func BenchmarkOfferBeside(b *testing.B) {
	s := newStreet(b, 50, tight, 0)
	order := func(event protocol.EventID, notice protocol.Minute, ask protocol.Watts) Order {
		o := s.order(notice, 180, ask)
		o.Event, o.CeilingPct = event, 300
		return o
	}
	for _, c := range []struct {
		name   string
		notice protocol.Minute
		ask    protocol.Watts
	}{{"none that it touches", 23 * 60, 300}, {"one that it leaves whole", 13 * 60, 300}, {"one that caps it", 4 * 60, 3000}} {
		other := order(1, c.notice, c.ask)
		other.Promised = s.planner.Offer(s.now.Start(), s, nil, other).Firm
		b.Run(c.name, func(b *testing.B) {
			var offer Offer
			for b.Loop() {
				offer = s.planner.Offer(s.now.Start(), s, []Order{other}, order(2, 10, 3000))
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*s.homes()), "µs/home")
			b.ReportMetric(float64(offer.Firm)/float64(s.homes()), "W/home")
		})
	}
}

func TestTodaysCallIsDeliveredWhateverIsBookedForLater(t *testing.T) {
	short.Skip(t)
	for _, notice := range []protocol.Minute{9 * 60, 13 * 60, 23 * 60} {
		s := newStreet(t, 10, roomy, 0)
		later := s.order(notice, 120, 500)
		later.CeilingPct = 300
		s.call(later)
		s.runUntil(evening + 20)
		s.call(s.order(10, 120, 700))
		s.runUntil(later.End)
		for _, order := range s.orders {
			if s.wantKept(order); order.Promised != order.Ask {
				t.Errorf("with a cut %d hours ahead, event %d was promised %d W of %d W", notice/60, order.Event, order.Promised, order.Ask)
			}
		}
		s.wantSafe()
	}
}

func TestEventThatIsNotTouchedAddsNothingToAnOffer(t *testing.T) {
	short.Skip(t)
	s := newStreet(t, 10, roomy, 0)
	order := s.order(17*60, 120, 3000)
	order.Event = 2
	alone := s.planner.Offer(s.now.Start(), s, nil, order).Firm
	s.call(s.order(10, 120, 500))
	if beside := s.call(order).Firm; beside > alone+alone/20 {
		t.Errorf("tomorrow morning is promised %d W alone, and %d W with an event tonight", alone, beside)
	}
}

func TestAShedIsNotPromisedWhatAWiderEventHasTakenAlready(t *testing.T) {
	short.Skip(t)
	promised := func(besideEvent bool) protocol.Watts {
		s := newStreet(t, 20, roomy, 0)
		if besideEvent {
			s.call(s.order(10, 120, 3000))
		}
		s.runUntil(evening + 30)
		shed := s.order(5, 30, 0)
		shed.Shed, shed.Only = true, []int{3}
		return s.call(shed).Firm
	}
	// The event holds most of its heaters off.
	if alone, beside := promised(false), promised(true); alone == 0 || beside > alone/3 {
		t.Errorf("it was promised %d W alone, and %d W beside the event", alone, beside)
	}
}

func TestShedsPromiseOnlyWhatTheirOwnTransformerGives(t *testing.T) {
	short.Skip(t)
	s := newStreet(t, 20, roomy, 0)
	s.call(s.order(10, 120, 300))
	s.runUntil(evening + 30)
	var total protocol.Watts
	for range 3 {
		shed := s.order(5, 30, 0)
		shed.Shed, shed.Only = true, []int{3}
		total += s.call(shed).Firm
		s.runUntil(s.now + 1)
	}
	// With every heater off, a home gives 1.36 kW.
	if total == 0 || total > 20*1500 {
		t.Errorf("three sheds of 20 homes were promised %d W", total)
	}
}

func TestACutWithNoticeCountsOnlyOnTheSilenceThatUsuallyPasses(t *testing.T) {
	const heardSince = 1000
	for name, c := range map[string]struct {
		every, want int
		heard       protocol.Instant
	}{
		"a few, just now":  {25, 40, heardSince},
		"twice the usual":  {10, 50, heardSince},
		"a few, for hours": {25, 0, heardSince - 1},
		"an outage":        {2, 0, heardSince},
	} {
		back, got := returning{heardSince: heardSince}, 0
		for i := 1; i <= 1000; i++ {
			if back.expects(&Device{Silent: i%c.every == 0, Heard: c.heard}) {
				got++
			}
		}
		if got != c.want {
			t.Errorf("%s: %d silent devices are counted on, want %d", name, got, c.want)
		}
	}
}

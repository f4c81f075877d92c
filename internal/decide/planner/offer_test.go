package planner

import (
	"fmt"
	"slices"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

// flatLoad leaves a street no evening peak to recover under.
func flatLoad(h *testHome) { h.flat, h.loss = true, 0.1 }

func (s *street) offer(order Order) Offer { return s.planner.Offer(s.now.Start(), s, s.orders, order) }

// shed sheds one transformer from the next minute.
func (s *street) shed(position int, length protocol.Minute) Offer {
	order := s.order(1, length, 0)
	order.Shed, order.Only = true, []int{position}
	return s.call(order)
}

func TestNoAskGetsMuchLessThanAnotherCould(t *testing.T) {
	short.Skip(t)
	s := newStreet(t, 5, 49_000, 0, flatLoad)
	check := func(notice, length protocol.Minute) {
		asks := []protocol.Watts{100, 300, 500, 600, 700, 800, 1000, 1200, 100_000}
		var got []protocol.Watts
		for _, ask := range asks {
			got = append(got, s.offer(s.order(notice, length, ask)).Firm/100)
		}
		for i, ask := range asks {
			if got[i] < min(ask, slices.Max(got))*9/10 {
				t.Errorf("%d minutes, %d ahead, beside %d: asks of %v get %v", length, notice, len(s.orders), asks, got)
				break
			}
		}
	}
	check(150, 120)
	check(150, 180)
	check(240, 120)
	s.call(s.order(180, 60, 500))
	s.runUntil(s.now + 2)
	check(60, 120)
	check(240, 60)
}

func TestNoticeDoesNotLowerAnOffer(t *testing.T) {
	short.Skip(t)
	s := newStreet(t, 5, 49_000, 0, flatLoad)
	if short, long := s.offer(s.order(10, 120, 1500)).Firm, s.offer(s.order(150, 120, 1500)).Firm; long < short*97/100 {
		t.Errorf("%d W are offered in ten minutes, and %d W in 150", short, long)
	}
}

func TestATinyAskHoldsOnlyAFewHomes(t *testing.T) {
	short.Skip(t)
	for length, most := range map[protocol.Minute]int{30: 3, 180: 12} {
		s := newStreet(t, 2, roomy, 0)
		order := s.order(10, length, 10)
		offer := s.call(order)
		s.runUntil(order.End)
		var planned int
		for home := range s.eachHome {
			if home.heater.plan != nil {
				planned++
			}
		}
		if offer.Firm != order.Ask || planned == 0 || planned > most {
			t.Errorf("for %d minutes, %d of %d W are promised, and %d of 40 homes have a plan", length, offer.Firm, order.Ask, planned)
		}
		s.runUntil(order.End + 9*60)
		s.wantSafe()
		s.wantRecovered()
	}
}

func TestARefusalNamesTheCeilingThatCausedIt(t *testing.T) {
	short.Skip(t)
	for _, token := range []bool{false, true} {
		s := newStreet(t, 5, roomy, 0, flatLoad)
		if token {
			s.call(s.order(15, 30, 10))
			s.runUntil(s.now + 1)
		}
		order := s.order(15, 60, 500)
		order.CeilingPct = 80
		if offer := s.offer(order); offer.Firm == order.Ask || offer.Shares[0].Bound != BoundFeeder {
			t.Errorf("beside a token event %v: %d W are offered, for the reason %v", token, offer.Firm, offer.Shares[0].Bound)
		}
	}
}

func TestNoOtherOrderLiftsACeiling(t *testing.T) {
	short.Skip(t)
	for name, other := range map[string]func(*street){
		"a shed that ends with it": func(s *street) { s.shed(0, 39) },
		"a longer shed":            func(s *street) { s.shed(0, 90) },
		"a token event":            func(s *street) { s.call(s.order(10, 30, 10)) },
	} {
		s := newStreet(t, 20, roomy, 0, flatLoad)
		order := s.order(10, 30, 600)
		order.Event, order.CeilingPct = 2, 80
		alone := s.offer(order).Firm
		if other(s); s.offer(order).Firm > alone+order.Ask/20 {
			t.Errorf("under a ceiling of 80%%, %d W are offered alone, and %d W beside %s", alone, s.offer(order).Firm, name)
		}
	}
}

func TestAShedLeavesTheRestOfItsFeederToOtherCalls(t *testing.T) {
	short.Skip(t)
	s := newStreet(t, 25, roomy, 0, flatLoad)
	s.shed(0, 120)
	s.runUntil(s.now + 2)
	order := s.order(10, 30, 800)
	if firm := s.call(order).Firm; firm < order.Ask*95/100 {
		t.Errorf("%d of %d W are promised", firm, order.Ask)
	}
	s.runUntil(order.End + 9*60)
	s.wantSafe()
}

func TestAShedPutsOffNoOtherTransformersRecovery(t *testing.T) {
	short.Skip(t)
	free := func(shed bool) (sum protocol.Minute) {
		s := newStreet(t, 10, 58_000, 0, flatLoad)
		s.call(s.order(6, 30, 1000))
		if s.runUntil(evening + 41); shed {
			s.shed(0, 120)
		}
		s.runUntil(s.now + 30)
		for _, tr := range s.transformers[1:] {
			for _, home := range tr.homes {
				if plan := home.heater.plan; plan != nil {
					sum += plan.End() - s.now
				}
			}
		}
		return sum / 180
	}
	if without, with := free(false), free(true); with > without+30 {
		t.Errorf("the other homes are free in %d minutes, and in %d with the shed", without, with)
	}
}

func TestAShedIsPromisedAndExpectedWhatItsOwnHomesGive(t *testing.T) {
	short.Skip(t)
	for position := range 6 {
		s := newStreet(t, 6, roomy, 0, flatLoad)
		s.runUntil(evening + 7*protocol.Minute(position))
		promised := s.shed(position, 100).Firm
		if promised < 12_000 {
			t.Errorf("20 homes that draw 25 kW are promised %d W", promised)
		}
		s.runUntil(s.now + 5)
		for _, frozen := range []bool{false, true} {
			expected := Expect(Problem{Now: s.now.Start(), Section: s, Asks: nil}, s.orders[0], frozen).Gives
			for m := s.now + 3; m < s.orders[0].End; m++ {
				if protocol.Watts(expected.At(m)) < promised*99/100 {
					t.Fatalf("frozen %v: %d of %d W are expected in %d minutes", frozen, expected.At(m), promised, m-s.now)
				}
			}
		}
	}
}

func TestNothingIsPromisedOnTheOldPlansOfSilentHomes(t *testing.T) {
	s := newStreet(t, 2, 49_000, 0, flatLoad)
	s.call(s.order(10, 60, 3000))
	s.runUntil(evening + 30)
	for home := range s.eachHome {
		home.silent = true
	}
	extension := s.orders[0]
	extension.Earlier = protocol.Schedule{}.Then(extension.Start, extension.Promised).Then(extension.End, protocol.Free)
	extension.End += 10
	if firm := s.planner.Offer(s.now.Start(), s, nil, extension).Firm; firm > 1000 {
		t.Errorf("an extension is promised %d W", firm)
	}
}

func TestNewHomesAreNotPromisedAllThatTheDefaultModelDraws(t *testing.T) {
	for _, loss := range []float64{0.07, 0.095} {
		s := buildStreet(t, 5, roomy, 0, func(h *testHome) { h.loss = loss })
		s.now = evening - 3
		s.coastUntil(evening)
		if firm, draw := s.offer(s.order(10, 30, 3000)).Firm/100, protocol.Watts(s.normal(evening))-household(evening+7); firm == 0 || firm > draw {
			t.Errorf("homes that draw %d W are promised %d W", draw, firm)
		}
	}
}

func TestAPromiseGoesByTheWarmerOfTwoForecasts(t *testing.T) {
	short.Skip(t)
	s := newStreet(t, 5, roomy, 0)
	s.models.SetWeather(grid.Weather{Zone: "zone", Points: []grid.Temperature{{At: s.now, Outdoor: outdoors * 100}, {At: s.now + 3000, Outdoor: outdoors * 100}}})
	earlier := s.order(6*60, 30, 800)
	s.call(earlier)
	s.runUntil(s.now + 10)
	s.models.SetWeather(grid.Weather{Zone: "zone", Points: []grid.Temperature{
		{At: s.now, Outdoor: outdoors * 100}, {At: s.now + 60, Outdoor: outdoors * 100}, {At: s.now + 120, Outdoor: 1200}, {At: s.now + 3000, Outdoor: 1200},
	}})
	s.runUntil(s.now + 5)
	const drawn = 100 * 110 * (setpoint - 12) / cop
	if firm := s.planner.Offer(s.now.Start(), s, nil, s.order(4*60, 60, 1000)).Firm; firm > drawn {
		t.Errorf("%d W are offered of homes that will draw %.0f W", firm, drawn)
	}
	if expected := Expect(Problem{Now: s.now.Start(), Section: s, Asks: nil}, s.orders[0], false).Gives; expected.At(earlier.Start) > drawn {
		t.Errorf("%d W are expected of homes that will draw %.0f W", expected.At(earlier.Start), drawn)
	}
}

func TestAnOptOutTakesAHomeOnlyOutOfTheEventsThatItTouches(t *testing.T) {
	short.Skip(t)
	s := newStreet(t, 5, roomy, 0)
	tonight, later := s.order(15, 30, 900), s.order(11*60, 60, 200)
	away := grid.Span{From: later.End + 30, Until: later.Start + protocol.Horizon}
	for _, tr := range s.transformers {
		for _, home := range tr.homes[:10] {
			home.enrolment.OptOuts = append(home.enrolment.OptOuts, away)
		}
	}
	first := s.call(tonight).Firm
	s.runUntil(s.now + 1)
	later.Event = 2
	if second := s.call(later).Firm; first != tonight.Ask || second != later.Ask {
		t.Fatalf("tonight is promised %d of %d W, and tomorrow %d of %d", first, tonight.Ask, second, later.Ask)
	}
	s.runUntil(later.End)
	if low, _ := s.cuts(tonight.Start, tonight.End); low < 850 {
		t.Errorf("tonight's cut was %.0f W a home", low)
	}
	for home := range s.eachHome {
		if plan := home.heater.plan; len(home.enrolment.OptOuts) > 0 && plan != nil && (plan.End() > later.Start || slices.Contains(plan.Events, 2)) {
			t.Errorf("%s has opted out of the later event, and has the plan %v", home.enrolment.ID, plan)
		}
	}
	s.wantSafe()
}

func TestBatteriesAreNotPromisedTheBurstsThatTheirLimitsCutOff(t *testing.T) {
	short.Skip(t)
	bursty := func(h *testHome) { h.bursty = true }
	s, twin := newStreet(t, 10, 2*roomy, 1, bursty), newStreet(t, 10, 2*roomy, 1, bursty)
	order := s.order(10, 60, 1700)
	promised := float64(s.call(order).Firm) / float64(s.homes())
	s.runUntil(order.End)
	twin.coastUntil(order.End)
	for i, load := range s.quarters(order.Start, order.End) {
		if cut := twin.quarters(order.Start, order.End)[i] - load; promised < 1000 || cut < 0.9*promised {
			t.Errorf("%.0f W a home are promised, and quarter %d gives %.0f", promised, i, cut)
		}
	}
}

// An overriding home draws extra only until it has caught up, however long the cut goes on.
func TestAVeryLongCutIsOfferedWhatItDelivers(t *testing.T) {
	short.Skip(t)
	s := newStreet(t, 10, roomy, 0)
	order := s.order(10, 12*60, 200)
	promised := float64(s.call(order).Firm) / float64(s.homes())
	s.runUntil(order.End + 9*60)
	if low, _ := s.cuts(order.Start, order.End); promised < 80 || low < 0.9*promised {
		t.Errorf("%.0f W a home are promised, and %.0f W delivered", promised, low)
	}
	s.wantSafe()
}

func TestWhereAnotherEventLeavesLittleNoAskGetsMoreThanIsAvailable(t *testing.T) {
	short.Skip(t)
	for _, c := range []struct {
		limit, standing protocol.Watts
		before, length  protocol.Minute
	}{{49_000, 1000, 60, 180}, {49_000, 800, 60, 120}, {49_000, 800, 120, 120}, {73_000, 800, 120, 180}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			s := newStreet(t, 5, c.limit, 0, flatLoad)
			s.call(s.order(180, c.before, c.standing))
			s.runUntil(s.now + 2)
			offer := func(ask protocol.Watts) protocol.Watts {
				return s.offer(s.order(178+c.before, c.length, ask)).Firm / 100
			}
			available := offer(100_000)
			for ask := protocol.Watts(50); ask <= 800; ask += 50 {
				if got := offer(ask); got == 0 || got > available*11/10 || got < min(ask, available)*9/10 {
					t.Errorf("%d W a home are available, and an ask of %d gets %d", available, ask, got)
				}
			}
		})
	}
}

// A new owner, or one that has stalled, has heard only from a few devices when it makes its first round.
func TestHomesThatReturnFromSilenceAreHeldOnlyIfNeeded(t *testing.T) {
	short.Skip(t)
	for _, ask := range []protocol.Watts{10, 100} {
		planned := func(silence bool) (count int) {
			s := newStreet(t, 10, roomy, 0)
			order := s.order(15, 30, ask)
			s.call(order)
			s.runUntil(s.now + 2)
			for home := range s.eachHome {
				home.silent = silence && home.heater.plan == nil
			}
			s.runUntil(s.now + 11)
			for home := range s.eachHome {
				home.silent = false
			}
			s.minute()
			for position := range s.transformers {
				s.planner.Touch(position)
			}
			s.runUntil(order.End)
			for home := range s.eachHome {
				if home.heater.plan != nil {
					count++
				}
			}
			return count
		}
		if usual, after := planned(false), planned(true); after > usual+usual/4 {
			t.Errorf("%d W a home takes %d homes, but %d if the others were silent for a while", ask, usual, after)
		}
	}
}

package planner

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

const (
	roomy protocol.Watts = 72_000
	tight protocol.Watts = 58_000
	night                = 11 * 60
)

func TestEventDeliversAboutWhatWasAsked(t *testing.T) {
	short.Skip(t)
	s := newStreet(t, 20, roomy, 7)
	order := s.order(10, 120, 600)
	if offer := s.call(order); offer.Firm != order.Ask {
		t.Errorf("promised %d W of %d W", offer.Firm, order.Ask)
	}
	s.runUntil(order.End + night)
	if low, high := s.cuts(order.Start, order.End); low < 560 || high > 800 {
		t.Errorf("the cut ran from %.0f to %.0f W a home; 600 W was asked", low, high)
	}
	s.wantSafe()
	s.wantRecovered()
	if perHome := s.plans / s.homes(); perHome > 12 {
		t.Errorf("each home was sent %d plans", perHome)
	}
}

func TestTooLargeAnAskIsScaledDownToWhatIsDelivered(t *testing.T) {
	short.Skip(t)
	for _, transformers := range []int{5, 20, constraint.SmallFeeder / 20} {
		t.Run(fmt.Sprint(20*transformers, " homes"), func(t *testing.T) { testScaledDown(t, transformers) })
	}
}

func testScaledDown(t *testing.T, transformers int) {
	s, twin := newStreet(t, transformers, roomy, 7), newStreet(t, transformers, roomy, 7)
	order := s.order(10, 180, 3000)
	offer := s.call(order)
	promised := float64(offer.Firm) / float64(s.homes())
	s.runUntil(order.End + night)
	if low, _ := s.cuts(order.Start, order.End); promised < 700 || low < 0.95*promised {
		t.Errorf("promised %.0f W a home, and delivered %.0f W", promised, low)
	}
	for _, share := range offer.Shares {
		if share.Bound == Unbound {
			t.Errorf("transformer %d was scaled down with no reason", share.Transformer)
		}
	}
	twin.coastUntil(s.now)
	if rebound, peak := slices.Max(s.quarters(order.End, s.now)), slices.Max(twin.quarters(evening, s.now)); rebound > 1.03*peak {
		t.Errorf("recovery drew %.0f W a home; the no-event peak is %.0f W", rebound, peak)
	}
	s.wantSafe()
	s.wantRecovered()
}

func TestFirstPlansKeepThePromiseIfTheyAreTheLast(t *testing.T) {
	short.Skip(t)
	for _, limit := range []protocol.Watts{roomy, tight} {
		t.Run(fmt.Sprint(limit), func(t *testing.T) { testFirstPlansAlone(t, newStreet(t, 10, limit, 7)) })
	}
}

func testFirstPlansAlone(t *testing.T, s *street) {
	order := s.order(10, 120, 900)
	offer := s.call(order)
	s.coastUntil(order.End + night)
	if low, _ := s.cuts(order.Start, order.End); low < 0.9*float64(offer.Firm)/float64(s.homes()) {
		t.Errorf("delivered %.0f W a home of %d W", low, int(offer.Firm)/s.homes())
	}
	s.wantSafe()
	s.wantRecovered()
}

func TestRestartsAndEndsAreStaggered(t *testing.T) {
	short.Skip(t)
	s := newStreet(t, 5, roomy, 0)
	for _, p := range s.call(s.order(10, 120, 1500)).Proposals {
		restarts, ends := map[protocol.Minute]int{}, map[protocol.Minute]int{}
		for _, g := range p.Booking.Grants {
			plan := g.Plan
			restarts[plan.Restart]++
			ends[plan.End()]++
			if plan.Restart != ledger.FirstTurn(plan, plan.CutEnd) {
				t.Errorf("slot %d is not the first turn of %v", plan.Restart, plan.Caps)
			}
			if f := plan.Fallback; f.On == 0 || f.On*3 > f.Period*2 || f.Until < 240 || plan.FloorBelow != 250 {
				t.Errorf("plan has fallback %+v and floor %d", f, plan.FloorBelow)
			}
		}
		if len(restarts) < 10 || len(ends) < 15 {
			t.Errorf("20 homes restart in %d minutes and end in %d", len(restarts), len(ends))
		}
	}
}

func TestOfferChangesNothing(t *testing.T) {
	short.Skip(t)
	s := newStreet(t, 3, roomy, 7)
	order := s.order(10, 120, 900)
	first := s.planner.Offer(s.now.Start(), s, nil, order)
	if second := s.planner.Offer(s.now.Start(), s, nil, order); len(first.Proposals) != 3 || !reflect.DeepEqual(first, second) {
		t.Error("two previews of one order differ, or hold no plans")
	}
}

func TestExcludedHomesGetNoPlan(t *testing.T) {
	short.Skip(t)
	s := newStreet(t, 2, roomy, 1)
	order := s.order(10, 120, 3000)
	homes := s.transformers[0].homes
	homes[0].enrolment.Medical = true
	homes[1].enrolment.OptOuts = grid.Spans{{From: order.End - 1, Until: order.End + 600}}
	homes[2].enrolment.OptOuts = grid.Spans{{From: order.Start - 600, Until: order.Start - 1}}
	s.call(order)
	s.runUntil(order.End + 60)
	for i, want := range []bool{false, false, true} {
		if heater, battery := homes[i].heater.plan != nil, homes[i].battery.plan != nil; heater != want || battery != want {
			t.Errorf("home %d: heater has a plan: %t; battery: %t; want %t", i, heater, battery, want)
		}
	}
}

func TestTransformerWithNoRoomToRepayIsLeftAlone(t *testing.T) {
	short.Skip(t)
	s := newStreet(t, 6, roomy, 0)
	s.transformers[0].limit = 36_000
	order := s.order(10, 120, 500)
	offer := s.call(order)
	if share := offer.Shares[0]; share.Firm != 0 || share.Bound != BoundHeadroom || offer.Proposals[0].Transformer == 0 {
		t.Errorf("the full transformer's share is %+v", share)
	}
	if offer.Firm != order.Ask {
		t.Errorf("the others made up %d W of %d W", offer.Firm, order.Ask)
	}
}

func TestReturningDeviceJoinsWithinAMinute(t *testing.T) {
	short.Skip(t)
	s := newStreet(t, 5, roomy, 0)
	home := s.transformers[1].homes[3]
	home.silent = true
	s.call(s.order(10, 120, 1500))
	s.runUntil(evening + 35)
	if home.heater.plan != nil {
		t.Fatal("a silent device has a plan")
	}
	home.silent = false
	s.planner.Touch(1)
	if s.runUntil(s.now + 1); home.heater.plan == nil {
		t.Error("it has no plan a minute after its return")
	}
}

func TestReturningDeviceDoesNotWaitForItsNeighboursWaves(t *testing.T) {
	short.Skip(t)
	s := newStreet(t, 5, tight, 0)
	home := s.transformers[1].homes[3]
	home.silent = true
	s.call(s.order(10, 120, 1500))
	s.runUntil(evening + 100)
	s.orders[0].End += 60
	s.runUntil(s.now + 1)
	if len(s.planner.notes[1].left) == 0 {
		t.Fatal("the extension needs no second wave, so this tests nothing")
	}
	home.silent = false
	s.planner.Touch(1)
	if s.runUntil(s.now + 1); home.heater.plan == nil {
		t.Error("it has no plan a minute after its return")
	}
}

func TestExtensionMovesEverySlotInWaves(t *testing.T) {
	short.Skip(t)
	for limit := tight - 2000; limit <= tight+4000; limit += 2000 {
		t.Run(fmt.Sprint(limit), func(t *testing.T) { testExtension(t, newStreet(t, 10, limit, 0)) })
	}
}

func testExtension(t *testing.T, s *street) {
	s.call(s.order(10, 120, 500))
	s.runUntil(evening + 100)
	order := &s.orders[0]
	order.End += 60
	s.runUntil(evening + 128)
	for home := range s.eachHome {
		if plan := home.heater.plan; plan.CutEnd != order.End || plan.Restart < order.End {
			t.Errorf("home %s: cut ends at %d and slot is %d; the event ends at %d", home.enrolment.ID, plan.CutEnd, plan.Restart, order.End)
		}
	}
	s.runUntil(order.End + night)
	if low, _ := s.cuts(order.End-60, order.End); low < 450 {
		t.Errorf("the extension delivered %.0f W a home of 500 W", low)
	}
	s.wantSafe()
	s.wantRecovered()
}

func TestCancellationStartsRecoveryAtOnce(t *testing.T) {
	short.Skip(t)
	s := newStreet(t, 10, roomy, 0)
	s.call(s.order(10, 180, 900))
	s.runUntil(evening + 130)
	s.orders[0].End = s.now
	s.runUntil(evening + 165)
	if _, high := s.cuts(evening+150, s.now); high > 100 {
		t.Errorf("20 minutes after the cancellation, the cut is still %.0f W a home", high)
	}
	s.runUntil(s.now + night)
	s.wantSafe()
	s.wantRecovered()
}

func TestCancellationBeforeTheStartReleasesEveryDevice(t *testing.T) {
	short.Skip(t)
	s := newStreet(t, 5, tight, 5)
	s.call(s.order(30, 120, 900))
	s.runUntil(evening + 15)
	s.orders[0].End = s.now
	s.runUntil(evening + 25)
	for home := range s.eachHome {
		for _, plan := range []*protocol.Plan{home.heater.plan, home.battery.plan} {
			if plan != nil && plan.End() > s.now {
				t.Errorf("home %s still holds %v", home.enrolment.ID, plan.Caps)
			}
		}
	}
}

func TestOverlappingAsksAddUpAndNothingIsPromisedTwice(t *testing.T) {
	short.Skip(t)
	s := newStreet(t, 20, roomy, 0)
	first := s.call(s.order(10, 120, 400))
	s.runUntil(evening + 30)
	order := s.order(10, 60, 3000)
	second := s.call(order)
	s.runUntil(order.End)
	promised := float64(first.Firm+second.Firm) / float64(s.homes())
	if low, _ := s.cuts(order.Start, order.End); promised < 900 || low < 0.95*promised {
		t.Errorf("together they were promised %.0f W a home, and got %.0f W", promised, low)
	}
}

func TestShedHoldsOneTransformerOnly(t *testing.T) {
	short.Skip(t)
	s := newStreet(t, 3, roomy, 0)
	order := s.order(0, 45, 0)
	order.Only, order.Shed = []int{1}, true
	s.call(order)
	s.runUntil(evening + 40)
	for position, tr := range s.transformers {
		for _, home := range tr.homes {
			if limit, _ := home.heater.limits(s.now); position == 1 && limit != 0 || position != 1 && home.heater.plan != nil {
				t.Errorf("home %s has a cap of %d W", home.enrolment.ID, limit)
			}
		}
	}
}

func TestDeratingWithdrawsTurns(t *testing.T) {
	short.Skip(t)
	s := newStreet(t, 5, roomy, 0)
	order := s.order(10, 120, 900)
	s.call(order)
	s.runUntil(order.End + 15)
	derated := s.transformers[2]
	derated.limit = 48_000
	s.planner.Touch(2)
	s.runUntil(s.now + 1 + constraint.Lead)
	derated.peak = 0
	s.runUntil(s.now + 4*60)
	s.wantSafe()
}

func TestBurdenedHomesGiveLess(t *testing.T) {
	short.Skip(t)
	coldest := func(burden protocol.Minute) (sum float64) {
		s := newStreet(t, 5, roomy, 0)
		for _, tr := range s.transformers {
			for _, home := range tr.homes[:10] {
				home.burden = burden
			}
		}
		s.call(s.order(10, 180, 600))
		s.runUntil(evening + 190)
		for _, tr := range s.transformers {
			for _, home := range tr.homes[:10] {
				sum += home.indoor / 50
			}
		}
		return sum
	}
	if fresh, burdened := coldest(0), coldest(360); burdened < fresh+0.15 {
		t.Errorf("homes that gave yesterday end at %.2f °C, against %.2f °C if they had not", burdened, fresh)
	}
}

func BenchmarkOffer(b *testing.B) {
	s := newStreet(b, 130, 63_700, 7)
	order := s.order(10, 180, 1500)
	b.ReportAllocs()
	for b.Loop() {
		s.planner.Offer(s.now.Start(), s, nil, order)
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*s.homes()), "µs/home")
}

func TestNoticeIsUsedToPreheat(t *testing.T) {
	short.Skip(t)
	firm := func(notice protocol.Minute) float64 {
		s := newStreet(t, 10, roomy, 0)
		s.runUntil(evening + 23*60 - notice)
		order := s.order(notice, 300, 3000)
		s.call(order)
		s.runUntil(order.End + night)
		s.wantSafe()
		s.wantRecovered()
		low, _ := s.cuts(order.Start, order.End)
		return low
	}
	if short, long := firm(10), firm(180); long < short+50 {
		t.Errorf("three hours' notice gave %.0f W a home, and ten minutes' gave %.0f W", long, short)
	}
}

func TestTomorrowCanBeOfferedDuringTodaysEvent(t *testing.T) {
	short.Skip(t)
	s := newStreet(t, 5, roomy, 0)
	s.call(s.order(10, 120, 500))
	s.runUntil(evening + 70)
	order := s.order(23*60, 120, 500)
	if offer := s.call(order); offer.Firm != order.Ask {
		t.Errorf("promised %d W of %d W", offer.Firm, order.Ask)
	}
	s.runUntil(order.End + night)
	if low, _ := s.cuts(order.Start, order.End); low < 450 {
		t.Errorf("delivered %.0f W a home of 500 W", low)
	}
	s.wantSafe()
	s.wantRecovered()
}

func TestSmallAskLeavesMostHomesAlone(t *testing.T) {
	short.Skip(t)
	s := newStreet(t, 40, roomy, 0)
	order := s.order(10, 60, 100)
	if offer := s.call(order); offer.Firm != order.Ask || s.plans > s.homes()/2 {
		t.Errorf("promised %d W of %d W, with plans for %d of %d homes", offer.Firm, order.Ask, s.plans, s.homes())
	}
	s.runUntil(order.End + 6*60)
	for home := range s.eachHome {
		if plan := home.heater.plan; plan != nil && plan.End() > s.now {
			t.Errorf("home %s is still under a plan six hours later", home.enrolment.ID)
		}
	}
}

func TestHomeThatBecomesMedicalIsBroughtOut(t *testing.T) {
	short.Skip(t)
	s := newStreet(t, 5, roomy, 0)
	s.call(s.order(10, 180, 3000))
	s.runUntil(evening + 100)
	home := s.transformers[0].homes[0]
	home.enrolment.Medical = true
	s.planner.Touch(0)
	s.runUntil(s.now + 1 + constraint.Lead)
	if limit, _ := home.heater.limits(s.now); limit == 0 {
		t.Error("it is still held")
	}
}

func TestShortCutIsNotTakenWhereRoomToRepayItComesTooLate(t *testing.T) {
	short.Skip(t)
	s := newStreet(t, 10, tight-10_000, 4)
	if offer := s.call(s.order(10, 20, 3000)); offer.Firm != 0 || offer.Shares[0].Bound != BoundHeadroom {
		t.Errorf("%d W are offered, and the limit is %v", offer.Firm, offer.Shares[0].Bound)
	}
}

func TestShortCutEarnsOnlyAShortHold(t *testing.T) {
	short.Skip(t)
	for limit := tight - 5000; limit <= tight; limit += 5000 {
		s := newStreet(t, 10, limit, 4)
		order := s.order(10, 20, 3000)
		if offer := s.call(order); offer.Firm == 0 {
			t.Errorf("nothing is offered under a limit of %d W", limit)
		}
		s.runUntil(order.End + 6*60)
		var held int
		for home := range s.eachHome {
			for _, plan := range []*protocol.Plan{home.heater.plan, home.battery.plan} {
				if plan != nil && plan.End() > s.now {
					held++
				}
			}
		}
		if held > 0 {
			t.Errorf("under a limit of %d W, %d devices are held six hours after a cut of 20 minutes", limit, held)
		}
	}
}

func TestNoticeGivesAFourHourCutItsDepthWhereNobodyOverrides(t *testing.T) {
	short.Skip(t)
	s := newStreet(t, 10, roomy, 0)
	s.models.SetPastOverrides(0, 20_000)
	s.runUntil(evening + 20*60)
	order := s.order(180, 240, 3000)
	s.call(order)
	s.runUntil(order.End + night)
	s.wantSafe()
	s.wantRecovered()
	if low, _ := s.cuts(order.Start, order.End); low < 1200 {
		t.Errorf("it gives %.0f W a home", low)
	}
}

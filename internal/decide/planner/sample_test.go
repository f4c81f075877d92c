package planner

import (
	"fmt"
	"slices"
	"testing"

	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

func TestASectionOfALargeEventOffersAsMuchAfterSearchingOnASample(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, limit := range []protocol.Watts{49_000, roomy} {
		s := newStreet(t, 60, limit, 4)
		offer := func(ask protocol.Watts, pool int) Offer {
			order := s.order(10, 180, 0)
			order.Ask, order.Pool = ask, pool
			return Propose(s.problem(), order)
		}
		// The two pools give the same margins.
		exact, whole := offer(everything, 4*s.homes()-1), offer(everything, 4*s.homes())
		if ratio := float64(whole.Firm) / float64(exact.Firm); exact.Firm == 0 || ratio < 0.98 || ratio > 1.02 || 4*whole.Work.Steps > 3*exact.Work.Steps {
			t.Errorf("under %d W a sample gives %d W after %+v, and every home %d W after %+v", limit, whole.Firm, whole.Work, exact.Firm, exact.Work)
		}
		order := s.order(10, 180, 0)
		order.Pool = 4 * s.homes()
		if rough := Roughly(s.problem(), order); rough.Capacity < whole.Firm/100*92 || rough.Capacity > whole.Firm/100*108 || 2*rough.Work.Steps > whole.Work.Steps {
			t.Errorf("under %d W it has roughly %d W of %d, after %+v", limit, rough.Capacity, whole.Firm, rough.Work)
		}
		for pct := protocol.Watts(20); pct < 130; pct += 8 {
			ask := whole.Firm / 100 * pct
			if got := offer(ask, 4*s.homes()); got.Firm != min(ask, whole.Firm) || pct < 70 && got.Work.Steps > whole.Work.Steps*5/4 {
				t.Errorf("under %d W an ask of %d gets %d of %d after %+v, and all there is takes %+v", limit, ask, got.Firm, whole.Firm, got.Work, whole.Work)
			}
		}
		s.book(whole.Proposals)
	}
}

func TestASectionIsSampledBesideAHoldoutOfTransformers(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	s := newStreet(t, 64, 49_000, 4)
	var search, sampling Work
	for length := protocol.Minute(90); length <= 240; length += 30 {
		offer := func(pool int, work *Work) protocol.Watts {
			order := s.order(10, length, 0)
			order.Ask, order.Pool, order.Holdout = everything, pool, Holdout{Transformers: []int{0, 31}}
			got := Propose(s.problem(), order)
			work.Add(got.Work)
			return got.Firm
		}
		exact, sampled := offer(4*s.homes()-1, &search), offer(4*s.homes(), &sampling)
		if ratio := float64(sampled) / float64(exact); exact == 0 || ratio < 0.98 || ratio > 1.02 {
			t.Errorf("for %d minutes a sample gives %d W, and every home %d W", length, sampled, exact)
		}
	}
	if 4*sampling.Steps > 3*search.Steps {
		t.Errorf("samples take %+v, and every home %+v", sampling, search)
	}
}

func TestALargeEventIsSizedOnceForItsOfferAndTheRoundsAfterIt(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	// A kept depth has its sample's error, of up to 6% for one cut of one section. A large event has the mean of many.
	var kept, searched [3]float32
	t.Run("cuts", func(t *testing.T) {
		for i, length := range [...]protocol.Minute{180, 110, 235} {
			t.Run(fmt.Sprint(length), func(t *testing.T) {
				t.Parallel()
				kept[i], searched[i] = testSizedOnce(t, length)
			})
		}
	})
	if ratio := (kept[0] + kept[1] + kept[2]) / (searched[0] + searched[1] + searched[2]); ratio < 0.97 || ratio > 1.03 {
		t.Errorf("second rounds keep depths of %.0f kW, and find %.0f", kept, searched)
	}
}

// testSizedOnce returns the depth of a second round that keeps its offer's sizing, and of one that searches.
func testSizedOnce(t *testing.T, length protocol.Minute) (kept, searched float32) {
	s := newStreet(t, 64, 49_000, 4)
	order := s.order(15, length, 0)
	order.Ask, order.Pool = everything, 4*s.homes()
	offer := Propose(s.problem(), order)
	s.book(offer.Proposals)
	order.Promised = offer.Firm
	s.coastUntil(s.now + 1)

	second := func(sized *Sizing) (float32, Work) {
		p, crew := s.problem().with([]Order{order}), new(Crew)
		crew.Due(p)
		p.Now, p.Sized = p.Now.Add(settling), sized
		work := Solve(p, crew).Work
		return crew.guide.Level, work
	}
	searched, search := second(nil)
	kept, keeping := second(offer.Deepest())
	if kept < 0.94*searched || kept > 1.06*searched || 6*keeping.Steps > 5*search.Steps {
		t.Errorf("the second round keeps a depth of %.0f kW after %+v, and finds %.0f after %+v", kept, keeping, searched, search)
	}

	sampled := Expect(s.problem(), order, false)
	order.Pool--
	exact := Expect(s.problem(), order, false)
	if !slices.Equal(sampled.Gives, exact.Gives) || 3*sampled.Work.Steps > 2*exact.Work.Steps {
		t.Errorf("with a sample it expects %+v, and without %+v", sampled, exact)
	}
	return kept, searched
}

func TestARaiseOfALargeEventIsSimulatedOnlyAsFarAsChillsShow(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	s := newStreet(t, 60, 49_000, 4)
	for _, notice := range []protocol.Minute{10, 180} {
		var briefly, fully Work
		order, p := s.order(notice, 180, 0), s.problem()
		order.Ask, order.Pool, order.proposed, p.work = everything, 4*s.homes(), true, &briefly
		most, _ := Reach(p, order)
		p.work = &fully
		whole := around(p, order).weigh(order, pitch{aim: everything})
		if most == 0 || most != whole.Capacity || 5*briefly.Steps > 4*fully.Steps {
			t.Errorf("with %d minutes' notice it reaches %d W after %+v, and through the night %d W after %+v", notice, most, briefly, whole.Capacity, fully)
		}
	}
}

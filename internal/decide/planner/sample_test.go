package planner

import (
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
		for pct := protocol.Watts(20); pct < 130; pct += 8 {
			ask := whole.Firm / 100 * pct
			if got := offer(ask, 4*s.homes()); got.Firm != min(ask, whole.Firm) || pct < 70 && got.Work.Steps > whole.Work.Steps*5/4 {
				t.Errorf("under %d W an ask of %d gets %d of %d after %+v, and all there is takes %+v", limit, ask, got.Firm, whole.Firm, got.Work, whole.Work)
			}
		}
		s.book(whole.Proposals)
	}
}

package owner_test

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/knownbug"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

// The figures may rise for good, as these new homes' models are learned.
func TestWhatIsAvailableJustAfterAnotherEventDoesNotJumpAndComeBack(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newSilentRig(t, 5, 20, func(fleet *grid.Fleet) {
		for i := range fleet.Transformers {
			fleet.Transformers[i].Feeder = "elm"
		}
	})
	r.run(2)
	first := r.admit(1, 180, 60, 500, func(o *shard.Order) { o.CeilingPct = 0 })
	r.run(8)
	available := map[protocol.Minute][]float64{}
	for range 12 {
		for _, length := range []protocol.Minute{60, 120} {
			next := shard.Order{Revision: 1, Start: first.End + 2, End: first.End + 2 + length, AskPerHome: 20_000}
			available[length] = append(available[length], r.ask(owner.Request{Preview: &next}).Offer.Firm.KW())
		}
		r.run(1)
	}
	for length, kW := range available {
		t.Logf("for %d minutes, %.0f kW are available", length, kW)
		for i := 2; i < len(kW); i++ {
			if now := kW[i-1]; now == 0 || now > 1.25*max(kW[i-2], kW[i])+2 || 1.25*now+2 < min(kW[i-2], kW[i]) {
				t.Errorf("that jumps in minute %d", i-1)
			}
		}
	}
}

func TestTheFirstOfferJustAfterAnotherEventIsStillChance(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	var kW []float64
	for wait := range 10 {
		r := newSilentRig(t, 5, 20, func(fleet *grid.Fleet) {
			for i := range fleet.Transformers {
				fleet.Transformers[i].Feeder = "elm"
			}
		})
		r.run(2)
		first := r.admit(1, 180, 60, 500, func(o *shard.Order) { o.CeilingPct = 0 })
		r.run(8 + wait)
		next := shard.Order{Revision: 1, Start: first.End + 2, End: first.End + 62, AskPerHome: 20_000}
		kW = append(kW, r.ask(owner.Request{Preview: &next}).Offer.Firm.KW())
	}
	knownbug.Expect(t, "first_offer_after_an_event_is_chance", slices.Max(kW) >= 1.25*slices.Min(kW), "%.0f kW", kW)
}

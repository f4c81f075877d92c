package owner_test

import (
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/shard"
)

func TestASectionWithNothingForAShapesFirstStepDoesNotPutOffItsStart(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	order := r.order(1)
	order.Shape = commitment.Flat(order.Cut(), shard.WholeStep)
	last := commitment.Flat(commitment.Span{From: order.End - 10, Until: order.End}, 5000)
	r.change(&shard.Verdict{Order: order})
	r.state.Event(1).Commitments = []shard.Commitment{{Revision: 1, Cut: order.Cut(), Promised: last}}
	if offer := r.ask(owner.Request{Reserve: &order}).Offer; offer.Firm != 5000 || offer.From > order.Start {
		t.Errorf("%d W are offered, from %d minutes into the cut", offer.Firm, offer.From-order.Start)
	}
}

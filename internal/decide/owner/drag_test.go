package owner_test

import (
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
)

func TestAnExtensionsPreviewAllowsForARecoveryInItsScope(t *testing.T) {
	t.Parallel()
	r := newSilentRig(t, 4, 20, func(fleet *grid.Fleet) {
		for i, feeder := range []string{"elm", "elm", "elm", "oak"} {
			fleet.Transformers[i].Feeder = feeder
		}
	})
	r.run(60)
	r.allowOneEvent()
	r.admit(1, 5, 120, 1500, naming("t0", "t1", "t2"))
	order := r.admit(2, 65, 60, 500)
	r.run(4)

	added := commitment.Span{From: order.End, Until: order.End + 60}
	order.Revision, order.End = 2, added.Until
	shown := r.ask(owner.Request{Preview: &order}).Offer
	r.change(&shard.Verdict{Stage: shard.Admitted, Order: order})
	got := r.ask(owner.Request{Revised: &owner.Revised{Event: 2, Revision: 2, Added: added}}).Offer
	drag, _ := r.view(owner.Query{Balance: 2}).Balance.Drag.Within(added).Peak()
	if drag < 2000 {
		t.Fatalf("the recovery takes only %d W", drag)
	}
	if gap := shown.Firm + shown.Moving - got.Firm - got.Moving; max(gap, -gap) > drag/10 {
		t.Errorf("%d W were shown, and it gets %d W", shown.Firm+shown.Moving, got.Firm+got.Moving)
	}
}

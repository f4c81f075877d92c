package owner_test

import (
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
)

// inEvent counts, by transformer, the homes whose plans serve an event.
func (r *rig) inEvent() map[string]int {
	counts := map[string]int{}
	r.each(func(h *home) {
		if plan := h.heater.Plan(); plan != nil && len(plan.Events) > 0 {
			counts[r.state.FindHome(h.id).Transformer]++
		}
	})
	return counts
}

func TestAnEventOnNamedTransformersHoldsAndCountsOnlyTheirHomes(t *testing.T) {
	t.Parallel()
	r := newRig(t, 6, 20)
	order := r.order(1)
	order.Transformers, order.AskPerHome = []string{"t1", "t2"}, 600
	promised := r.reserve(order).Firm
	r.change(&shard.Verdict{Stage: shard.Admitted, Order: order})
	r.run(65)
	if held := r.inEvent(); len(held) != 2 || held["t1"] == 0 || held["t2"] == 0 || promised < 40*300 {
		t.Errorf("%d W were promised, and homes are held on %v", promised, held)
	}
	report := r.view(owner.Query{Reduction: &owner.ReductionQuery{Event: 1}}).Reduction
	if report.Homes != 40 {
		t.Errorf("the report is over %d homes", report.Homes)
	}
	for _, row := range r.view(owner.Query{Settlement: 1}).Settlement {
		if row.Transformer != "t1" && row.Transformer != "t2" {
			t.Errorf("%+v is settled", row)
		}
	}
}

func TestASmallAskTakesHomesFromTheMostLoadedTransformerFirst(t *testing.T) {
	t.Parallel()
	for _, tight := range []int{0, 4, 10} {
		r := newSilentRig(t, 12, 20, func(fleet *grid.Fleet) { fleet.Transformers[tight].Limit = 66_000 })
		r.run(2)
		order := r.order(1)
		order.Feeders, order.AskPerHome = []string{"elm"}, 50
		r.reserve(order)
		r.change(&shard.Verdict{Stage: shard.Admitted, Order: order})
		r.run(5)
		held, all := r.inEvent(), 0
		for _, homes := range held {
			all += homes
		}
		if there := held[r.state.Transformers[tight].ID]; all == 0 || there < min(all, 15) {
			t.Errorf("with t%d near its limit, homes are held on %v", tight, held)
		}
	}
}

func TestASmallAskLeavesMostProtectedHomesToTheirTurns(t *testing.T) {
	t.Parallel()
	r := newTightStreet(t)
	r.setLimit(62_000)
	r.protect(r.standingOrder())
	r.metered(120, streetOther)
	order := r.order(1)
	order.AskPerHome = 100
	r.reserve(order)
	r.change(&shard.Verdict{Stage: shard.Admitted, Order: order})
	r.metered(30, streetOther)
	if held := r.inEvent()["t0"]; held == 0 || held > 10 || len(r.planEnds()) < len(r.homes) {
		t.Errorf("%d homes are in the event, and %d have a plan", held, len(r.planEnds()))
	}
}

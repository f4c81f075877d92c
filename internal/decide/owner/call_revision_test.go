package owner_test

import (
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func TestAPreviewOfAChangeSaysWhatItThenDoes(t *testing.T) {
	t.Parallel()
	for name, by := range map[string]protocol.Minute{"cancel": -40, "shorten": -20, "extend": 30} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 4, 20)
			order := r.call(1)
			r.run(30)
			r.held().heater.Override(r.timer(), 0)
			r.run(1)
			before := map[string]int{}
			r.each(func(h *home) { before[h.id] = len(r.entries(1, h.id, schema.EntryPlan)) })

			order.Revision, order.End = 2, max(order.End+by, r.minute(0))
			shown := r.ask(owner.Request{Preview: &order}).Offer
			r.change(&shard.Verdict{Stage: shard.Admitted, Order: order})
			answer := r.ask(owner.Request{Revised: &owner.Revised{Event: 1, Revision: 2}}).Offer
			r.run(5)
			replanned, last := 0, protocol.Minute(0)
			r.each(func(h *home) {
				if plan := h.heater.Plan(); plan != nil && h.heater.Mode() != protocol.ModeOverride {
					last = max(last, plan.End())
				}
				if len(r.entries(1, h.id, schema.EntryPlan)) > before[h.id] {
					replanned++
				}
			})
			t.Logf("shown: %d homes and %d minutes; answered: %d and %d; five minutes on: %d and %d",
				shown.PlannedHomes, shown.RecoveredBy-order.End, answer.PlannedHomes, answer.RecoveredBy-order.End, replanned, last-order.End)
			if shown.PlannedHomes != answer.PlannedHomes || 10*max(shown.PlannedHomes-replanned, replanned-shown.PlannedHomes) > replanned {
				t.Error("the homes differ")
			}
			if max(shown.RecoveredBy-last, last-shown.RecoveredBy) > 60 {
				t.Error("the last plan's end is out by over an hour")
			}
		})
	}
}

func TestAnEventCountsOnlyTheHomesThatItHolds(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 20)
	first := r.call(1)
	r.run(30)
	second := r.order(2)
	second.Start, second.End, second.AskPerHome = first.End+150, first.End+210, 300
	r.decide(second)
	expect := func(when string, id protocol.EventID, holds bool) {
		t.Helper()
		status := r.view(owner.Query{EventStatus: id}).EventStatus
		if (status.Homes.Held > 0) != holds || status.RecoveredBy.After(status.AsOf) != holds || r.follower.Holds(r.follower.Event(id), r.minute(0)) != holds {
			t.Errorf("%s, event %d holds %d homes, until %v", when, id, status.Homes.Held, status.RecoveredBy)
		}
	}
	r.run(45)
	expect("in its recovery", 1, true)
	if homes := r.view(owner.Query{EventStatus: 2}).EventStatus.Homes; homes.Armed == 0 || homes.Held+homes.AtFloor > 0 {
		t.Errorf("before its cut, the later event has %+v", homes)
	}
	r.run(int(second.Start-r.minute(0)) + 10)
	expect("in the later cut", 1, false)
	expect("in its cut", 2, true)
	r.run(55)
	expect("after the later cut", 1, false)
}

func TestAPreviewDuringACutPredictsItsLoad(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 20)
	first := r.order(1)
	first.AskPerHome, first.End = 10_000, first.Start+180
	r.decide(first)
	r.run(30)
	measured := r.view(owner.Query{Reduction: &owner.ReductionQuery{Event: 1}}).Reduction.MeanKW
	for _, ceiling := range []int32{300, 1} { // the second leaves nothing to offer
		second := r.order(2)
		second.End, second.CeilingPct = second.Start+600, ceiling
		reply := r.ask(owner.Request{Preview: &second})
		if now := reply.Load[1]; now.BaselineKW-now.PredictedKW < measured/2 || ceiling == 1 && reply.Offer.Firm > 0 {
			t.Errorf("with %.1f kW being cut and %.1f kW more on offer, it predicts %+v", measured, reply.Offer.Firm.KW(), now)
		}
	}
}

func TestAPreviewOfAChangeInAFreezeSaysWhenItsLastPlanEnds(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, limit := range []protocol.Watts{100_000, 75_000} {
		for _, into := range []int{-5, 4, 30} {
			for _, by := range []protocol.Minute{30, 60, 120} {
				r := newRig(t, 4, 20)
				for _, stored := range r.state.Transformers {
					row := stored.Transformer
					row.Limit = limit
					r.change(&shard.Enrol{Fleet: grid.Fleet{Transformers: []grid.Transformer{row}}})
				}
				order := r.order(1)
				order.End, order.AskPerHome = order.Start+120, 700
				r.decide(order)
				r.run(10 + into)
				r.change(&shard.Freeze{Frozen: true})
				if by == 120 && into == 30 { // these keep the plans that they have
					for _, h := range r.homes[:20] {
						h.mute, h.deaf = true, true
					}
					r.run(3)
				}

				order.Revision, order.End = 2, max(order.End-by, order.Start, r.minute(0))
				shown := r.ask(owner.Request{Preview: &order}).Offer.RecoveredBy
				r.checkReplicas()
				r.change(&shard.Verdict{Stage: shard.Admitted, Order: order})
				r.run(10)
				var got protocol.Minute
				if at := r.view(owner.Query{EventStatus: 1}).EventStatus.RecoveredBy; !at.IsZero() {
					got = protocol.InstantOf(at).Minute()
				}
				if max(shown-got, got-shown) > 15 {
					t.Errorf("under %d W, %d minutes in and by %d: it was to end %d minutes after the cut, and ends after %d", limit, into, by, shown-order.End, got-order.End)
				}
			}
		}
	}
}

func TestAPreviewInAFreezeFindsTheTransformersThatItsEventHolds(t *testing.T) {
	t.Parallel()
	r := newRig(t, 40, 10)
	evening := r.order(1)
	evening.Start, evening.End, evening.AskPerHome = r.minute(400), r.minute(460), 700
	r.decide(evening)
	r.run(3)
	for i, stored := range r.state.Transformers[38:] {
		shed := r.order(protocol.EventID(2 + i))
		shed.Shed, shed.Start, shed.End = stored.ID, r.minute(3), r.minute(63)
		r.decide(shed)
		r.run(3)
	}
	r.change(&shard.Freeze{Frozen: true})
	for id := protocol.EventID(2); id <= 3; id++ {
		order := r.state.Event(id).Order
		order.Revision, order.End = order.Revision+1, order.End-20
		if shown := r.ask(owner.Request{Preview: &order}).Offer.RecoveredBy; shown < order.End {
			t.Errorf("event %d is to let go of its last home in minute %d, and its cut ends in %d", id, shown, order.End)
		}
	}
}

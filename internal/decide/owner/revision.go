package owner

import (
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// previewRevision works out what catchUp would do if an admitted event were changed to order.
func (s *section) previewRevision(errand *Errand, order *shard.Order, total *Reply) (work, then func()) {
	o, members := s.owner, slices.Clone(s.members)
	now, orders := o.now, s.admitted(order.Event)
	revised, _ := s.order(order)
	added := o.state.Unanswered(order, s.index)
	problem, extends := s.problem(errand, s.admitted(order.Event)), !added.Empty()
	if order.Start < order.End {
		orders = append(orders, revised)
	}
	if !extends {
		orders = s.replanOrders(orders)
		problem.Section = mandated{onErrand{s, errand}, orders, order}
	}
	problem = problem.Snapshot(revised)
	var offer planner.Offer
	var plans map[grid.Slot]*protocol.Plan
	work = func() {
		if extends {
			offer = planner.Propose(problem, revised)
			last := &orders[len(orders)-1]
			if last.Promised = offer.Firm; offer.Capped {
				last.Ask = offer.Firm
			}
		}
		problem.Asks = orders
		plans = planner.Rehearse(problem)
	}
	return work, func() {
		total.Offer.Add(commitment.Offer{Moving: commitment.Watts(offer.Firm), From: now.Minute() + shard.Notice})
		if offer.Firm == 0 && o.state.Level.Has(wire.Format6) { // as Owner.revised will
			drag, _ := offer.Drag.Within(added).Peak()
			total.Offer.Moving -= drag
		}
		o.addReplanned(total.Offer, order, members, plans)
	}
}

// addReplanned adds what a change to an event does to some transformers, if it gives their devices these plans.
func (o *Owner) addReplanned(offer *commitment.Offer, order *shard.Order, transformers []int32, plans map[grid.Slot]*protocol.Plan) {
	if e := o.state.Event(order.Event); e != nil {
		for _, t := range transformers {
			last, reached := o.recoveredBy(order, t, plans)
			offer.Add(commitment.Offer{PlannedHomes: o.concerned(e, t), RecoveredBy: last, ReachedBy: reached})
		}
	}
}

// concerned counts those of a transformer's homes that a change to an event gives new plans.
func (o *Owner) concerned(e *shard.Event, transformer int32) int {
	now := o.now.Minute()
	return o.countHomes(transformer, func(slot grid.Slot) bool {
		return e.Planned.Has(slot) && o.state.Devices[slot].OverriddenUntil <= now && !o.state.Excluded(slot, nil, max(now, e.Start), max(now, e.Start)+1)
	})
}

// recoveredBy returns when an order's last hold on a transformer ends, if some devices' newest plans were replaced.
// reached leaves out silent devices, whose plans end sooner if they return.
func (o *Owner) recoveredBy(order *shard.Order, transformer int32, replaced map[grid.Slot]*protocol.Plan) (last, reached protocol.Minute) {
	accounts, now := o.state.Transformers[transformer].Ledger.Accounts, o.now.Minute()
	for i := range accounts {
		var until protocol.Minute
		if a, plan := &accounts[i], replaced[accounts[i].Slot]; plan != nil {
			until = o.state.HeldUntil(order, a.Slot, plan, plan.Events, now)
		} else if !a.Departed && (order.Start < order.End || o.silent(a.Slot) || o.state.EasingOut(a.Slot, now) != nil) { // the rest have not been held, and are let go
			until = o.state.IssuedUntil(order, a.Slot, a.Newest(), now)
		}
		if last = max(last, until); until > reached && !o.silent(accounts[i].Slot) {
			reached = until
		}
	}
	return last, reached
}

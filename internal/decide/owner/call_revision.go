package owner

import (
	"slices"

	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// revised waits until each section has answered an event's latest revision. Only an extension waits for a call that is being
// decided, and none waits for a freeze or a doubted clock, which may last. What is promised after those reaches the event through its Balance.
func (o *Owner) revised(r *Revised) func() (bool, *Reply) {
	offer := new(commitment.Offer)
	var rehearsal *job
	rehearse := func() (bool, *Reply) {
		worked, reply := rehearsal.step()
		if reply == nil {
			return worked, nil
		}
		offer.RecoveredBy = max(offer.RecoveredBy, reply.Offer.RecoveredBy)
		return worked, &Reply{Offer: offer}
	}
	return func() (bool, *Reply) {
		if rehearsal != nil {
			return rehearse()
		}
		e := o.state.Event(r.Event)
		if e == nil || !slices.Contains(o.active, e) {
			return false, &Reply{Offer: new(commitment.Offer)}
		}
		sections, extends := o.covered(&e.Order), !r.Added.Empty() && !o.timeInDoubt() && !o.state.Frozen
		if slices.ContainsFunc(sections, func(s *section) bool { return s.answering || s.owes(e) && (extends || !s.barred()) }) {
			return false, nil
		}
		// Plans that wait for a later wave say nothing of when their homes will be free.
		var unfinished []*section
		for _, s := range sections {
			promised, from := e.Promised(s.index).Least(commitment.Span{From: r.Added.From, Until: min(r.Added.Until, e.End)})
			if c := e.Commitment(s.index); c != nil && promised == 0 {
				drag, _ := c.Drag.Within(r.Added).Peak()
				offer.Moving -= drag
			}
			booked, _ := s.divide(e, promised)
			offer.Add(commitment.Offer{Firm: booked, Moving: promised - booked, From: from})
			outlived := r.Added.Empty() && !o.timeInDoubt() && s.outlived(e)
			if outlived {
				unfinished = append(unfinished, s)
			}
			for _, t := range s.members {
				if offer.PlannedHomes += o.concerned(e, t); !outlived {
					last, _ := o.recoveredBy(&e.Order, t, nil)
					offer.RecoveredBy = max(offer.RecoveredBy, last)
				}
			}
		}
		rehearsal = o.preview(&Request{Preview: new(e.Order)}, unfinished, Wave) // the change is made, and this only tells of it
		return rehearse()
	}
}

// outlived reports whether a device in touch still has a plan for minutes that an event has given up.
func (s *section) outlived(e *shard.Event) bool {
	o, now := s.owner, s.owner.now.Minute()
	return slices.ContainsFunc(s.members, func(t int32) bool {
		return o.countHomes(t, func(slot grid.Slot) bool {
			plan := o.state.Account(slot).Newest()
			return !o.silent(slot) && o.state.IssuedUntil(&e.Order, slot, plan, now) > now && o.outdated(slot, plan)
		}) > 0
	})
}

// previewRevision works out what catchUp would do if an admitted event were changed to order.
func (s *section) previewRevision(errand *Errand, r *Request, total *Reply) (work, then func()) {
	o, order, members := s.owner, r.Preview, slices.Clone(s.members)
	now, orders := o.now, s.admitted(order.Event)
	revised, _ := s.order(order)
	if order.Start < order.End {
		orders = append(orders, revised)
	}
	var plans map[grid.Slot]*protocol.Plan
	rehearsed := func() {
		total.Offer.Add(commitment.Offer{From: now.Minute() + shard.Notice})
		o.addReplanned(total.Offer, order, members, plans)
	}
	if o.state.Unanswered(order, s.index).Empty() {
		replan := s.replanProblem(errand, orders, o.state.Supposing(order))
		problem := s.problem(errand, replan.Asks)
		problem.Recovery, problem.Section = replan.Recovery, replan.Section
		problem = problem.Snapshot(revised)
		return func() { plans = planner.Rehearse(problem) }, rehearsed
	}
	x := s.extend(errand, order, r.Quoted)
	return func() { plans = planner.Rehearse(x.propose(orders)) }, func() {
		s.stand(&x.enquiry, x.offer.Sizing)
		shown := x.show()
		promised, _ := shown.Promised.Least(x.added)
		if total.Shown, total.Offer.Moving = []shard.Shown{shown}, promised; promised == 0 { // as Owner.revised will
			drag, _ := shown.Drag.Peak()
			total.Offer.Moving -= drag
		}
		rehearsed()
	}
}

// addReplanned adds what a change to an event does to some transformers, if it gives their devices these plans.
func (o *Owner) addReplanned(offer *commitment.Offer, order *shard.Order, transformers []int32, plans map[grid.Slot]*protocol.Plan) {
	if e := o.state.Event(order.Event); e != nil {
		for _, t := range transformers {
			last, reached := o.recoveredBy(order, t, plans)
			offer.Add(commitment.Offer{PlannedHomes: o.concerned(e, t), RecoveredBy: last, ReachedBy: reached})
			accounts := o.state.Transformers[t].Ledger.Accounts
			for i := range accounts {
				offer.IfMissedBy = max(offer.IfMissedBy, o.state.MayHoldUntil(e, accounts[i].Slot, o.now.Minute()))
			}
		}
	}
}

// concerned counts those of a transformer's homes that a change to an event gives new plans.
func (o *Owner) concerned(e *shard.Event, transformer int32) int {
	now := o.now.Minute()
	return o.countHomes(transformer, func(slot grid.Slot) bool {
		return e.OnRoll(slot) && o.state.Devices[slot].OverriddenUntil <= now && !o.state.Excluded(slot, nil, max(now, e.Start), max(now, e.Start)+1)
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
		} else if !a.Departed && (order.Start < order.End || o.silent(a.Slot) || o.leavingFrom(a.Slot) != nil) { // the rest have not been held, and are let go
			until = o.state.IssuedUntil(order, a.Slot, a.Newest(), now)
		}
		if last = max(last, until); until > reached && !o.silent(accounts[i].Slot) {
			reached = until
		}
	}
	return last, reached
}

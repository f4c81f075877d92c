package owner

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// This file puts cancels, freezes, restores and reservations in the planner's terms. None of them stops it: it runs while any plan is live.

// live reports whether the section may have anything to plan.
func (s *section) live() bool {
	return len(s.owner.active) > 0 || s.plansEnd > s.owner.now.Minute() || s.protective()
}

// followFreeze notes that a freeze has begun or ended. Operators freeze because they distrust data, so the forecasts from before it are kept.
func (s *section) followFreeze() {
	o := s.owner
	if s.wasFrozen == o.state.Frozen {
		return
	}
	for _, t := range s.members {
		if o.transformers[t].trusted = (ledger.Headroom{}); o.state.Frozen {
			o.transformers[t].trusted = o.state.Transformers[t].Ledger.Headroom
		}
	}
	if s.wasFrozen = o.state.Frozen; !s.wasFrozen {
		s.planner.Retry()
	}
}

// replanProblem poses the section for the planner to carry out some admitted orders, and to see its homes through any other recovery. The supposed event may be nil.
func (s *section) replanProblem(errand *Errand, orders []planner.Order, supposed *shard.Event) planner.Problem {
	orders, recovery := s.standingOrders(orders)
	problem := s.problem(errand, orders)
	if !s.owner.state.Frozen {
		problem.Feedback = s.feedback
	}
	problem.Recovery, problem.Section = recovery, replanned{onErrand{s, errand}, planner.InReach(s.owner.now.Minute(), orders), recovery, supposed}
	return problem
}

// standingOrders returns what can still be carried out of some orders, and the recovery of the homes that none of them has a claim on.
func (s *section) standingOrders(orders []planner.Order) ([]planner.Order, planner.Recovery) {
	o, now := s.owner, s.owner.now.Minute()
	cancelled := slices.ContainsFunc(o.active, func(e *shard.Event) bool { return e.Cut().Empty() && o.state.Covers(&e.Order, s.index) })
	over := func(order planner.Order) bool { return order.End <= now }
	easing := cancelled && (o.state.Frozen || slices.ContainsFunc(orders, over)) && slices.ContainsFunc(s.members, o.easesOut) // which reads every plan
	claims := func(order planner.Order) bool {
		if easing && over(order) { // its recovery leaves no time for theirs
			return false
		}
		if cancelled { // homes that are held this early may be so for that one
			order.Preheat = 0
		}
		return !order.Shed && order.Held().Has(now+shard.Notice)
	}
	if !o.state.Frozen && slices.ContainsFunc(orders, claims) {
		return orders, planner.Recovery{}
	}
	var cutEnd, madeUntil protocol.Minute
	for position, t := range s.members {
		shed := slices.ContainsFunc(orders, func(order planner.Order) bool { return order.Shed && slices.Contains(order.Only, position) })
		accounts := o.state.Transformers[t].Ledger.Accounts
		for i := range accounts {
			if plan := accounts[i].Newest(); !accounts[i].Departed && plan != nil && !planner.Protective(plan) && plan.End() > now {
				if cutEnd = max(cutEnd, plan.CutEnd); !shed && plan.Start() <= now+shard.Notice && (!awaits(plan, orders, now) || !o.protects(t)) {
					madeUntil = max(madeUntil, min(now, cmp.Or(plan.CutEnd, now)))
				}
			}
		}
	}
	if o.state.Frozen { // only the cuts that plans already have will be made
		for i := range orders {
			orders[i].End = min(orders[i].End, cutEnd)
		}
		orders = slices.DeleteFunc(orders, func(order planner.Order) bool { return order.End <= order.Start })
	}
	if madeUntil == 0 || slices.ContainsFunc(orders, claims) {
		return orders, planner.Recovery{}
	}
	ceilingPct := int32(100) // a lower one would make a second cut of a cancelled one
	for _, e := range o.active {
		if e.Cut().Empty() && o.state.Covers(&e.Order, s.index) {
			ceilingPct = max(ceilingPct, e.CeilingPct)
		}
	}
	return orders, planner.Recovery{From: madeUntil, CeilingPct: ceilingPct}
}

// awaits reports whether all of a plan's events stand, and have yet to begin. Under protection, what holds its device now is then turns.
func awaits(plan *protocol.Plan, orders []planner.Order, now protocol.Minute) bool {
	_, start := planner.Claim(orders, plan)
	return start > now
}

// replanned is a section whose devices' plans are held against their permits. An offer needs none of that, since it takes the devices that cancels concern as fixed.
type replanned struct {
	onErrand
	// orders leaves out those that are too far ahead to be planned. They keep no transformer from its recovery.
	orders   []planner.Order
	recovery planner.Recovery
	// supposed, if not nil, has a cancel or a shortening to take as made.
	supposed *shard.Event
}

// Outlook implements planner.Section. Protection has no use for the section's whole load, which takes half of the time.
func (s replanned) Outlook() (outlook *forecast.Outlook) {
	if len(s.orders) == 0 && s.recovery.From == 0 {
		outlook = s.owner.models.Survey(s.stored().Feeder, s.owner.now)
	} else {
		outlook = s.onErrand.Outlook()
	}
	if s.protective() {
		s.addColder(outlook)
	}
	return outlook
}

// Read implements planner.Section.
func (s replanned) Read(position int, into *planner.Transformer) {
	s.read(s.supposed, position, into)
	state, now := s.owner.state, s.owner.now.Minute()
	t := state.Transformers[s.members[position]]
	ordered := slices.ContainsFunc(s.orders, func(o planner.Order) bool {
		return (o.Only == nil || slices.Contains(o.Only, position)) && (o.End > now || !s.owner.easesOut(s.members[position]))
	})
	unsure := state.Barred(t, now)
	into.Closed = s.barred()
	if into.Recovering = !ordered || into.Closed || unsure; into.Recovering {
		into.Ledger = new(ledger.Ledger)
		state.Withdrawable(into.Ledger, t, new(ledger.Booking), now)
		into.Ledger = state.Wary(into.Ledger, now)
	}
	into.LastCutEnd = s.lastCutEnd(t)
	into.Trusted = s.owner.transformers[s.members[position]].trusted
	standsIn := s.standsIn()
	for i := range into.Homes {
		for j := range into.Homes[i].Devices {
			d := &into.Homes[i].Devices[j]
			d.RecoverOnly = into.Recovering
			account := &t.Ledger.Accounts[d.Account]
			s.owner.readPlan(d, account, ordered)
			d.Unlearned = standsIn && d.Replaced != nil
			d.Fits = d.Unlearned && !unsure && !s.protective() && s.owner.stillFits(account, d.Replaced)
		}
	}
}

// readPlan tells the planner how a device's plan stands to its permit. Ordered says that some order covers its transformer.
func (o *Owner) readPlan(d *planner.Device, account *ledger.Account, ordered bool) {
	plan, now := account.Newest(), o.now.Minute()
	d.Fixed, d.Unsure = o.fixed(account.Slot), d.RecoverOnly && o.state.UnsureUntil(account) > now
	if plan == nil || plan.End() <= now || d.Fixed {
		return
	}
	d.Replaced, d.Outdated = plan, d.Permit.Outdates(account, plan, now)
	if d.RecoverOnly && d.Permit.GivenUp == nil {
		// A plan whose event is another feeder's, or was lost to a restore, runs its course while it can.
		d.Fixed = (d.Permit.Lost(plan) || !ordered && len(d.Permit.CutsOf(plan)) > 0) && o.stillFits(account, plan)
	}
}

// stillFits reports whether a plan suits its heater and its transformer as it did when it was made.
func (o *Owner) stillFits(account *ledger.Account, plan *protocol.Plan) bool {
	index := o.state.Devices[account.Slot].Transformer
	t := o.state.Transformers[index]
	return t.Limit >= t.BookedLimit && len(o.marksOf(index)) == 0 && !ledger.HasShortTurn(plan.Caps, o.now.Minute(), account.Running)
}

// fixed reports whether a planner must take a device's plan as given: it is not known, or the device is on its way out.
func (o *Owner) fixed(slot grid.Slot) bool {
	return o.state.Devices[slot].UnsureUntil > o.now.Minute() || o.leaving(slot) || o.state.OverriddenBeside(slot, o.now.Minute())
}

// leaving reports whether a device has been removed, or has a plan from which its home is excluded.
func (o *Owner) leaving(slot grid.Slot) bool {
	plan, now := o.state.Account(slot).Newest(), o.now.Minute()
	return o.state.Devices[slot].Standing != shard.Enrolled || plan != nil && plan.End() > now && o.state.Excluded(slot, plan.Events, max(now, plan.Start()), plan.End())
}

package shard

import (
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/permit"
)

// Verdict is an event as the control group has it. A shard may get one twice, late, or not at all
// if a later one follows, so it takes from each only what is news.
//
//wire:kind 40
type Verdict struct {
	Order Order `wire:"1"`
	Stage Stage `wire:"2"`
}

func (v *Verdict) apply(a *applier) error {
	if v.Order.Event < a.FirstEvent {
		return nil
	}
	switch e := a.event(&v.Order); {
	case e.Stage == Reserving && v.Stage == Admitted:
		a.admit(e, &v.Order)
	case e.Stage == Reserving && (v.Stage == Refused || v.Order.AskPerHome > e.AskPerHome):
		// A refusal is remembered, so that a late reservation is void. A higher ask is reserved afresh.
		a.endReservation(e, (*ledger.Account).Abort)
		e.Order, e.Stage, e.Commitments = v.Order, v.Stage, nil
		e.dropDraws()
	case e.Stage != Admitted || v.Stage != Admitted:
	case v.Order.Revision > e.Revision:
		// No plan changes yet. The owner books new ones, as the ledgers allow.
		formerEnd, had, dated := e.End, e.Revision, e.Undated && !v.Order.Undated
		if e.Order, a.live = v.Order, nil; e.End < formerEnd {
			a.giveUp(e, formerEnd)
			e.trimCommitments()
		} else if dated && e.End <= a.now+1 {
			a.reviewGivenUp(e)
		} else {
			a.review(e)
		}
		a.retarget(e, had)
		a.rebase(&e.Order)
	case v.Order.Revision == e.Revision && (v.Order.Raises > e.Raises || e.Undated && !v.Order.Undated):
		e.Order = v.Order
	}
	return nil
}

// review names the devices of an event that has grown, since it may now overlap their opt-outs.
func (a *applier) review(e *Event) {
	for slot := range grid.Slot(len(a.Devices)) {
		if d := &a.Devices[slot]; e.Planned.Has(slot) && d.Standing != Gone && len(a.Homes[d.home].OptOuts) > 0 {
			a.result.Devices = append(a.result.Devices, slot)
		}
	}
}

// admit lets an event's reserved plans be served, unless it has been shortened since they were
// made. A shard that reserved nothing in time is left out of the answer, but still plans what it can.
func (a *applier) admit(e *Event, order *Order) {
	shortened := order.End < e.End
	e.Order, e.Stage, a.live = *order, Admitted, nil
	if a.expect(len(a.Devices)); len(e.Commitments) == 0 {
		a.enlistHolders(e)
	}
	if a.Level.Has(wire.Format7) {
		a.inheritRoll(e)
	}
	a.endReservation(e, func(account *ledger.Account) {
		if shortened {
			account.Abort()
		} else {
			a.issueReserved(account)
		}
	})
	a.rebase(&e.Order)
}

// enlistHolders counts in an event the devices that brought its plans from another shard before this one heard of it.
func (a *applier) enlistHolders(e *Event) {
	for slot := range grid.Slot(len(a.Devices)) {
		account := a.Account(slot)
		for i := 0; account != nil && i < len(account.Plans); i++ {
			plan := account.Plan(account.Plans[i].Version)
			if plan == nil || !slices.Contains(plan.Events, e.Event) || !a.knowsEventOf(plan, e.Event) {
				continue
			}
			if e.Planned.add(slot); plan.Version <= account.Held {
				e.Armed.add(slot)
			}
			e.PlansEnd = max(e.PlansEnd, plan.End())
		}
	}
}

// endReservation calls settle for each account in the ledgers that an event had reserved.
func (a *applier) endReservation(e *Event, settle func(*ledger.Account)) {
	for i := range e.Commitments {
		e.Commitments[i].Limits = nil
	}
	for _, t := range a.Transformers {
		if t.ReservedFor == e.Event {
			t.ReservedFor = 0
			a.prefetchLedger(&t.Ledger)
			for i := range t.Ledger.Accounts {
				settle(&t.Ledger.Accounts[i])
			}
			t.ReservedRolls = nil
		}
	}
}

// rebase voids the bookings in flight that were planned without an order.
func (a *applier) rebase(order *Order) {
	for i, section := range a.Sections {
		if a.Covers(order, int32(i)) {
			section.Basis++
		}
	}
}

// issueReserved lets a reserved plan be served, unless a restriction has overtaken it.
func (a *applier) issueReserved(account *ledger.Account) {
	if !account.Reserved {
		return
	}
	if a.restricts(account, account.Plans[len(account.Plans)-1]) {
		account.Abort()
		return
	}
	plan := account.Issue()
	a.rebook(account, plan, permit.Cut, false)
	a.enlist(a.Transformers[a.Devices[account.Slot].Transformer].ReservedRolls, account.Slot, plan)
	a.issue(account.Slot, plan)
}

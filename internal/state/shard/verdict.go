package shard

import (
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// Release admits an event, and lets its reserved plans be served. A shard that
// reserved nothing in time promises nothing, but still plans what it can.
//
//wire:kind 11
type Release struct {
	Order Order `wire:"1"`
}

func (r *Release) apply(a *applier) error {
	e := a.event(&r.Order)
	if e.Stage == Reserving {
		e.Order = r.Order
		a.expect(len(a.Devices))
		a.decide(e, Released, func(account *ledger.Account) {
			if plan := account.Release(); plan != nil {
				a.release(account.Slot, plan)
			}
		})
	}
	return nil
}

// Abort refuses an event, and frees its reserved plans. It is remembered, so a late reservation is void.
//
//wire:kind 12
type Abort struct {
	Event protocol.EventID `wire:"1"`
}

func (r *Abort) apply(a *applier) error {
	if e := a.event(&Order{Event: r.Event}); e.Stage == Reserving {
		a.decide(e, Aborted, (*ledger.Account).Abort)
		e.Shares = nil
	}
	return nil
}

// Unreserve frees an undecided event's reserved plans, so that it can be reserved
// again with a higher ask. It is void unless the ask is higher, so a repeat is harmless.
//
//wire:kind 19
type Unreserve struct {
	Event      protocol.EventID `wire:"1"`
	AskPerHome protocol.Watts   `wire:"2"`
}

func (u *Unreserve) apply(a *applier) error {
	if e := a.Event(u.Event); e != nil && e.Stage == Reserving && u.AskPerHome > e.AskPerHome {
		a.decide(e, Reserving, (*ledger.Account).Abort)
		e.Shares, e.AskPerHome = nil, u.AskPerHome
	}
	return nil
}

// decide ends an event's reservation, and calls settle for each account in the ledgers that it held.
func (a *applier) decide(e *Event, stage Stage, settle func(*ledger.Account)) {
	e.Stage = stage
	for i := range e.Shares {
		e.Shares[i].Limits = nil
	}
	for _, t := range a.Transformers {
		if t.ReservedFor == e.Event {
			t.ReservedFor = 0
			for i := range t.Ledger.Accounts {
				settle(&t.Ledger.Accounts[i])
			}
		}
	}
	if stage == Released {
		a.rebase(&e.Order)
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

// Revise extends, shortens or cancels a released event. It changes no plan by
// itself: the owner books new ones, as the ledgers allow.
//
//wire:kind 13
type Revise struct {
	Order Order `wire:"1"`
}

func (r *Revise) apply(a *applier) error {
	if e := a.Event(r.Order.Event); e != nil && e.Stage == Released && r.Order.Revision > e.Revision {
		e.Order = r.Order
		a.rebase(&e.Order)
	}
	return nil
}

// Verdict is an event's order and stage as the control group has them. It may skip revisions, and one that is out of date is void.
//
//wire:kind 40
type Verdict struct {
	Order Order `wire:"1"`
	Stage Stage `wire:"2"`
}

func (v *Verdict) apply(a *applier) error {
	switch v.Stage {
	case Reserving:
		return (&Unreserve{Event: v.Order.Event, AskPerHome: v.Order.AskPerHome}).apply(a)
	case Aborted:
		return (&Abort{Event: v.Order.Event}).apply(a)
	}
	if err := (&Release{Order: v.Order}).apply(a); err != nil {
		return err
	}
	return (&Revise{Order: v.Order}).apply(a)
}

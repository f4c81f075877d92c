package shard

import (
	"errors"
	"fmt"
	"slices"

	"northmere.example/rebound/internal/cluster/migrate/old/codec"
	"northmere.example/rebound/internal/cluster/migrate/old/grid"
	"northmere.example/rebound/internal/cluster/migrate/old/ledger"
	"northmere.example/rebound/internal/cluster/migrate/old/record"
	"northmere.example/rebound/protocol"
)

// ReasonRefused is the reason for a transformer whose booking was refused on apply.
const ReasonRefused = "booking_refused"

// Book enters new plans in a section's ledgers. Only an owner makes one. Each
// transformer's part is accepted or refused by itself.
type Book struct {
	Section int32
	// Basis is the section's when the plans were made.
	Basis uint64
	// Events lists those that the booking is for.
	Events []protocol.EventID
	// Promise, if not nil, sets the section's share of an event.
	Promise *Promise
	Parts   []Part
}

// Promise is an order, and what a section will give to it.
type Promise struct {
	Order Order
	Share Share
	// Reserve says that the event is undecided, so the booking's plans are held back.
	Reserve bool
}

// answers reports whether p was made for an event as it stands. The event is nil if the shard has not heard of it.
func (p *Promise) answers(e *Event) bool {
	if p.Reserve {
		return e == nil || e.Stage == Reserving && e.AskPerHome == p.Order.AskPerHome
	}
	return e != nil && e.Stage == Released
}

func (b *Book) reserves() bool { return b.Promise != nil && b.Promise.Reserve }

// Part is one transformer's booking.
type Part struct {
	Transformer int32
	// Asked and Firm are its part in the offer, if any, which falls by Firm if the booking is refused.
	Asked, Firm protocol.Watts
	Booking     ledger.Booking
}

func (b *Book) apply(a *applier) error {
	if err := b.check(a); err != nil {
		return err
	}
	var share *Share
	if b.Promise != nil {
		e := a.event(&b.Promise.Order)
		if e.Share(b.Section) == nil {
			e.Shares = append(e.Shares, Share{Section: b.Section})
		}
		share = e.Share(b.Section)
		*share = b.Promise.Share
		share.Section = b.Section
	}
	a.mention(b.Events, nil)
	for i := range b.Parts {
		part := &b.Parts[i]
		if err := b.enter(a, part); err != nil {
			a.result.Refused = append(a.result.Refused, Refusal{part.Transformer, err})
			if b.reserves() {
				share.withdraw(part)
			}
		}
	}
	return nil
}

func (b *Book) check(a *applier) error {
	if b.Section < 0 || int(b.Section) >= len(a.Sections) {
		return fmt.Errorf("section %d is unknown", b.Section)
	}
	if a.Frozen || b.Basis != a.Sections[b.Section].Basis || a.ReservedFor(b.Section) != 0 {
		return ErrStale
	}
	if b.Promise != nil && !b.Promise.answers(a.Event(b.Promise.Order.Event)) {
		return ErrStale
	}
	previous := int32(-1)
	for i := range b.Parts {
		t := b.Parts[i].Transformer
		if t <= previous || int(t) >= len(a.Transformers) || a.Transformers[t].Section != b.Section {
			return fmt.Errorf("transformer %d is out of order, or not in section %d", t, b.Section)
		}
		previous = t
	}
	return nil
}

func (b *Book) enter(a *applier, part *Part) error {
	t, booking := a.Transformers[part.Transformer], &part.Booking
	if err := a.mayBook(t, booking); err != nil {
		return err
	}
	committed, err := a.bookkeeper.Book(&t.Ledger, booking, a.now, b.reserves())
	if err != nil {
		return err
	}
	block := a.block(part.Transformer)
	block.Headroom = &record.Headroom{Events: b.Events, Committed: committed, Forecast: booking.Headroom}
	if b.reserves() {
		t.ReservedFor = b.Promise.Order.Event
		return nil
	}
	block.Entries = slices.Grow(block.Entries, len(booking.Grants))
	for _, g := range booking.Grants {
		a.release(t.Ledger.Accounts[g.Account].Slot, g.Plan)
	}
	return nil
}

// mayBook checks what a ledger cannot know.
func (a *applier) mayBook(t *Transformer, booking *ledger.Booking) error {
	switch {
	case t.ReservedFor != 0:
		return ErrStale
	case booking.Headroom.Limit > t.Limit:
		return fmt.Errorf("booking assumes a limit of %d W, and the limit is %d W", booking.Headroom.Limit, t.Limit)
	case a.Unsure(t, a.now):
		return errors.New("since the restore, some device has not said which plan it holds")
	}
	for _, g := range booking.Grants {
		if g.Plan == nil || g.Account < 0 || g.Account >= len(t.Ledger.Accounts) {
			continue // the ledger refuses it
		}
		if g.Plan.Version.Generation() != a.Generation {
			return fmt.Errorf("plan is of generation %d, not %d", g.Plan.Version.Generation(), a.Generation)
		}
		if a.Intrudes(&t.Ledger.Accounts[g.Account], g.Plan) {
			return errors.New("plan would hold a medically excluded or unenrolled home for longer than it is held already")
		}
	}
	return nil
}

// Intrudes reports whether a plan would begin or prolong the holding of a home
// that must not be held. Such a home may only be brought out of the plans it has.
func (s *State) Intrudes(account *ledger.Account, plan *protocol.Plan) bool {
	d := &s.Devices[account.Slot]
	return plan.End() > account.End() && (d.Standing != Enrolled || s.Homes[d.home].Medical)
}

func (s *Share) withdraw(part *Part) {
	s.Firm = max(0, s.Firm-part.Firm)
	s.Limits = slices.DeleteFunc(slices.Clone(s.Limits), func(l Limit) bool { return l.Transformer == part.Transformer })
	s.Limits = append(s.Limits, Limit{Transformer: part.Transformer, Asked: part.Asked, Reason: ReasonRefused})
}

// release records a plan that may now be sent. No plan leaves a server without passing here.
func (a *applier) release(slot grid.Slot, plan *protocol.Plan) {
	d := &a.Devices[slot]
	d.serve(plan)
	a.mention(plan.Events, func(e *Event) {
		e.Planned.add(slot)
		e.PlansEnd = max(e.PlansEnd, plan.End())
	})
	a.record(d, record.Entry{Kind: record.Released, Events: plan.Events, Plan: plan})
	a.result.Devices = append(a.result.Devices, slot)
}

// Release admits an event, and lets its reserved plans be served. A shard that
// reserved nothing in time promises nothing, but still plans what it can.
type Release struct{ Order Order }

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
type Abort struct{ Event protocol.EventID }

func (r *Abort) apply(a *applier) error {
	if e := a.event(&Order{Event: r.Event}); e.Stage == Reserving {
		a.decide(e, Aborted, (*ledger.Account).Abort)
		e.Shares = nil
	}
	return nil
}

// Unreserve frees an undecided event's reserved plans, so that it can be reserved
// again with a higher ask. It is void unless the ask is higher, so a repeat is harmless.
type Unreserve struct {
	Event      protocol.EventID
	AskPerHome protocol.Watts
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
type Revise struct{ Order Order }

func (r *Revise) apply(a *applier) error {
	if e := a.Event(r.Order.Event); e != nil && e.Stage == Released && r.Order.Revision > e.Revision {
		e.Order = r.Order
		a.rebase(&e.Order)
	}
	return nil
}

// Code implements codec.Coder.
func (b *Book) Code(c *codec.Codec) {
	codec.Int(c, &b.Section)
	codec.Int(c, &b.Basis)
	codec.Slice(c, &b.Events, codec.Int)
	codec.Optional(c, &b.Promise)
	codec.Slice(c, &b.Parts, func(c *codec.Codec, p *Part) {
		codec.Int(c, &p.Transformer)
		codec.Int(c, &p.Asked)
		codec.Int(c, &p.Firm)
		p.Booking.Code(c)
	})
}

// Code implements codec.Coder.
func (p *Promise) Code(c *codec.Codec) {
	p.Order.Code(c)
	p.Share.Code(c)
	codec.Bool(c, &p.Reserve)
}

// Code implements codec.Coder.
func (r *Release) Code(c *codec.Codec) { r.Order.Code(c) }

// Code implements codec.Coder.
func (r *Abort) Code(c *codec.Codec) { codec.Int(c, &r.Event) }

// Code implements codec.Coder.
func (r *Revise) Code(c *codec.Codec) { r.Order.Code(c) }

// Code implements codec.Coder.
func (u *Unreserve) Code(c *codec.Codec) {
	codec.Int(c, &u.Event)
	codec.Int(c, &u.AskPerHome)
}

package shard

import (
	"errors"
	"fmt"
	"slices"

	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/protocol"
)

// Book enters new plans in a section's ledgers. Only an owner makes one. Each
// transformer's part is accepted or refused by itself.
//
//wire:kind 10
type Book struct {
	Section int32 `wire:"1"`
	// Basis is the section's when the plans were made.
	Basis uint64 `wire:"2"`
	// Events lists those that the booking is for.
	Events []protocol.EventID `wire:"3"`
	// Promise, if not nil, adds to the section's commitments.
	Promise *Promise `wire:"4"`
	Parts   []Part   `wire:"5"`
}

func (b *Book) reserves() bool { return b.Promise != nil && b.Promise.Reserve }

// Part is one transformer's booking.
type Part struct {
	Transformer int32 `wire:"1"`
	// Asked and Firm are its part in the offer, if any, which falls by Firm if the booking is refused.
	Asked   protocol.Watts `wire:"2"`
	Firm    protocol.Watts `wire:"3"`
	Booking ledger.Booking `wire:"4"`
}

func (b *Book) apply(a *applier) error {
	if err := b.check(a); err != nil {
		return err
	}
	if b.Promise != nil {
		b.Promise.enter(a, b.Section)
	}
	a.mention(b.Events, nil)
	for i := range b.Parts {
		part := &b.Parts[i]
		if err := b.enter(a, part); err != nil {
			a.result.Refused = append(a.result.Refused, Refusal{part.Transformer, err})
			if b.reserves() {
				b.Promise.withdraw(a, b.Section, part)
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
	if b.Promise != nil {
		if err := b.Promise.check(a, b.Section); err != nil {
			return err
		}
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
	block.Headroom = &record.Headroom{Events: b.Events, Committed: committed, Forecast: t.Ledger.Headroom, Accounts: a.figures(&t.Ledger, booking.Grants)}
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

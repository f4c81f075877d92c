package shard

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/permit"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/protocol"
)

// Book enters new plans in a section's ledgers. Only an owner makes one. Each
// transformer's part is accepted or refused by itself.
//
//wire:kind 10
type Book struct {
	Section int32 `wire:"1"`
	// Basis is the section's when the plans were made. A withdrawal needs none.
	Basis uint64 `wire:"2"`
	// Events lists those that the booking is for.
	Events []protocol.EventID `wire:"3"`
	// Promise, if not nil, adds to the section's commitments.
	Promise *Promise `wire:"4"`
	Parts   []Part   `wire:"5"`
	// Withdrawal says that the plans only take from those that devices may hold. Such a booking waits for no freeze,
	// reservation or restore, and takes the place of any reserved plan of the same device.
	Withdrawal bool `wire:"6"`
	// Needed is only in old logs. It names plans whose holds a cut that stands had need of.
	Needed []Seen `wire:"300"`
	// Planned says that a withdrawal's plans are the planner's. It stands in for a part's Purpose below level 7.
	Planned bool `wire:"720,since5"`
}

func (b *Book) reserves() bool { return b.Promise != nil && b.Promise.Reserve }

// Part is one transformer's booking.
type Part struct {
	Transformer int32 `wire:"1"`
	// Asked and Firm are its part in the offer, if any, which falls by Firm if the booking is refused.
	Asked   protocol.Watts `wire:"2"`
	Firm    protocol.Watts `wire:"3"`
	Booking ledger.Booking `wire:"4"`
	// Basis is the transformer's when the plans were made.
	Basis uint64 `wire:"5"`
	// Purpose is what its plans are for. They may add holds only where their devices' permits allow that.
	Purpose permit.Purpose `wire:"2100,since7"`
	// Rolls is nil only in a withdrawal, or a booking from below level 7.
	Rolls *Rolls `wire:"720,since7"`
}

// purpose returns a part's, which a booking from before level 7 does not name.
func (b *Book) purpose(part *Part, level wire.Level) permit.Purpose {
	switch {
	case part.Purpose != permit.None && level.Has(wire.Format7):
		return part.Purpose
	case !b.Withdrawal && onlyProtects(&part.Booking):
		return permit.Protection
	case !b.Withdrawal:
		return permit.Cut
	case b.Planned && level.Has(wire.Format5):
		return permit.Recovery
	}
	return permit.Withdrawal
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
	for _, newest := range b.Needed {
		a.need(newest)
	}
	return nil
}

func (b *Book) check(a *applier) error {
	if b.Section < 0 || int(b.Section) >= len(a.Sections) {
		return fmt.Errorf("section %d is unknown", b.Section)
	}
	if b.Withdrawal && b.Promise != nil {
		return errors.New("a withdrawal promises nothing")
	}
	if !b.Withdrawal && (a.Frozen || b.Basis != a.Sections[b.Section].Basis || a.ReservedFor(b.Section) != 0) {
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
	a.prefetchLedger(&t.Ledger)
	if err := cmp.Or(b.allows(a, t, part), b.checkRolls(a, part)); err != nil {
		return err
	}
	cautious, err := a.bookBesideLostPlans(t, booking)
	if err != nil {
		return err
	}
	before, replaced, inForce := t.Ledger.Accounts, t.Ledger.Headroom, t.Ledger.End() > a.now
	if b.Withdrawal && t.ReservedFor != 0 {
		t.Ledger.Accounts = slices.Clone(before)
		for _, g := range booking.Grants {
			t.Ledger.Accounts[g.Account].Abort()
		}
		for i := range t.Ledger.Accounts {
			if account := &t.Ledger.Accounts[i]; a.Overtaken(account, a.now) {
				account.Abort()
			}
		}
	}
	committed, err := a.bookkeeper.Book(&t.Ledger, booking, a.now, b.reserves())
	if err != nil {
		t.Ledger.Accounts = before
		return err
	}
	if cautious != nil {
		committed = cautious
	}
	purpose := b.purpose(part, a.Level)
	if purpose == permit.Withdrawal && len(booking.Normal)+len(booking.Running) > 0 && a.Frozen {
		t.UnbookedUntil = max(t.UnbookedUntil, t.Ledger.End()) // its turns were fitted to another forecast
	}
	if a.Level.Has(wire.Format6) {
		t.Ledger.ForgetOldPeaks(&replaced, a.now)
	}
	// Protecting plans are always in force, so a derating is over once they all fit under it.
	renewed := a.protects(b, booking) && t.Limit < t.BookedLimit && t.Ledger.Headroom.Limit == t.Limit && a.bookkeeper.AllFit()
	if (!inForce || renewed) && !a.Unsure(t, a.now) || t.Limit > t.BookedLimit {
		t.BookedLimit = t.Limit
	}
	block := a.block(part.Transformer)
	block.Headroom = &record.Headroom{Events: b.Events, Committed: committed, Forecast: t.Ledger.Headroom, Accounts: a.figures(&t.Ledger, booking.Grants)}
	if b.reserves() {
		t.ReservedFor = b.Promise.Order.Event
		if a.Level.Has(wire.Format7) { //oracle:alike older entries have no rolls
			t.ReservedRolls = part.Rolls
		}
		return nil
	}
	block.Entries = slices.Grow(block.Entries, len(booking.Grants))
	for _, g := range booking.Grants {
		account := &t.Ledger.Accounts[g.Account]
		a.rebook(account, g.Plan, purpose, b.Withdrawal)
		if !b.Withdrawal {
			a.enlist(part.Rolls, account.Slot, g.Plan)
		}
		a.issue(account.Slot, g.Plan)
	}
	return nil
}

// allows checks what a ledger cannot know.
func (b *Book) allows(a *applier, t *Transformer, part *Part) error {
	booking := &part.Booking
	switch {
	case part.Basis != t.Basis || t.ReservedFor != 0 && !b.Withdrawal:
		return ErrStale
	case booking.Headroom.Limit > t.Limit:
		return fmt.Errorf("booking assumes a limit of %d W, and the limit is %d W", booking.Headroom.Limit, t.Limit)
	case booking.SpendsReserve && !b.Withdrawal:
		return errors.New("only a withdrawal may spend the reserve")
	case !b.Withdrawal && a.Barred(t, a.now) && !a.protects(b, booking):
		return errUnsure
	}
	purpose := b.purpose(part, a.Level)
	for _, g := range booking.Grants {
		if g.Plan == nil || g.Account < 0 || g.Account >= len(t.Ledger.Accounts) {
			return fmt.Errorf("grant for account %d is unknown or empty", g.Account)
		}
		account := &t.Ledger.Accounts[g.Account]
		if ledger.Slotless(g.Plan) && g.Plan.End() > a.now && !a.Level.Has(wire.Format5) {
			return errors.New("a plan with no restart slot needs format 5")
		}
		if generation := a.NextVersion(account).Generation(); g.Plan.Version.Generation() != generation {
			return fmt.Errorf("plan is of generation %d, not %d", g.Plan.Version.Generation(), generation)
		}
		if a.Devices[account.Slot].UnsureUntil > a.now {
			return errUnsure
		}
		if err := a.checkIn(a.spanRoom(), nil, account, g.Plan, purpose, b.Withdrawal, a.now); err != nil {
			return err
		}
	}
	return nil
}

// protects reports whether a booking is protection's alone. That promises nothing, so it can go beside plans that are unknown.
func (a *applier) protects(b *Book, booking *ledger.Booking) bool {
	return a.Level.Has(wire.Format6) && !b.reserves() && onlyProtects(booking)
}

func onlyProtects(booking *ledger.Booking) bool {
	return len(booking.Grants) > 0 && !slices.ContainsFunc(booking.Grants, func(g ledger.Grant) bool { return g.Plan == nil || !ledger.OnlyProtects(g.Plan) })
}

var errUnsure = errors.New("since the restore, some device has not said which plan it holds")

// bookBesideLostPlans tries a booking on a copy of the ledger that charges the most for whatever a restore lost.
// It returns the headroom that the booking then rests on, or nil if nothing is in doubt.
func (a *applier) bookBesideLostPlans(t *Transformer, booking *ledger.Booking) (protocol.Schedule, error) {
	if !a.Unsure(t, a.now) {
		return nil, nil
	}
	var cautious ledger.Ledger
	a.Cautious(&cautious, t, new(ledger.Booking), a.now)
	return a.bookkeeper.Book(&cautious, booking, a.now, false)
}

// Package ledger is the counting rule of formats 1 and 2. It is frozen: a booking
// in an old log must be accepted or refused just as it was, whatever today's rule says.
package ledger

import (
	"fmt"
	"slices"

	"northmere.example/rebound/internal/cluster/migrate/old/codec"
	"northmere.example/rebound/internal/cluster/migrate/old/grid"
	"northmere.example/rebound/protocol"
)

// Reach is how far ahead of its booking a plan may end.
const Reach = 2 * protocol.Horizon

// Ledger is one transformer's accounts, and the headroom last committed for it.
type Ledger struct {
	Headroom Headroom
	Accounts []Account
	// Begun is the last minute in which an answer came, and what was granted in it until then.
	// That may have been drawn, so the minute's headroom is never committed below it.
	Begun protocol.Step
}

// Booking is a forecast and the new plans that rest on it. It is accepted or refused whole.
type Booking struct {
	Headroom Headroom
	// Normal is each account's forecast normal draw, in the order of Ledger.Accounts.
	Normal []protocol.Watts
	// Grants are in rising order of account, with at most one for each.
	Grants []Grant
}

// Grant is a new plan for the account at one position in Ledger.Accounts.
type Grant struct {
	Account int
	Plan    *protocol.Plan
}

// OverbookedError says where a booking did not fit.
type OverbookedError struct {
	Minute          protocol.Minute
	Granted, Wanted protocol.Watts
}

func (e *OverbookedError) Error() string {
	return fmt.Sprintf("booking would grant %d W at %s, where the headroom is %d W",
		e.Granted, e.Minute.Start().Time().Format("2006-01-02 15:04 UTC"), e.Wanted)
}

// Find returns the position of a device's account, or -1.
func (l *Ledger) Find(slot grid.Slot) int {
	for i := range l.Accounts {
		if l.Accounts[i].Slot == slot {
			return i
		}
	}
	return -1
}

// End returns the minute from which no plan that may be held applies.
func (l *Ledger) End() protocol.Minute {
	var end protocol.Minute
	for i := range l.Accounts {
		end = max(end, l.Accounts[i].End())
	}
	return end
}

// Bookkeeper checks and enters bookings. It holds only working memory, so one
// serves any number of ledgers, one at a time. The zero value is ready to use.
type Bookkeeper struct {
	before, after Draft
	trial         Ledger
}

// Book enters b in l, or says why not and leaves l as it was. It returns the
// headroom now committed for each minute from now on: what is wanted, or, where
// that has fallen below earlier grants, as much of them as still stands.
//
// A reserved plan is charged like any other, but not served until Release.
func (k *Bookkeeper) Book(l *Ledger, b *Booking, now protocol.Minute, reserved bool) (protocol.Schedule, error) {
	until, err := l.checkShape(b, now)
	if err != nil {
		return nil, err
	}
	// Both sums use the new forecast, so that only the new plans can count as a rise.
	k.before.Open(l, b.Headroom, b.Normal, now, until)
	k.trial.Accounts = append(k.trial.Accounts[:0], l.Accounts...)
	for _, g := range b.Grants {
		k.trial.Accounts[g.Account].Add(g.Plan, reserved)
	}
	k.after.Open(&k.trial, b.Headroom, b.Normal, now, until)
	committed, err := l.commit(&k.before, &k.after)
	if err != nil {
		return nil, err
	}
	copy(l.Accounts, k.trial.Accounts)
	l.Headroom = b.Headroom
	for i, normal := range b.Normal {
		l.Accounts[i].Normal = normal
	}
	return committed, nil
}

// Standing returns the headroom that a booking of no new plans would commit.
func (k *Bookkeeper) Standing(l *Ledger, now protocol.Minute) protocol.Schedule {
	k.after.Open(l, l.Headroom, nil, now, horizon(max(l.End(), l.Headroom.Until()), now))
	committed, _ := l.commit(&k.after, &k.after) // nothing rises, so nothing is refused
	return committed
}

// Begin notes what is granted in the running minute. Call it before an answer frees anything.
func (k *Bookkeeper) Begin(l *Ledger, now protocol.Minute) {
	if l.Begun.From != now {
		k.before.Open(l, Headroom{}, nil, now, now+1)
		l.Begun = protocol.Step{From: now, Watts: k.before.Granted[0]}
	}
}

// horizon returns the minute before which sums must be worked out, for plans
// that end by until. A restart slot may be the very minute in which its plan ends.
func horizon(until, now protocol.Minute) protocol.Minute { return min(max(until, now), now+Reach) + 1 }

// commit applies the booking rule to the sums before and after a booking.
func (l *Ledger) commit(before, after *Draft) (protocol.Schedule, error) {
	var room [256]protocol.Step
	steps, last := room[:0], protocol.Free
	for i, granted := range after.Granted {
		minute := after.From + protocol.Minute(i)
		wanted := max(0, after.Room[i]+granted)
		if granted > wanted && (granted > before.Granted[i] || after.Room[i] < before.Room[i]) {
			return nil, &OverbookedError{Minute: minute, Granted: granted, Wanted: wanted}
		}
		committed := max(wanted, before.Granted[i])
		if minute == l.Begun.From {
			committed = max(committed, l.Begun.Watts)
		}
		if committed != last {
			steps, last = append(steps, protocol.Step{From: minute, Watts: committed}), committed
		}
	}
	return slices.Clone(protocol.Schedule(steps).Then(after.Until(), protocol.Free)), nil
}

// checkShape checks all but the sums, and returns the minute up to which they must be compared.
func (l *Ledger) checkShape(b *Booking, now protocol.Minute) (protocol.Minute, error) {
	if err := b.Headroom.validate(); err != nil {
		return 0, err
	}
	if len(b.Normal) != len(l.Accounts) || slices.ContainsFunc(b.Normal, outOfRange) {
		return 0, fmt.Errorf("booking needs a normal draw from 0 to %d W for each of %d accounts", maxWatts, len(l.Accounts))
	}
	until, previous := max(l.End(), b.Headroom.Until()), -1
	for _, g := range b.Grants {
		if g.Account <= previous || g.Account >= len(l.Accounts) || g.Plan == nil {
			return 0, fmt.Errorf("grant for account %d is unknown, out of order or empty", g.Account)
		}
		if err := l.Accounts[g.Account].Admits(g.Plan, now); err != nil {
			return 0, fmt.Errorf("slot %d: %w", l.Accounts[g.Account].Slot, err)
		}
		until, previous = max(until, g.Plan.End()), g.Account
	}
	return horizon(until, now), nil
}

// Code implements codec.Coder. It leaves out Begun, which only some formats have.
func (l *Ledger) Code(c *codec.Codec) {
	l.Headroom.Code(c)
	codec.Structs(c, &l.Accounts)
}

// Code implements codec.Coder.
func (b *Booking) Code(c *codec.Codec) {
	b.Headroom.Code(c)
	codec.Slice(c, &b.Normal, codec.Int)
	codec.Slice(c, &b.Grants, func(c *codec.Codec, g *Grant) {
		codec.Int(c, &g.Account)
		codec.Plan(c, &g.Plan)
	})
}

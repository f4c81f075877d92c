// Package ledger counts what one transformer has granted, in whole watts and
// one-minute windows, and refuses whatever would overbook it.
//
// A device may hold its last acknowledged plan or any later one, so it is
// charged for all of them at once:
//
//	granted   the largest cap among them; and while they name different restart
//	          slots, its full restart load from the earliest slot through the latest
//	allowance where it may have no cap at all, its normal draw, less what is granted
//	catch-up  where it may have no cap and still owes heat or charge, its rated power
//	wanted    limit - other load - reserve - allowance, and at least zero
//
// In each minute to which a booking adds, it must keep to the bounds of
// rule.go. Only two things ever free a charge: its minutes pass, or a report
// rules its plan out. Silence frees nothing.
//
// The sums are not stored. They are worked out from the plans whenever they are
// needed, so they cannot drift from them. docs/ledger.md has worked examples.
package ledger

import (
	"fmt"
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// Reach is how far ahead of its booking a plan may end.
const Reach = 2 * protocol.Horizon

// Ledger is one transformer's accounts, and the headroom last committed for it.
type Ledger struct {
	Headroom Headroom  `wire:"1"`
	Accounts []Account `wire:"2"`
	// Begun is the last minute in which an answer came, and what was granted in it until then.
	// That may have been drawn, so the minute's headroom is never committed below it.
	Begun protocol.Step `wire:"3"`
	// PassedPeak is the highest other load in the blocks of earlier forecasts that have passed, since plans were first booked.
	PassedPeak protocol.Watts `wire:"4"`
	// SuppliedUntil is the minute from which no forecast has counted on any supply.
	SuppliedUntil protocol.Minute `wire:"1570,since6"`
	// DayPeak is the part of PassedPeak that has come since DayFrom.
	DayPeak protocol.Watts  `wire:"1571,since6"`
	DayFrom protocol.Minute `wire:"1572,since6"`
}

// ForgetOldPeaks follows a booking that replaced a forecast. It keeps PassedPeak to the last day or two, since a protected ledger never empties.
func (l *Ledger) ForgetOldPeaks(replaced *Headroom, now protocol.Minute) {
	if l.DayPeak = min(max(l.DayPeak, replaced.peakBefore(now)), l.PassedPeak); l.DayFrom == 0 || l.DayFrom > now {
		l.DayFrom = now
	}
	if now >= l.DayFrom+protocol.Horizon {
		l.PassedPeak, l.DayPeak, l.DayFrom = l.DayPeak, 0, now
	}
}

// passedPeak brings PassedPeak up to date. The evening's peak still counts while its homes recover at night.
func (l *Ledger) passedPeak(now protocol.Minute) protocol.Watts {
	if !l.InForce(now) {
		return 0
	}
	return max(l.PassedPeak, l.Headroom.peakBefore(now))
}

func (h *Headroom) peakBefore(now protocol.Minute) (peak protocol.Watts) {
	for i, other := range h.Other {
		if h.From+Block*protocol.Minute(i) < now {
			peak = max(peak, other)
		}
	}
	return peak
}

// Booking is a forecast and the new plans that rest on it. It is accepted or refused whole.
type Booking struct {
	Headroom Headroom `wire:"1"`
	// Normal is each account's forecast normal draw, in the order of Ledger.Accounts.
	// If it is empty, the booking has no forecast, and rests on the one last committed.
	Normal []protocol.Watts `wire:"2"`
	// Grants are in rising order of account, with at most one for each.
	Grants []Grant `wire:"3"`
	// Running, unless it is empty, is each account's Running from now on.
	Running []protocol.Watts `wire:"140"`
	// SpendsReserve is as in Draft. Only a withdrawal may set it.
	SpendsReserve bool `wire:"141"`
}

// Grant is a new plan for the account at one position in Ledger.Accounts.
type Grant struct {
	Account int            `wire:"1"`
	Plan    *protocol.Plan `wire:"2"`
	// For lists the events that the planner made it for, which may be more than it can name. Its booking's rolls are written from that.
	For []protocol.EventID `wire:"-"`
}

// ForecastOf returns the headroom that a booking rests on.
func (l *Ledger) ForecastOf(b *Booking) Headroom {
	if len(b.Normal) == 0 {
		return l.Headroom
	}
	return b.Headroom
}

// Drawing returns the ledger with each account's Running as given. That is l itself if none changes, and otherwise a copy.
func (l *Ledger) Drawing(running []protocol.Watts, now protocol.Minute) *Ledger {
	result := l
	for i, w := range running {
		if w == l.Accounts[i].Running {
			continue
		}
		if result == l {
			result = l.clone()
		}
		result.Accounts[i].advance(now)
		result.Accounts[i].Running = w
	}
	return result
}

func (l *Ledger) clone() *Ledger {
	clone := *l
	clone.Accounts = slices.Clone(l.Accounts)
	return &clone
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

// InForce reports whether End is after now. It seldom has to read more than one plan.
func (l *Ledger) InForce(now protocol.Minute) bool {
	for i := range l.Accounts {
		if l.Accounts[i].End() > now {
			return true
		}
	}
	return false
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
// A reserved plan is charged like any other, but not served until Issue.
func (k *Bookkeeper) Book(l *Ledger, b *Booking, now protocol.Minute, reserved bool) (protocol.Schedule, error) {
	forecast := l.ForecastOf(b)
	until, err := l.checkShape(b, forecast.Until(), now)
	if err != nil {
		return nil, err
	}
	// Both sums use the new forecast, so that only the new plans can count as a rise.
	drawing := l.Drawing(b.Running, now)
	k.before.Open(drawing, forecast, b.Normal, now, until)
	k.before.SpendsReserve = b.SpendsReserve
	if err := k.before.checkExports(b.Grants); err != nil {
		return nil, err
	}
	if err := k.before.checkSupply(b.Grants); err != nil {
		return nil, err
	}
	if err := drawing.checkStandby(b.Grants, forecast.Limit, now); err != nil {
		return nil, err
	}
	k.trial.Accounts = append(k.trial.Accounts[:0], drawing.Accounts...)
	for _, g := range b.Grants {
		if err := drawing.Accounts[g.Account].checkHold(g.Plan, k.before.Normal(g.Account)); err != nil {
			return nil, fmt.Errorf("slot %d: %w", l.Accounts[g.Account].Slot, err)
		}
		k.trial.Accounts[g.Account].Add(g.Plan, now, reserved)
	}
	// Before format 6, which is the first to set DayFrom, take-overs were checked without the peak that had passed.
	if k.trial.PassedPeak = 0; l.DayFrom != 0 {
		k.trial.PassedPeak = l.passedPeak(now)
	}
	k.after.openAfter(&k.before, &k.trial, b.Grants)
	committed, err := l.commit(&k.before, &k.after)
	if err == nil {
		committed, err = withinLimit(committed, drawing, &k.trial, forecast.Limit, now, until)
	}
	if err != nil {
		return nil, err
	}
	k.after.SpendsReserve = b.SpendsReserve
	for _, g := range b.Grants {
		if full, broken := k.after.overTakes(&drawing.Accounts[g.Account], g.Plan, k.after.Normal(g.Account)); broken {
			return nil, new(full)
		}
	}
	l.PassedPeak = l.passedPeak(now)
	copy(l.Accounts, k.trial.Accounts)
	l.Headroom, l.SuppliedUntil = forecast, max(l.SuppliedUntil, forecast.suppliedUntil())
	for i, normal := range b.Normal {
		l.Accounts[i].settle(now)
		l.Accounts[i].Normal = normal
	}
	return committed, nil
}

// AllFit reports whether the booking that was last accepted left no turn at risk.
func (k *Bookkeeper) AllFit() bool {
	for m := k.after.From; m < k.after.Until(); m++ {
		if k.after.AtRisk(m) > 0 {
			return false
		}
	}
	return true
}

// Standing returns the headroom that a booking of no new plans would commit.
func (k *Bookkeeper) Standing(l *Ledger, now protocol.Minute) protocol.Schedule {
	k.after.Open(l, l.Headroom, nil, now, horizon(max(l.End(), l.Headroom.Until()), now))
	committed, _ := l.commit(&k.after, &k.after) // nothing rises, so nothing is refused
	committed, _ = withinLimit(committed, l, l, l.Headroom.Limit, now, k.after.Until())
	return committed
}

// Begin notes what is granted in the running minute. Call it before an answer frees anything.
func (k *Bookkeeper) Begin(l *Ledger, now protocol.Minute) {
	if l.Begun.From != now {
		l.Begun = protocol.Step{From: now}
		for i := range l.Accounts {
			l.Begun.Watts += l.Accounts[i].granted(now)
		}
		if l.pickingUp(now) {
			l.Begun.Watts = min(l.Begun.Watts, max(l.Headroom.Limit, l.Planned(now, now+1)[0]))
		}
	}
}

// horizon returns the minute before which sums must be worked out, for plans
// that end by until. A restart slot may be the very minute in which its plan ends.
func horizon(until, now protocol.Minute) protocol.Minute {
	return min(max(until, now), now+Reach+LongestCatchUp) + 1
}

// commit applies the booking rule to the sums before and after a booking.
func (l *Ledger) commit(before, after *Draft) (protocol.Schedule, error) {
	var room [256]protocol.Step
	steps, last := room[:0], protocol.Free
	for i, granted := range after.Granted {
		minute := after.From + protocol.Minute(i)
		if !before.differs[i] && !after.differs[i] && minute != l.Begun.From && minute != l.Begun.From+1 {
			continue
		}
		wanted := max(0, after.Room[i]+granted)
		added := charge{granted - before.Granted[i], before.Room[i] - after.Room[i], after.sums[i].total - before.sums[i].total, after.sums[i].driven - before.sums[i].driven}
		if added != (charge{}) {
			if full, broken := before.breach(minute, added); broken {
				return nil, new(full)
			}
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
func (l *Ledger) checkShape(b *Booking, forecastEnd, now protocol.Minute) (protocol.Minute, error) {
	if err := b.Headroom.validate(); err != nil {
		return 0, err
	}
	if len(b.Normal) > 0 && len(b.Normal) != len(l.Accounts) || slices.ContainsFunc(b.Normal, outOfRange) {
		return 0, fmt.Errorf("booking needs a normal draw from 0 to %d W for each of %d accounts", maxWatts, len(l.Accounts))
	}
	if len(b.Running) > 0 && len(b.Running) != len(l.Accounts) || slices.ContainsFunc(b.Running, func(w protocol.Watts) bool { return w < 0 || w > maxCap }) {
		return 0, fmt.Errorf("booking needs a running draw from 0 to %d W for each of %d accounts, or for none", maxCap, len(l.Accounts))
	}
	until, previous := max(l.End(), forecastEnd), -1
	for _, g := range b.Grants {
		if g.Account <= previous || g.Account >= len(l.Accounts) || g.Plan == nil {
			return 0, fmt.Errorf("grant for account %d is unknown, out of order or empty", g.Account)
		}
		if err := l.Accounts[g.Account].Admits(g.Plan, now); err != nil {
			return 0, fmt.Errorf("slot %d: %w", l.Accounts[g.Account].Slot, err)
		}
		until, previous = max(until, max(g.Plan.End(), now)+LongestCatchUp), g.Account
	}
	return horizon(until, now), nil
}

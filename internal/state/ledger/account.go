package ledger

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// Never is later than any minute that a plan can name.
const Never protocol.Minute = math.MaxInt32

// Account is what one device may hold. Copying it is safe: neither a plan nor
// the array behind Plans is ever changed in place.
type Account struct {
	Slot grid.Slot `wire:"1"`
	// Nameplate is a copy from the device's enrolment.
	Nameplate Nameplate `wire:"-"`
	// Normal is the forecast of its draw where it has no cap.
	Normal protocol.Watts `wire:"2"`
	// Issued is the highest version ever booked, and Held the highest acknowledged.
	Issued protocol.Version `wire:"3"`
	Held   protocol.Version `wire:"4"`
	// Plans is the may-hold set, oldest first. Unless the first has version
	// Held, the device may also have no plan in force.
	Plans []*protocol.Plan `wire:"5"`
	// Reserved means that the last of Plans awaits its event's decision.
	Reserved bool `wire:"6"`
	// Departed marks a device that has moved to another transformer. It is
	// still charged here for the plans it took along, and gets no new ones.
	Departed bool `wire:"7"`
	// Owed is what it had to catch up as minute OwedAt began. Its plans say how that has changed since.
	Owed   WattMinutes     `wire:"8"`
	OwedAt protocol.Minute `wire:"9"`
	// Running is what it needs in a turn and draws flat out, if that is above its rated power: its nameplate is wrong, or only its strips heat it.
	Running protocol.Watts `wire:"140"`
	// UnsureUntil is that of a device which departed while it might hold a plan that a restore had lost.
	UnsureUntil protocol.Minute `wire:"141"`
	// Sure is nil unless a restore has put the device's plans in doubt.
	Sure *Sure `wire:"610"`
	// Pickup is the last that it began, or nil.
	Pickup *Pickup `wire:"1210,since5"`
	// Displaced is the protecting plan that the one which it holds has replaced, or nil. A cut is measured against that. Nothing is charged for it.
	Displaced *protocol.Plan `wire:"1211,since8"`
}

// Acknowledged returns the plan that the device is known to have stored, or nil.
func (a *Account) Acknowledged() *protocol.Plan {
	if len(a.Plans) > 0 && a.Plans[0].Version == a.Held {
		return a.Plans[0]
	}
	return nil
}

// Newest returns the newest issued plan that the device may hold, or nil.
func (a *Account) Newest() *protocol.Plan {
	if issued := a.issued(); len(issued) > 0 {
		return issued[len(issued)-1]
	}
	return nil
}

// LastProtecting returns the newest protecting plan that was issued since the device last had none, or nil.
func (a *Account) LastProtecting() *protocol.Plan {
	for _, p := range slices.Backward(a.issued()) {
		if Slotless(p) {
			return p
		}
	}
	return a.Displaced
}

// Unanswered returns the issued plans that the device has neither acknowledged nor declined, oldest first.
func (a *Account) Unanswered() []*protocol.Plan {
	if a.Acknowledged() != nil {
		return a.issued()[1:]
	}
	return a.issued()
}

// Plan returns the issued plan with version v, if the device may hold it.
func (a *Account) Plan(v protocol.Version) *protocol.Plan {
	for _, p := range a.issued() {
		if p.Version == v {
			return p
		}
	}
	return nil
}

func (a *Account) issued() []*protocol.Plan {
	if a.Reserved {
		return a.Plans[:len(a.Plans)-1]
	}
	return a.Plans
}

// Pending counts the plans that the device has neither acknowledged nor declined.
func (a *Account) Pending() int {
	if a.Acknowledged() != nil {
		return len(a.Plans) - 1
	}
	return len(a.Plans)
}

// Declines counts the plans after the first that the device has declined since its newest, up to three.
func (a *Account) Declines() int {
	newest := a.Newest()
	if newest == nil || a.Issued.Generation() != newest.Version.Generation() || a.Issued <= newest.Version+1 {
		return 0
	}
	return int(min(a.Issued-newest.Version-1, 3))
}

// End returns the minute from which no plan that may be held applies.
func (a *Account) End() protocol.Minute {
	var end protocol.Minute
	for _, p := range a.Plans {
		end = max(end, p.End())
	}
	return end
}

// AdoptBy returns the latest adopt-by time that p may carry: the first minute
// from now on in which it differs from any plan the device may hold, or Never.
// Unless that is after now, p cannot be issued.
func (a *Account) AdoptBy(p *protocol.Plan, now protocol.Minute) protocol.Minute {
	first := Never
	if a.Acknowledged() == nil {
		first = firstDifference(p, &protocol.Plan{}, now)
	}
	for _, other := range a.Plans {
		first = min(first, firstDifference(p, other, now))
	}
	return first
}

func firstDifference(p, q *protocol.Plan, now protocol.Minute) protocol.Minute {
	first := holdDifference(p, q, now)
	if m, differ := p.Caps.FirstDifference(q.Caps, now); differ {
		first = min(first, m)
	}
	if m, differ := p.Discharge.FirstDifference(q.Discharge, now); differ {
		first = min(first, m)
	}
	return first
}

// Admits reports why p cannot be the device's next plan, headroom aside.
func (a *Account) Admits(p *protocol.Plan, now protocol.Minute) error {
	if err := p.Validate(); err != nil {
		return err
	}
	switch {
	case a.Departed:
		return errors.New("the device has moved to another transformer")
	case a.Reserved:
		return errors.New("a reserved plan cannot be built upon")
	case p.Version <= a.Issued:
		return fmt.Errorf("version %d is not above %d, which was issued", p.Version, a.Issued)
	case max(p.End(), p.AdoptBy) > now+Reach || p.Restart > max(p.End(), now):
		return errors.New("plan ends more than 48 hours from now, or before its restart slot")
	case p.End() > now && p.Restart < a.EarliestSlot(p, now):
		return errors.New("plan's restart slot is before its first turn, and before that of any plan in force")
	case p.RestartLoad() > maxCap:
		return fmt.Errorf("plan has a cap above %d W", maxCap)
	case p.AdoptBy <= now:
		return errors.New("plan's adopt-by time has passed")
	case p.AdoptBy > a.AdoptBy(p, now):
		return errors.New("plan's adopt-by time is after its first difference from a plan the device may hold")
	}
	return nil
}

// Add enters p with no check. Bookkeeper.Book is the way to grant; this is for
// a release that is an override. Its catching up is charged, and at risk if it does not fit.
func (a *Account) Add(p *protocol.Plan, now protocol.Minute, reserved bool) {
	a.advance(now)
	a.Plans = append(slices.Clip(a.Plans), p)
	a.Issued, a.Reserved = p.Version, reserved
}

// Lift is Add for a plan that frees the device at once. A thermostat that is being held then runs to the top of its swing.
func (a *Account) Lift(p *protocol.Plan, now protocol.Minute) {
	held := slices.ContainsFunc(a.Plans, func(old *protocol.Plan) bool { return old.Caps.At(now) != protocol.Free })
	if a.Add(p, now, false); held {
		a.Owed = max(a.Owed, a.debtor(a.Normal).swing)
	}
}

// Suppose gives a copy of an account one cap from a minute on, in place of its plans. With Never it changes nothing.
func (a *Account) Suppose(from protocol.Minute, limit protocol.Watts, now protocol.Minute) {
	if from != Never {
		a.advance(now)
		a.Plans, a.Reserved = []*protocol.Plan{{Version: a.Held, Caps: protocol.Schedule{{From: from, Watts: limit}, {From: from + Reach, Watts: protocol.Free}}}}, false
	}
}

// Issue lets the reserved plan be served, and returns it, or nil if there is none.
func (a *Account) Issue() *protocol.Plan {
	if !a.Reserved {
		return nil
	}
	a.Reserved = false
	return a.Newest()
}

// Abort frees the reserved plan, if any. That is safe only because it was never sent.
func (a *Account) Abort() { a.Plans, a.Reserved = a.issued(), false }

// Learns reports whether Acknowledge would change the account.
func (a *Account) Learns(held, declined protocol.Version) bool {
	if !a.credible(held, declined) {
		return false
	}
	if held > a.Held {
		return true
	}
	return slices.ContainsFunc(a.issued(), func(p *protocol.Plan) bool { return held < p.Version && p.Version <= declined })
}

// credible rejects a report that names a version which was never sent, or that
// a committed report has contradicted. Either would free a charge without cause.
func (a *Account) credible(held, declined protocol.Version) bool {
	sent := a.Issued
	if a.Reserved {
		sent--
	}
	if held > sent || declined > sent || held < a.Held {
		return false
	}
	return held == a.Held || len(a.Plans) == 0 || held < a.Plans[0].Version || a.Plan(held) != nil
}

// Acknowledge rules out what a report does: every plan below the one held, and
// every later one up to the one declined. It reports whether anything changed.
func (a *Account) Acknowledge(held, declined protocol.Version, now protocol.Minute) bool {
	if !a.Learns(held, declined) {
		return false
	}
	a.advance(now)
	a.Held = held
	for len(a.Plans) > 0 && a.Plans[0].Version < held {
		if Slotless(a.Plans[0]) {
			a.Displaced = a.Plans[0]
		}
		a.Plans = append([]*protocol.Plan{}, a.Plans[1:]...) // a part of the old list would keep the former plan in memory
	}
	if p := a.Acknowledged(); p == nil || Slotless(p) {
		a.Displaced = nil
	}
	if declined > held {
		a.Plans = slices.DeleteFunc(slices.Clone(a.Plans), func(p *protocol.Plan) bool { return held < p.Version && p.Version <= declined })
	}
	return true
}

// Expire forgets plans that ended, and were caught up with, by minute m. One that follows a plan still in
// force is kept, and so is one that can still be adopted: the device may have yet to receive it. So is one whose pickup stands by, or is under way.
func (a *Account) Expire(m protocol.Minute) {
	for a.Expires(m) {
		a.Plans = a.Plans[1:]
	}
	if len(a.Plans) == 0 {
		a.Plans, a.Displaced = nil, nil
	}
	if a.Pickup != nil && a.Pickup.Back+protocol.LongestPickup+LongestCatchUp < m {
		a.Pickup = nil
	}
}

// Expires reports whether Expire would forget anything.
func (a *Account) Expires(m protocol.Minute) bool {
	return len(a.issued()) > 0 && max(a.Plans[0].End(), a.Plans[0].AdoptBy, a.Plans[0].Standby(), a.Plans[0].Hold.WarmBy, a.PickupEndUnder(a.Plans[0])) <= m && a.owedUnder(a.Plans[0], m) == 0
}

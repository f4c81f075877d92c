package planner

import (
	"maps"
	"slices"

	"northmere.example/rebound/internal/decide/planner/compile"
	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// Under protection each device keeps a schedule for the return of power. It goes with a protecting plan, or with one that has no caps.

const (
	// A schedule stands by for standbyTime, and is worked out afresh when renewalTime of that is left.
	standbyTime, renewalTime protocol.Minute = 36 * 60, 12 * 60
)

// standby is what a protector remembers of one transformer's schedules.
type standby struct {
	// turns were worked out for this limit and so many devices, and stand by until a minute.
	turns   map[grid.Slot]pickupTerms
	limit   protocol.Watts
	devices int
	until   protocol.Minute
	// forecast, if not nil, is one from the last look, on which schedules are to be changed or ended.
	// It is a copy: a pointer into the site would keep its whole round in memory.
	forecast *ledger.Booking
	// handing means that plans are to take over from schedules that are under way, and repeating that some do so with the same turns.
	handing, repeating bool
	// due means that its devices may hold other schedules than they should.
	due bool
}

// pickupTerms are a device's turns, and the bounds that it keeps by itself meanwhile.
type pickupTerms struct {
	protocol.Fallback
	floorBelow protocol.CentiC
	reserve    protocol.WattHours
}

// picksUp reports whether a device is known to have the ability. A new owner knows the abilities only of those that it has heard from.
func (d *Device) picksUp(account *ledger.Account) bool {
	plan := account.Acknowledged()
	return d.Abilities.Has(protocol.PicksUp) || plan != nil && plan.Pickup != nil
}

// renew works out a site's schedules, if those that it has are out of date.
func (s *standby) renew(st *protectedSite) {
	t, now := st.site.view, st.now.Minute()
	able := map[int]bool{}
	for home, d := range t.devices {
		// One that has yet to be heard from is kept a place, so that its neighbours need no new plans when it is.
		if (d.picksUp(&t.Ledger.Accounts[d.Account]) || d.Heard == 0 || d.Silent) && !home.Enrolment.Medical {
			able[d.Account] = true
		}
	}
	if s.limit == t.Limit && s.devices == len(able) && s.until > now+renewalTime {
		return
	}
	first := s.turns == nil
	s.turns, s.limit, s.devices, s.until = map[grid.Slot]pickupTerms{}, t.Limit, len(able), now+standbyTime
	s.forecast = new(st.forecast)
	members := st.site.members
	for i, turns := range st.Pickup(func(i int) bool { return able[members[i].account] }) {
		if turns.Until > 0 {
			s.turns[t.Ledger.Accounts[members[i].account].Slot] = pickupTerms{turns, st.Units[i].FloorBelow, st.Units[i].Reserve}
		}
	}
	if first {
		s.keepHeld(t.Ledger, now)
	}
}

// keepHeld puts the schedules that devices hold in place of fresh ones, if all have one that will last, and their turns come to about the same.
func (s *standby) keepHeld(l *ledger.Ledger, now protocol.Minute) {
	const tolerancePct = 10
	kept, until := maps.Clone(s.turns), s.until
	var fresh, held protocol.Minute
	for slot, terms := range s.turns {
		plan := l.Accounts[l.Find(slot)].Newest()
		if plan == nil || plan.Standby() <= now+renewalTime {
			return
		}
		fresh, held, until = fresh+terms.On, held+plan.Pickup.Turns.On, min(until, plan.Standby())
		terms.Fallback = plan.Pickup.Turns
		kept[slot] = terms
	}
	if 100*max(fresh-held, held-fresh) <= tolerancePct*fresh {
		s.turns, s.until = kept, until
	}
}

// pickupOf returns the schedule that a device should hold under an order that ends in some minute, or nil.
// Where new turns have no room beside those that its neighbours may still hold, it keeps what it should of its old ones.
func (s *standby) pickupOf(room *ledger.Standby, t *Transformer, home *Home, d *Device, now, ordered protocol.Minute) *protocol.Pickup {
	account := &t.Ledger.Accounts[d.Account]
	terms, has := s.turns[account.Slot]
	next := &protocol.Pickup{Turns: terms.Fallback, Standby: min(s.until, standsBy(home, now, ordered))}
	if !has || !d.picksUp(account) || next.Standby <= now {
		return nil
	}
	if room.Try(d.Account, next.Turns) != nil {
		next.Turns = account.Newest().Pickup.Turns
		next.Turns.On = min(next.Turns.On, terms.On)
	}
	if end := account.PickupEnd(); end > now && !d.pickingUp(account, now) {
		next.TakesOver, next.Cut = min(end, now+constraint.Lead), account.Pickup.Lost
	}
	return next
}

// standsBy returns the minute from which a power cut must not start a schedule in a home.
func standsBy(home *Home, now, ordered protocol.Minute) protocol.Minute {
	if next, found := home.Enrolment.OptOuts.Next(now); found {
		ordered = min(ordered, next.From-protocol.Horizon) // nobody knows when the power would return
	}
	if home.Enrolment.Medical || home.Enrolment.OptOuts.Overlaps(now, now+1) {
		return 0
	}
	return ordered
}

// orderedUntil returns when the orders end that protect a transformer now, or zero if none does.
func (p *Problem) orderedUntil(position int) (until protocol.Minute) {
	now := p.Now.Minute()
	for _, l := range p.Limits {
		if _, applies := slices.BinarySearch(l.Only, position); applies && l.Holds && l.Watts.At(now) != protocol.Free {
			until = max(until, l.Watts.End())
		}
	}
	return until
}

// attach gives wishes the schedules that their devices should hold.
func (s *standby) attach(wishes []compile.Wish, t *Transformer, b *ledger.Booking, now, ordered protocol.Minute) {
	room, wished := t.Ledger.Drawing(b.Running, now).Standby(t.Ledger.ForecastOf(b).Limit, now), bySlot(wishes)
	for home, d := range t.devices {
		if wish := wished[t.Ledger.Accounts[d.Account].Slot]; wish != nil {
			wish.Plan.Pickup = s.pickupOf(&room, t, home, d, now, ordered)
		}
	}
}

// rearm returns a booking that gives devices the schedules that they should have, and takes over from those that have run long enough.
func (s *standby) rearm(t *Transformer, now, ordered protocol.Minute) (booking ledger.Booking) {
	if f := s.forecast; f != nil && t.suits(f) {
		booking = *f
	}
	l := t.Ledger.Drawing(booking.Running, now)
	room, takesOver := l.Standby(l.ForecastOf(&booking).Limit, now), s.handing && booking.Normal != nil
	var draft ledger.Draft
	var spare []protocol.Watts
	if takesOver {
		draft.Open(l, booking.Headroom, booking.Normal, now, now+ledger.Reach)
		for _, granted := range l.Planned(now, draft.Until()) {
			spare = append(spare, booking.Headroom.Limit-granted)
		}
	}
	for home, d := range t.devices {
		account := &l.Accounts[d.Account]
		old, next, picking := account.Newest(), s.pickupOf(&room, t, home, d, now, ordered), d.pickingUp(account, now)
		var held *protocol.Pickup
		if old != nil && (old.Standby() > now || picking) {
			held = old.Pickup
		}
		switch {
		case account.Reserved || account.Departed || account.Pending() >= maxPending:
			continue
		case ordered == 0 && held != nil && (picking || d.Mode == protocol.ModeFallback) && standsBy(home, now, ledger.Never) > now:
			continue // its order is over, but cold homes must still not be freed together
		case held != nil && standsBy(home, now, ordered) < held.Standby:
			if t.Closed {
				next = nil
			}
		case next == nil || t.Closed || d.Fixed || d.Silent || d.overriding(now) || account.Pending() > 0:
			continue
		case old != nil && old.End() > now && !Protective(old):
			continue // an event's plan is followed whatever happens to the power
		case takesOver && picking && !account.Pickup.Presumed():
			next.TakesOver, next.Cut = now+constraint.Lead, account.Pickup.Lost
		case held != nil && held.Turns == next.Turns && held.Standby == next.Standby && (picking || account.PickupEnd() <= now+constraint.Lead):
			continue
		}
		plan := s.carrying(next, account, now)
		if takesOver && !s.fit(&draft, spare, d.Account, account, plan) {
			continue
		}
		if issuable(plan, account, now) {
			booking.Grants = append(booking.Grants, ledger.Grant{Account: d.Account, Plan: plan})
		}
	}
	slices.SortFunc(booking.Grants, func(a, b ledger.Grant) int { return a.Account - b.Account })
	booking.SpendsReserve = t.Closed
	s.forecast, s.handing, s.due = nil, false, false
	return booking
}

// carrying returns a device's newest plan with another pickup.
func (s *standby) carrying(pickup *protocol.Pickup, account *ledger.Account, now protocol.Minute) *protocol.Plan {
	plan := protocol.Plan{FloorBelow: s.turns[account.Slot].floorBelow, Reserve: s.turns[account.Slot].reserve}
	if old := account.Newest(); old != nil && old.End() > now {
		plan = *old
	}
	plan.Pickup, plan.Version = pickup, 0
	return &plan
}

// issuable gives a plan its adopt-by time, and reports whether the device can take it now.
func issuable(plan *protocol.Plan, account *ledger.Account, now protocol.Minute) bool {
	plan.AdoptBy = min(now+constraint.FineStep, account.AdoptBy(plan, now))
	check := *plan
	check.Version = account.Issued + 1
	return account.Admits(&check, now) == nil
}

package planner

import (
	"maps"
	"slices"

	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// Under protection each device keeps a schedule for the return of power. It goes with a protecting plan, or with one that has no caps.

const (
	// A schedule stands by for standbyTime, and is worked out afresh when renewalTime of that is left.
	standbyTime, renewalTime protocol.Minute = 36 * 60, 12 * 60
	// pickupTime is how long cold homes keep to their schedules before plans take over. Plans would let them fill
	// their transformers, and the feeder has yet to get over the homes that nobody controls.
	pickupTime = 60 * protocol.OneMinute
	// warmingTime is how long they have to be warm again, before the limit is given up for them.
	warmingTime protocol.Minute = 4 * 60
	// Homes that are on average less than briefCutLack under their setpoints have had a flicker, and need not wait.
	briefCutLack protocol.CentiC = 50
	// Plans take over once quorumPct of a transformer's devices are back in touch.
	quorumPct = 80
)

// standby is what a protector remembers of one transformer's schedules.
type standby struct {
	// turns were worked out for this limit and so many devices, and stand by until a minute.
	turns   map[grid.Slot]pickupTerms
	limit   protocol.Watts
	devices int
	until   protocol.Minute
	// since is when its devices were first seen to be picking up, or zero. Handing means that plans are to take over.
	since   protocol.Instant
	handing bool
	// warmBy is when homes that were left cold by the last cut should be warm again.
	warmBy protocol.Minute
	// due means that its devices may hold other schedules than they should.
	due bool
}

// pickupTerms are a device's turns, and the bounds that it keeps by itself meanwhile.
type pickupTerms struct {
	protocol.Fallback
	floorBelow protocol.CentiC
	reserve    protocol.WattHours
}

// pickingUp reports whether a device seems to be following its schedule. A run at the floor would hide that.
func (d *Device) pickingUp(account *ledger.Account, now protocol.Minute) bool {
	plan := account.Acknowledged()
	return !d.Silent && d.Mode == protocol.ModeFallback && plan != nil && plan.Pickup != nil && plan.Pickup.TakesOver < now
}

// waits takes note of a power cut, and reports whether the transformer is to be left to its schedules for now.
func (s *standby) waits(t *Transformer, now protocol.Instant) bool {
	var armed, silent, picking int
	var lack protocol.CentiC
	for _, d := range t.devices {
		account := &t.Ledger.Accounts[d.Account]
		if plan := account.Acknowledged(); plan == nil || plan.Pickup == nil {
			continue
		}
		if armed++; d.Silent {
			silent++
		} else if d.pickingUp(account, now.Minute()) {
			if picking++; d.Nameplate.Kind.Warms() {
				lack += d.Setpoint - d.Indoor
			}
		}
	}
	if picking == 0 {
		s.since, s.handing = 0, false
		return false
	}
	if s.since == 0 {
		s.since = now
	}
	whole := 2*(picking+silent) > armed // and not a few homes, or the last to come back
	cold := lack >= briefCutLack*protocol.CentiC(picking)
	if whole && cold {
		s.warmBy = s.since.Minute() + warmingTime
	}
	s.handing = !whole || (!cold || now.Sub(s.since) >= pickupTime) && 100*(armed-silent) >= quorumPct*armed
	return !s.handing
}

// count makes the devices that are picking up count as any other, since a plan is to take over.
func (s *standby) count(t *Transformer, now protocol.Minute) {
	for _, d := range t.devices {
		d.takenOver = s.handing && d.pickingUp(&t.Ledger.Accounts[d.Account], now)
	}
}

// renew works out a site's schedules, if those that it has are out of date.
func (s *standby) renew(st *protectedSite) {
	t, now := st.site.view, st.now.Minute()
	able := map[int]bool{}
	for home, d := range t.devices {
		// A new owner knows the abilities only of those that it has heard from.
		plan := t.Ledger.Accounts[d.Account].Acknowledged()
		if (d.Abilities.Has(protocol.PicksUp) || plan != nil && plan.Pickup != nil) && !home.Enrolment.Medical {
			able[d.Account] = true
		}
	}
	if s.limit == t.Limit && s.devices == len(able) && s.until > now+renewalTime {
		return
	}
	first := s.turns == nil
	s.turns, s.limit, s.devices, s.until = map[grid.Slot]pickupTerms{}, t.Limit, len(able), now+standbyTime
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
func (s *standby) pickupOf(home *Home, slot grid.Slot, now, ordered protocol.Minute) *protocol.Pickup {
	turns, has := s.turns[slot]
	if until := min(s.until, standsBy(home, now, ordered)); has && until > now {
		return &protocol.Pickup{Turns: turns.Fallback, Standby: until}
	}
	return nil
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

// attach gives new plans the schedules that their devices should hold.
func (s *standby) attach(grants []ledger.Grant, t *Transformer, now, ordered protocol.Minute) {
	for home, d := range t.devices {
		if i := slices.IndexFunc(grants, func(g ledger.Grant) bool { return g.Account == d.Account }); i >= 0 {
			grants[i].Plan.Pickup = s.pickupOf(home, t.Ledger.Accounts[d.Account].Slot, now, ordered)
		}
	}
}

// rearm returns a booking that gives devices the plans that they have, with the schedules that they should have. It adds to no charge.
func (s *standby) rearm(t *Transformer, now, ordered protocol.Minute) (booking ledger.Booking) {
	takesOver := s.handing && !t.Closed
	for home, d := range t.devices {
		account := &t.Ledger.Accounts[d.Account]
		old, next := account.Newest(), s.pickupOf(home, account.Slot, now, ordered)
		var held *protocol.Pickup
		if old != nil && (old.Standby() > now || d.pickingUp(account, now)) {
			held = old.Pickup
		}
		switch {
		case account.Reserved || account.Departed || account.Pending() >= maxPending:
			continue
		case ordered == 0 && held != nil && d.pickingUp(account, now) && standsBy(home, now, ledger.Never) > now:
			continue // its order is over, but cold homes must still not be freed together
		case held != nil && standsBy(home, now, ordered) < held.Standby:
			if t.Closed {
				next = nil
			}
		case next == nil || t.Closed || d.Fixed || d.Silent || d.overriding(now) || account.Pending() > 0:
			continue
		case old != nil && old.End() > now && !Protective(old):
			continue // an event's plan is followed whatever happens to the power
		case takesOver && held != nil && (d.Mode == protocol.ModeFloor || d.pickingUp(account, now)):
			next.TakesOver = now + protocol.TakeoverNotice
		case held != nil && (held.TakesOver >= now || held.Turns == next.Turns && held.Standby == next.Standby):
			continue
		}
		if plan := s.carrying(next, account, now); plan != nil {
			booking.Grants = append(booking.Grants, ledger.Grant{Account: d.Account, Plan: plan})
		}
	}
	slices.SortFunc(booking.Grants, func(a, b ledger.Grant) int { return a.Account - b.Account })
	booking.SpendsReserve = t.Closed
	s.handing, s.due = false, false
	return booking
}

// carrying returns a device's newest plan with another pickup, or nil if it cannot take that now.
func (s *standby) carrying(pickup *protocol.Pickup, account *ledger.Account, now protocol.Minute) *protocol.Plan {
	plan := protocol.Plan{FloorBelow: s.turns[account.Slot].floorBelow, Reserve: s.turns[account.Slot].reserve}
	if old := account.Newest(); old != nil && old.End() > now {
		plan = *old
	}
	plan.Pickup, plan.Version = pickup, account.Issued+1
	if plan.AdoptBy = min(now+constraint.FineStep, account.AdoptBy(&plan, now)); account.Admits(&plan, now) != nil {
		return nil
	}
	plan.Version = 0
	return &plan
}

package planner

import (
	"cmp"
	"maps"
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/planner/compile"
	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/decide/planner/protect"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// Under protection each device keeps a schedule for the return of power. It goes with whatever plan the device has, or with one that has no caps.

const (
	// A schedule stands by for standbyTime, and is worked out afresh when renewalTime of that is left.
	standbyTime, renewalTime protocol.Minute = 36 * 60, 12 * 60
)

// standby is what a protector remembers of one transformer's schedules.
type standby struct {
	// turns has an entry for each device. They were worked out for this limit, and stand by until a minute.
	turns map[grid.Slot]pickupTerms
	limit protocol.Watts
	until protocol.Minute
	// forecast, if not nil, is one from the last look, on which schedules are to be changed or ended.
	// It is a copy: a pointer into the site would keep its whole round in memory.
	forecast *ledger.Booking
	// handing means that plans are to take over from schedules that are under way, and repeating that some do so with the same turns.
	handing, repeating bool
	// handed means that some have just done so after an outage, with turns that were planned for warm homes.
	handed bool
	// due means that its devices may hold other schedules than they should.
	due bool
}

// pickupTerms are a device's turns, if it has any, and the bounds that it keeps by itself meanwhile.
type pickupTerms struct {
	protocol.Fallback
	floorBelow protocol.CentiC
	reserve    protocol.WattHours
	nameplate  ledger.Nameplate
	// least and most bound a heater's minutes in each period, whatever room there is.
	least, most protocol.Minute
	// Until stripsUntil, turns may give its home too little heat, since they allow no strips. One look's finding lasts, or a heater
	// near that point would have its whole street's schedules renewed at every other.
	stripsUntil protocol.Minute
}

// picksUp reports whether a device is known to have the ability. Where its word is lost, its plan shows what that was.
func (d *Device) picksUp(account *ledger.Account) bool {
	plan := account.Acknowledged()
	return d.Abilities.Has(protocol.PicksUp) || !d.Declared && plan != nil && plan.Pickup != nil
}

// renew works out a site's schedules afresh, so that no change can be missed. It keeps the earlier turns while they still serve.
func (s *standby) renew(st *protectedSite) {
	t, now := st.site.view, st.now.Minute()
	fresh := st.pickupTerms(s.turns)
	if s.turns == nil {
		s.limit, s.forecast = t.Limit, new(st.forecast)
		s.turns, s.until = heldTerms(fresh, t.Ledger, now)
	}
	if s.limit != t.Limit || s.until <= now+renewalTime || !stillServe(s.turns, fresh) {
		s.turns, s.limit, s.until, s.forecast = fresh, t.Limit, now+standbyTime, new(st.forecast)
		return
	}
	for slot, terms := range fresh {
		terms.Fallback = s.turns[slot].Fallback
		s.turns[slot] = terms
	}
}

// pickupTerms shares a site's room among the devices that will follow a schedule.
func (st *protectedSite) pickupTerms(earlier map[grid.Slot]pickupTerms) map[grid.Slot]pickupTerms {
	t, now := &st.site.view, st.now.Minute()
	able := make([]bool, len(t.Ledger.Accounts))
	for home, d := range t.devices {
		// One that has yet to be heard from is kept a place, so that its neighbours need no new plans when it is.
		able[d.Account] = (d.picksUp(&t.Ledger.Accounts[d.Account]) || d.Heard == 0) && !d.Fixed && home.Enrolment.StandsByUntil(now) > now
	}
	members, terms := st.site.members, map[grid.Slot]pickupTerms{}
	stripsUntil := make([]protocol.Minute, len(members))
	for i, m := range members {
		if stripsUntil[i] = earlier[t.Ledger.Accounts[m.account].Slot].stripsUntil; st.onStrips(i) {
			stripsUntil[i] = now + renewalTime
		}
	}
	for i, turns := range st.Pickup(func(i int) bool { return able[members[i].account] && stripsUntil[i] <= now }) {
		u, account := &st.Units[i], &t.Ledger.Accounts[members[i].account]
		own := pickupTerms{Fallback: turns, floorBelow: u.FloorBelow, reserve: u.Reserve, nameplate: account.Nameplate, stripsUntil: stripsUntil[i]}
		if turns.Until > 0 && u.Felt {
			own.least, own.most = protect.PickupBounds(u)
		}
		terms[account.Slot] = own
	}
	return terms
}

// onStrips reports whether a unit will at some time get much of its heat from its strips, or all of it.
func (st *protectedSite) onStrips(i int) bool {
	account := &st.site.view.Ledger.Accounts[st.site.members[i].account]
	if account.Nameplate.Strips == 0 {
		return false
	}
	model := find(st.outlookOf(&st.site.view, st.site.position).Heaters, i, func(h *forecast.Heater) bool { return h.Slot == account.Slot })
	return protect.LeansOnStrips(&st.Units[i]) || model != nil && slices.ContainsFunc(st.times.Middles, model.StripsOnly)
}

// heldTerms returns fresh terms with the turns that devices hold, and when the first of those stops standing by.
func heldTerms(fresh map[grid.Slot]pickupTerms, l *ledger.Ledger, now protocol.Minute) (held map[grid.Slot]pickupTerms, until protocol.Minute) {
	held, until = maps.Clone(fresh), now+standbyTime
	for slot, terms := range fresh {
		switch plan := l.Accounts[l.Find(slot)].Newest(); {
		case terms.Until == 0:
		case plan == nil || plan.Pickup == nil:
			return nil, 0
		default:
			terms.Fallback, until = plan.Pickup.Turns, min(until, plan.Standby())
			held[slot] = terms
		}
	}
	return held, until
}

// stillServe reports whether old turns can stand in for fresh ones: the same devices take them, no car goes too soon,
// each heater gets about the least that it must, and where room is short they come to about as little.
func stillServe(old, fresh map[grid.Slot]pickupTerms) bool {
	const tolerancePct = 110
	var was, is, most protocol.Minute
	same := maps.EqualFunc(old, fresh, func(a, b pickupTerms) bool {
		was, is, most = was+a.On, is+b.On, most+max(b.On, b.most)
		return a.nameplate == b.nameplate && (a.Until == 0) == (b.Until == 0) && (b.Until <= a.Until+pickupTime || !b.nameplate.Kind.Visits()) && 100*b.least <= tolerancePct*a.On
	})
	return same && (is == most || 100*was <= tolerancePct*is)
}

// pickupOf returns the schedule that a device should hold under an order that ends in some minute, or nil.
// Where new turns have no room beside those that its neighbours may still hold, it keeps what it should of its old ones.
func (s *standby) pickupOf(room *ledger.Standby, t *Transformer, home *Home, d *Device, now, ordered protocol.Minute) *protocol.Pickup {
	account := &t.Ledger.Accounts[d.Account]
	terms := s.turns[account.Slot]
	next := &protocol.Pickup{Turns: terms.Fallback, Standby: min(s.until, standsBy(home, now, ordered))}
	if terms.Until == 0 || !d.picksUp(account) || next.Standby <= now {
		return nil
	}
	if room.Try(d.Account, next.Turns) != nil {
		next.Turns = account.Newest().Pickup.Turns
		next.Turns.On = min(next.Turns.On, terms.On)
	}
	// A device may adopt this plan before it has acted on the one that took over, so every later plan names the cut too.
	if account.Pickup != nil && !d.pickingUp(account, now) {
		next.TakesOver, next.Cut = min(cmp.Or(account.PickupEnd(), now), now+constraint.Lead), account.Pickup.Lost
	}
	return next
}

// standsBy returns the minute from which a power cut must not start a schedule in a home.
func standsBy(home *Home, now, ordered protocol.Minute) protocol.Minute {
	return min(ordered, home.Enrolment.StandsByUntil(now))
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
		if wish := wished[t.Ledger.Accounts[d.Account].Slot]; wish != nil && wish.Until == 0 {
			wish.Plan.Pickup = cmp.Or(s.pickupOf(&room, t, home, d, now, ordered), d.lastingPickup(home, &t.Ledger.Accounts[d.Account], now))
		}
	}
}

// lastingPickup returns the schedule that a device must keep because it is under way, or nil. The ledger charges for it, so a plan must be fitted with it.
func (d *Device) lastingPickup(home *Home, account *ledger.Account, now protocol.Minute) *protocol.Pickup {
	if old := account.Newest(); old != nil && old.Pickup != nil && d.OverriddenUntil <= now && d.mayPickUp(home, account, old.Pickup, now) {
		return ledger.StandingBy(old.Pickup, now)
	}
	return nil
}

// rearm returns a booking that gives devices the schedules that they should have, and takes over from those that have run long enough.
func (s *standby) rearm(t *Transformer, events []Order, now, ordered protocol.Minute) (booking ledger.Booking) {
	if f := s.forecast; f != nil && t.suits(f) && (s.handing || !t.forecastServes(f, now)) {
		booking = *f
		booking.Headroom = t.Ledger.KeepCounting(f.Headroom, now)
	}
	l := t.Ledger.Drawing(booking.Running, now)
	room, takesOver := l.Standby(l.ForecastOf(&booking).Limit, now), s.handing && booking.Normal != nil
	var draft ledger.Draft
	var spare []protocol.Watts
	harmless := takesOver && t.powerCut(now).harmless(t)
	// Once there has been a power cut, even a plan with the same caps can change a device's charge.
	cut := slices.ContainsFunc(l.Accounts, func(a ledger.Account) bool { return a.Pickup != nil })
	if takesOver || cut {
		draft.Open(l, l.ForecastOf(&booking), booking.Normal, now, now+ledger.Reach)
		draft.SpendsReserve = t.Closed
	}
	if takesOver {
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
		last := max(now, standsBy(home, now, ordered))
		if s.turns[account.Slot].stripsUntil > now {
			last = now
		}
		if held != nil && (next == nil || t.Closed) {
			if next = nil; d.mayPickUp(home, account, held, now) || now < last && last < held.Standby && d.picksUp(account) {
				next = new(*ledger.StandingBy(held, last))
			}
		}
		// A full ledger may have no room to withdraw a cancelled cut from beside a pickup. Protection then takes the plan over, and makes it afresh.
		cancelled := takesOver && picking && !account.Pickup.Presumed() && d.Outdated && len(d.mayCut()) == 0
		serving := old != nil && old.End() > now && !Protective(old) && !cancelled
		if serving && next != nil {
			next = new(*ledger.StandingBy(next, standsByBeside(events, old, now)))
		}
		switch {
		case account.Reserved || account.Departed || account.Pending() >= maxPending:
			continue
		case ordered == 0 && takesOver && next != nil && d.needsTakeOver(account, harmless, now):
			next.TakesOver, next.Cut = now+constraint.Lead, account.Pickup.Lost
		case ordered == 0 && held != nil && (picking || d.Mode == protocol.ModeFallback) && standsBy(home, now, ledger.Never) > now:
			continue // its order is over, but cold homes must still not be freed together
		case held != nil && (last < held.Standby || last == now && next == nil):
		case next == nil || t.Closed || d.Fixed || d.Silent || d.overriding(now) || account.Pending() > 0:
			continue
		case serving && d.Outdated:
			continue // a withdrawal comes first
		case takesOver && picking && !account.Pickup.Presumed():
			next.TakesOver, next.Cut = now+constraint.Lead, account.Pickup.Lost
		case serving && next.Standby <= now+constraint.FineStep:
			continue
		case held != nil && held.Turns == next.Turns && held.Standby == next.Standby && (picking || account.PickupEnd() <= now+constraint.Lead):
			continue
		}
		plan := s.carrying(next, account, now)
		if cancelled && next != nil && next.TakesOver > now {
			plan = &protocol.Plan{Caps: plan.Caps, Discharge: plan.Discharge, FloorBelow: plan.FloorBelow, Reserve: plan.Reserve, Fallback: plan.Fallback, Pickup: next}
			s.repeating = true
		}
		if takesOver && !s.fit(&draft, spare, d.Account, account, plan, nextCutStart(events, plan, now)) {
			continue
		} else if cut && !takesOver {
			if _, fits := draft.Try(d.Account, plan); !fits {
				continue
			}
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

// forecastServes reports whether schedules can be booked on the forecast that the turns in force were fitted to, in place of a fresh one.
func (t *Transformer) forecastServes(fresh *ledger.Booking, now protocol.Minute) bool {
	l := t.Ledger
	return now < l.End() && l.End() <= l.Headroom.Until() && l.Headroom.Limit == t.Limit && l.Drawing(fresh.Running, now) == l
}

// mayPickUp reports whether a device follows a schedule, or may when it is next heard, and its home is not excluded from that.
func (d *Device) mayPickUp(home *Home, account *ledger.Account, held *protocol.Pickup, now protocol.Minute) bool {
	end := now + held.Turns.Until
	if account.PickupEnd() > now && !d.Silent {
		end = account.PickupEnd()
	} else if !d.Silent && d.Mode != protocol.ModeFallback {
		return false
	}
	return !home.Enrolment.Medical && !home.Enrolment.OptOuts.Overlaps(now, end)
}

// carrying returns a device's newest plan with another pickup.
func (s *standby) carrying(pickup *protocol.Pickup, account *ledger.Account, now protocol.Minute) *protocol.Plan {
	terms, known := s.turns[account.Slot]
	plan := protocol.Plan{FloorBelow: terms.floorBelow, Reserve: terms.reserve}
	if old := account.Newest(); old != nil && old.End() > now {
		plan = *old
	} else if old != nil && !known {
		plan.FloorBelow, plan.Reserve = old.FloorBelow, old.Reserve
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

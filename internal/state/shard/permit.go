package shard

import (
	"cmp"
	"errors"
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/permit"
	"northmere.example/rebound/protocol"
)

// Notice is the time that a new plan is given to reach its device.
const Notice = permit.Notice

// Permit returns when a device that has an account may be held, and for what.
func (s *State) Permit(slot grid.Slot, now protocol.Minute) permit.Permit {
	return s.PermitIf(nil, slot, now)
}

// Supposing returns an event as it would be under an order that the shard does not have yet. It is only for PermitIf.
func (s *State) Supposing(order *Order) *Event {
	supposed := Event{Order: *order}
	if e := s.Event(order.Event); e != nil {
		supposed = *e
		supposed.Order, supposed.FormerEnd = *order, max(e.FormerEnd, e.End)
	}
	return &supposed
}

// PermitIf is Permit with one event supposed, unless that is nil.
func (s *State) PermitIf(supposed *Event, slot grid.Slot, now protocol.Minute) permit.Permit {
	return s.permitIn(nil, supposed, slot, now)
}

// spanRoom returns room for the spans of one permit at a time. A booking works out one or two for each of its plans, on every replica.
func (a *applier) spanRoom() []permit.Span {
	if a.spans == nil {
		a.spans = make([]permit.Span, 0, 16)
	}
	return a.spans
}

// permitIn is PermitIf, with its spans in some room if they fit.
func (s *State) permitIn(spans []permit.Span, supposed *Event, slot grid.Slot, now protocol.Minute) permit.Permit {
	d, account := &s.Devices[slot], s.Account(slot)
	p := permit.Permit{Exclusions: s.exclusions(slot)}
	var room [8]*Event
	cuts := room[:0]
	consider := func(e *Event) {
		booked := e.Planned.Has(slot) || names(account, e.Event)
		if g, some := s.givenUp(e, slot, booked, now); some {
			p.GivenUp = append(p.GivenUp, g)
		}
		if e.cuts() && (booked || now < e.End+protocol.Horizon && s.InScope(&e.Order, d.Transformer) && !e.LeavesOut(d.Home)) {
			cuts = append(cuts, e)
		}
	}
	oldest := oldestNamed(account)
	for _, e := range s.Events {
		matters := now < max(e.End, e.FormerEnd)+ledger.Reach || e.Event >= oldest && names(account, e.Event)
		if matters && (supposed == nil || e.Event != supposed.Event) {
			consider(e)
		}
	}
	if supposed != nil {
		consider(supposed)
	}
	slices.SortStableFunc(cuts, func(a, b *Event) int { return cmp.Compare(a.Start, b.Start) })
	// An order to protect has two spans, and the plans made under it a third.
	if p.Spans = spans; spans == nil {
		p.Spans = make([]permit.Span, 0, 3*(len(cuts)+min(len(s.Protections), 1)))
	}
	for _, e := range cuts {
		p.AddCut(permit.Span{Span: e.Cut(), Event: e.Event, Booked: e.Planned.Has(slot), Emergency: e.Shed != ""})
	}
	s.permitGivenUp(&p, supposed, slot, now)
	s.permitLost(&p, account)
	s.permitProtection(&p, account, now)
	return p
}

// names reports whether any plan that a device may hold names an event.
func names(account *ledger.Account, event protocol.EventID) bool {
	for _, plan := range account.Plans {
		if slices.Contains(plan.Events, event) {
			return true
		}
	}
	return false
}

// oldestNamed returns the lowest id in such a plan. It spares a search of the plans for each of a year's events.
func oldestNamed(account *ledger.Account) protocol.EventID {
	oldest := ^protocol.EventID(0)
	for _, plan := range account.Plans {
		for _, id := range plan.Events {
			oldest = min(oldest, id)
		}
	}
	return oldest
}

// permitGivenUp leaves a recovery to a device that was cut or preheated for minutes which were given up.
func (s *State) permitGivenUp(p *permit.Permit, supposed *Event, slot grid.Slot, now protocol.Minute) {
	for _, g := range p.GivenUp {
		if !g.Cancelled || g.Borne == permit.None {
			continue
		}
		from := g.From - commitment.LongPreheat
		p.Spans = append(p.Spans, permit.Span{Span: commitment.Span{From: from, Until: g.Until + protocol.Horizon}, Purpose: permit.Recovery, Event: g.Event})
		e := s.Event(g.Event)
		if supposed != nil && supposed.Event == g.Event {
			e = supposed
		}
		if until := s.takesTurnsUntil(e, slot, now); g.Borne == permit.Preheat && until > now+Notice {
			p.Spans = append(p.Spans, permit.Span{Span: commitment.Span{From: from, Until: until}, Purpose: permit.Leaving, Event: g.Event})
		}
	}
}

// permitLost lets plans run their course whose events a restore has lost. The ids of those are given out again.
func (s *State) permitLost(p *permit.Permit, account *ledger.Account) {
	for _, plan := range account.Plans {
		for _, id := range plan.Events {
			if s.knowsEventOf(plan, id) {
				continue
			}
			cut := permit.Span{Span: commitment.Span{From: plan.Start(), Until: plan.CutEnd}, Purpose: permit.Cut, Event: id, LostBefore: permit.AnyGeneration}
			if reused := s.Event(id); reused != nil {
				cut.LostBefore = reused.Generation
			}
			recovery := cut
			recovery.Purpose, recovery.Span = permit.Recovery, commitment.Span{From: plan.CutEnd, Until: max(plan.CutEnd+protocol.Horizon, plan.End())}
			p.Spans = append(p.Spans, cut, recovery)
		}
	}
}

// protectionLead is how early an order's turns may begin. A feeder is under its limit in the order's first minute only if it is for the whole of that turn.
const protectionLead protocol.Minute = 30

// permitProtection adds the orders that cover a device's transformer, and its pickup. An order that is ended
// leaves the shard at once, so the recovery from it goes by the turns that the device has.
func (s *State) permitProtection(p *permit.Permit, account *ledger.Account, now protocol.Minute) {
	t := &s.Transformers[s.Devices[account.Slot].Transformer].Transformer
	for i := range s.Protections {
		if order := &s.Protections[i]; order.Scope.Covers(t) {
			after := commitment.Span{From: order.Until, Until: min(order.Until, ledger.Never-protocol.Horizon) + protocol.Horizon}
			during := commitment.Span{From: order.From - protectionLead, Until: order.Until}
			p.Spans = append(p.Spans, permit.Span{Span: during, Purpose: permit.Protection, Order: order.ID}, permit.Span{Span: after, Purpose: permit.Recovery, Order: order.ID})
		}
	}
	turnsEnd := account.PickupEnd()
	if turnsEnd > now {
		p.Spans = append(p.Spans, permit.Span{Span: commitment.Span{From: account.Pickup.Back, Until: turnsEnd}, Purpose: permit.Pickup})
	}
	for _, plan := range account.Plans {
		if len(plan.Events) == 0 {
			turnsEnd = max(turnsEnd, plan.End())
		}
	}
	if turnsEnd > now {
		p.Spans = append(p.Spans, permit.Span{Span: commitment.Span{From: now, Until: turnsEnd + 2*ledger.LongestCatchUp}, Purpose: permit.Recovery})
	}
}

// cuts reports whether an event has a cut, past or to come.
func (e *Event) cuts() bool { return e.Stage != Refused && e.Start < e.End }

// Check says why replicas would refuse a plan for a device, whatever room there is. The supposed event may be nil.
func (s *State) Check(supposed *Event, account *ledger.Account, plan *protocol.Plan, purpose permit.Purpose, withdrawal bool, now protocol.Minute) error {
	return s.checkIn(nil, supposed, account, plan, purpose, withdrawal, now)
}

func (s *State) checkIn(spans []permit.Span, supposed *Event, account *ledger.Account, plan *protocol.Plan, purpose permit.Purpose, withdrawal bool, now protocol.Minute) error {
	if s.AllowedPickup(account, plan, now) != plan.Pickup {
		return errors.New("plan has a pickup schedule that could hold an excluded home")
	}
	if account.PickupEnd() > now+Notice && !account.Pickup.Presumed() && s.endedBy(account, plan, now) != nil {
		return errors.New("plan would end the pickup of a home that is not excluded, without taking over from it")
	}
	if plan.Hold.Any() && !s.Level.Has(wire.Format7) {
		return errors.New("a timed hold needs format 7")
	}
	if !s.Level.Has(wire.Format7) {
		return s.forbids6(account, plan, withdrawal, now)
	}
	p := s.permitIn(spans, supposed, account.Slot, now)
	return p.Check(account, plan, purpose, withdrawal, now)
}

// restricts reports whether a plan has what none may have at all.
func (a *applier) restricts(account *ledger.Account, plan *protocol.Plan) bool {
	if !a.Level.Has(wire.Format7) {
		return len(a.appendRestricted(nil, account.Slot, plan, a.now)) > 0
	}
	if account.Departed && a.Account(account.Slot) == nil {
		return true
	}
	p := a.permitIn(a.spanRoom(), nil, account.Slot, a.now)
	return p.Restricts(account, plan, a.now)
}

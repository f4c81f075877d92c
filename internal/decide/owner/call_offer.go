package owner

import (
	"cmp"
	"errors"
	"slices"

	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// reserved sums the commitments that the sections hold for an order.
func (o *Owner) reserved(r *Request) *Reply {
	order := r.Reserve
	reply, e := &Reply{Offer: new(commitment.Offer)}, cmp.Or(o.state.Event(order.Event), new(shard.Event))
	for _, s := range o.covered(order) {
		asked, homes := s.order(order)
		c := s.offered(r)
		if c == nil && e.Stage == shard.Reserving {
			reply.Partial, reply.Working = true, reply.Working || s.offering.open() || s.replanning.open()
			reply.Limits = o.appendLimits(reply.Limits, s.unplanned(order))
		}
		c = cmp.Or(c, new(shard.Commitment))
		var part commitment.Offer
		part.Firm, part.From = c.Promised.Least(order.Cut())
		if len(order.Shape) > 0 {
			// A step in which this section has nothing is still one that others may serve.
			part.Shaped, part.From = c.Promised, min(part.From, o.now.Minute()+shard.Notice)
			part.Firm, _ = c.Promised.Peak()
		}
		part.Lacking = commitment.Watts(max(0, askOf(0, order.Asked(), homes)-narrow(part.Firm)))
		if c.Whole && !c.Capped {
			part.RoomyHomes, reply.Rooms = homes, s.appendRoom(reply.Rooms, asked, homes)
		}
		for _, t := range s.members {
			part.PlannedHomes += o.countHomes(t, func(slot grid.Slot) bool { return o.state.Account(slot).Reserved || e.Planned.Has(slot) })
			part.RecoveredBy = max(part.RecoveredBy, o.state.Transformers[t].Ledger.End())
		}
		if part.Firm > 0 && part.RecoveredBy <= order.End { // its plans are made later
			part.RecoveredBy = order.End + commitment.Recovery
		}
		reply.Offer.Add(part)
		reply.Drag = reply.Drag.Plus(c.Drag)
		s.addShared(reply, asked)
		reply.Limits = o.appendLimits(reply.Limits, c.Limits)
	}
	return reply
}

// unplanned returns the limits of a section that has yet to make its offer.
func (s *section) unplanned(order *shard.Order) (limits []shard.Limit) {
	o := s.owner
	for _, t := range s.members {
		if o.state.InScope(order, t) {
			limits = append(limits, shard.Limit{Transformer: t, Asked: askOf(0, order.AskPerHome, o.transformers[t].enrolled), Reason: schema.ReasonUnplanned})
		}
	}
	return limits
}

// roomy reports whether a section gives all that it was asked for, and so might give more.
func roomy(asked, firm protocol.Watts) bool { return firm >= asked-asked/100 }

// progress says how much of what is promised to an event rests on plans that are booked for its
// present end, and how much on plans that have yet to move. What rests on unanswered plans is in neither.
func (o *Owner) progress(e *shard.Event) *commitment.Offer {
	offer := new(commitment.Offer)
	for _, s := range o.covered(&e.Order) {
		if promised := e.Promised(s.index).At(e.End - 1); e.End > o.now.Minute() {
			booked, lost := s.divide(e, promised)
			offer.Firm, offer.Moving = offer.Firm+booked, offer.Moving+promised-booked-lost
		}
	}
	return offer
}

// divide returns the parts of a promise that rest on plans which are booked for the event's present end, and on unanswered ones.
func (s *section) divide(e *shard.Event, promised commitment.Watts) (booked, lost commitment.Watts) {
	o := s.owner
	var serving, moved, unanswered commitment.Watts
	for _, t := range s.members {
		accounts := o.state.Transformers[t].Ledger.Accounts
		for i := range accounts {
			plan := accounts[i].Newest()
			if accounts[i].Departed || plan == nil || plan.End() == 0 || !slices.Contains(o.state.EventsOf(accounts[i].Slot, plan.Version), e.Event) {
				continue
			}
			if serving++; o.unanswering(accounts[i].Slot) && !e.Armed.Has(accounts[i].Slot) {
				unanswered++
			} else if plan.CutEnd >= e.End && (plan.Restart >= e.End || plan.Restart < e.Start) { // a slot before its start is an earlier cut's
				moved++
			}
		}
	}
	return promised * moved / max(serving, 1), promised * unanswered / max(serving, 1)
}

// countHomes counts a transformer's homes in which some device with an account passes a test.
func (o *Owner) countHomes(transformer int32, test func(grid.Slot) bool) int {
	n := 0
	for _, i := range o.transformers[transformer].homes {
		if slices.ContainsFunc(o.state.Homes[i].Devices, func(slot grid.Slot) bool { return o.state.Account(slot) != nil && test(slot) }) {
			n++
		}
	}
	return n
}

func (o *Owner) appendLimits(public []schema.Limit, limits []shard.Limit) []schema.Limit {
	for _, l := range limits {
		t := o.state.Transformers[l.Transformer]
		public = append(public, schema.Limit{Transformer: t.ID, Feeder: t.Feeder, AskedKW: l.Asked.KW(), OfferedKW: l.Firm.KW(), Reason: l.Reason})
	}
	return public
}

// refusal returns why an order can have no offer, or nil.
func (o *Owner) refusal(order *shard.Order) error {
	switch e := o.state.Event(order.Event); {
	case e != nil && e.Stage == shard.Refused:
		return schema.Errorf(schema.Conflict, "event %d was refused", order.Event)
	case e != nil && e.Stage == shard.Admitted:
	case e != nil && e.AskPerHome != order.AskPerHome:
		return schema.Errorf(schema.Unavailable, "event %d is being reserved for another ask", order.Event)
	case o.state.Frozen:
		return schema.Errorf(schema.Conflict, "new plans are frozen; unfreeze them and call again")
	case o.suspect:
		return schema.Errorf(schema.Unavailable, "the owner's clock disagrees with its peers'")
	case o.unwitnessed:
		return schema.Errorf(schema.Unavailable, "plans may be in force, and no device has spoken for the time since the servers restarted")
	}
	return nil
}

// reserve books each section in an order's scope. The offer is read back from
// the state, so it is the same whichever owner booked it, and however often it is asked for.
func (o *Owner) reserve(r *Request) func() (bool, *Reply) {
	order, askedAt := r.Reserve, o.now
	return func() (bool, *Reply) {
		if err, refused := errors.AsType[*schema.Error](o.refusal(order)); refused {
			return false, &Reply{Err: err}
		}
		e, waiting := o.state.Event(order.Event), false
		if e != nil && e.Stage == shard.Admitted {
			return false, o.reserved(r)
		}
		for _, s := range o.covered(order) {
			if s.offered(r) != nil {
				continue
			}
			if order.Shed != "" {
				s.makeWay(order)
			}
			if s.replanning.open() {
				s.replanning.hasten(rankOf(order))
			}
			switch {
			case s.offering.open() || !s.ready() || order.Shed == "" && (s.changing(askedAt) || s.shedWaits()):
			case s.outdated() == nil:
				s.reserve(r)
				return true, nil
			case !s.replanning.open():
				s.plan() // an extension that came first is served first
				return true, nil
			}
			waiting = true
		}
		if waiting {
			o.calledAt = o.now
			return false, nil
		}
		return false, o.reserved(r)
	}
}

package owner

import (
	"hash/crc32"
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// mostWatts keeps the sum of a few orders within the planner's 32 bits.
const mostWatts = 1 << 30

// LaterOutlook implements planner.Section.
func (s *section) LaterOutlook(at protocol.Instant) *forecast.Outlook {
	return s.owner.models.LaterOutlook(s.stored().Feeder, s.owner.now, at)
}

// covered returns the sections in an order's scope.
func (o *Owner) covered(order *shard.Order) []*section {
	var sections []*section
	for _, s := range o.sections {
		if len(s.members) > 0 && o.state.Covers(order, s.index) {
			sections = append(sections, s)
		}
	}
	return sections
}

// order puts an order in the planner's terms, with what the section has promised it, and counts the enrolled homes in its scope.
func (s *section) order(order *shard.Order) (planned planner.Order, homes int) {
	o := s.owner
	planned = planner.Order{Event: order.Event, Start: order.Start, End: order.End, CeilingPct: order.CeilingPct, Shed: order.Shed != ""}
	whole := order.Lists(s.stored().Feeder)
	for position, t := range s.members {
		if whole || o.state.InScope(order, t) {
			if homes += o.transformers[t].enrolled; !whole {
				planned.Only = append(planned.Only, position)
			}
		}
	}
	planned.Ask = s.askedOf(order, order.AskPerHome, homes)
	if e := o.state.Event(order.Event); e != nil && e.Stage == shard.Admitted {
		// A raised ask was only a way to find promises. From then on each section aims at its own, or at the operator's ask.
		promised, _ := e.Promised(s.index).Peak()
		lacking := max(0, commitment.Watts(s.askedOf(order, order.Asked(), homes))-promised)
		planned.Ask = min(planned.Ask, narrow(promised+lacking*commitment.Watts(100-order.SparedPct)/100))
	}
	if c := s.commitment(order.Event); c != nil {
		setPromise(&planned, c.Promised.Within(order.Cut()), o.state.Unanswered(order, s.index))
	}
	return planned, homes
}

// commitment returns the section's commitment to an event, or nil.
func (s *section) commitment(id protocol.EventID) *shard.Commitment {
	if e := s.owner.state.Event(id); e != nil {
		return e.Commitment(s.index)
	}
	return nil
}

// askOf adds so much for each home to an ask.
func askOf(ask, perHome protocol.Watts, homes int) protocol.Watts {
	return narrow(commitment.Watts(ask) + commitment.Watts(perHome)*commitment.Watts(homes))
}

func narrow(w commitment.Watts) protocol.Watts { return protocol.Watts(min(w, mostWatts)) }

// setPromise gives an order a promise in the planner's two parts: one figure for the end of the cut, and a
// schedule for the time before. If some minutes are unanswered, they are the end.
func setPromise(order *planner.Order, promised commitment.Profile, unanswered commitment.Span) {
	last := unanswered.From
	if unanswered.Empty() {
		last = order.Start
		for _, step := range promised {
			if step.From < order.End {
				last = step.From
			}
		}
	}
	order.Promised, order.Earlier = narrow(promised.At(last)), nil
	if last > order.Start {
		order.Earlier = order.Earlier.Then(order.Start, 0)
		for _, step := range promised {
			if step.From < last {
				order.Earlier = order.Earlier.Then(step.From, narrow(step.Watts))
			}
		}
		order.Earlier = order.Earlier.Then(last, protocol.Free)
	}
}

// admitted returns the orders in force on the section, but for one event. Each asks for what the section should aim at.
func (s *section) admitted(except protocol.EventID) []planner.Order {
	var orders []planner.Order
	for _, e := range s.owner.active {
		if e.Event == except || e.End <= e.Start || !s.owner.state.Covers(&e.Order, s.index) || s.owner.state.Idle(e, s.index) {
			continue
		}
		order, homes := s.order(&e.Order)
		if s.owner.state.Capped(e, s.index) {
			order.Ask = order.Promised
		} else if s.roomy(e, homes) {
			order.Ask = askOf(order.Ask, e.MakeUp, homes)
		}
		orders = append(orders, order)
	}
	return orders
}

// roomy reports whether a section with so many homes may be asked to make up for others.
func (s *section) roomy(e *shard.Event, homes int) bool {
	c := e.Commitment(s.index)
	if c == nil || s.owner.state.Capped(e, s.index) {
		return false
	}
	promised, _ := c.Promised.Peak()
	return c.Whole || roomy(askOf(0, e.AskPerHome, homes), narrow(promised))
}

// offer asks the planner what the section can give to an order's unanswered minutes, on top of all that it has promised.
func (s *section) offer(order *shard.Order) planner.Offer {
	planned, _ := s.order(order)
	return s.offerFor(planned, shard.Promise{Order: *order})
}

// offerFor returns the planner's offer, if it may be promised.
func (s *section) offerFor(planned planner.Order, promise shard.Promise) planner.Offer {
	o := s.owner
	offer := s.planner.Offer(o.now, s, s.admitted(planned.Event), planned)
	promise.Firm, promise.Beside = offer.Firm, offer.Beside
	// Replicas would refuse such an offer as often as it was made, and the section would get no further.
	if o.state.Allows(&promise, s.index, o.now.Minute()) != nil {
		o.stats.BookingsRefused++
		return planner.Offer{Capped: true}
	}
	return offer
}

// owes reports whether the section has yet to answer an event's latest revision.
func (s *section) owes(e *shard.Event) bool {
	c := e.Commitment(s.index)
	behind := c == nil && e.End > max(e.Start, s.owner.now.Minute()) || c != nil && c.Revision < e.Revision
	return behind && len(s.members) > 0 && s.owner.state.Covers(&e.Order, s.index)
}

// outdated returns an event that the section owes an answer, or nil.
// That is read from the state, so a new owner finishes what the last one began.
func (s *section) outdated() *shard.Event {
	if i := slices.IndexFunc(s.owner.active, s.owes); i >= 0 {
		return s.owner.active[i]
	}
	return nil
}

// catchUp makes a section's promise and first plans for an order that is new to it, or has been revised.
func (s *section) catchUp(e *shard.Event) {
	o := s.owner
	if e.Commitment(s.index) == nil {
		s.promise(&e.Order, false)
		return
	}
	promise, orders := &shard.Promise{Order: e.Order}, s.admitted(0)
	if !o.state.Unanswered(&e.Order, s.index).Empty() {
		offer := s.offer(&e.Order)
		promise.Firm, promise.Beside, promise.Capped, promise.Away = offer.Firm, offer.Beside, offer.Capped, s.manyAway()
		if i := slices.IndexFunc(orders, func(order planner.Order) bool { return order.Event == e.Event }); i >= 0 {
			if orders[i].Promised = offer.Firm; offer.Capped {
				orders[i].Ask = offer.Firm
			}
		}
	}
	s.urgent = true
	s.book(orders, s.planner.Replan(o.now, s, orders), promise, nil)
}

// promise books a section's first plans for an order, with the offer that they make good.
func (s *section) promise(order *shard.Order, reserve bool) {
	offer := s.offer(order)
	promise := &shard.Promise{Order: *order, Firm: offer.Firm, Beside: offer.Beside, Capped: offer.Capped, Reserve: reserve}
	if reserve {
		asked, _ := s.order(order)
		promise.Limits, promise.Whole = s.limits(&offer), roomy(asked.Ask, offer.Firm)
	} else {
		promise.Away = s.manyAway()
	}
	orders := append(s.admitted(order.Event), planner.Order{Event: order.Event, End: order.End})
	s.urgent = true
	s.book(orders, offer.Proposals, promise, offer.Shares)
	s.plannedAt, s.totalledAt, s.urgent = s.owner.now, 0, false
	if s.owner.arming() {
		s.pause = protocol.Millis(crc32.ChecksumIEEE([]byte(s.stored().Feeder))) % replanSpread
	}
}

// limits lists the transformers that give less than they were asked for.
func (s *section) limits(offer *planner.Offer) []shard.Limit {
	var limits []shard.Limit
	for _, share := range offer.Shares {
		if share.Bound == planner.Unbound {
			continue
		}
		limit := shard.Limit{Transformer: s.members[share.Transformer], Asked: share.Asked, Firm: share.Firm, Reason: share.Bound.String()}
		if state := s.owner.state; state.Barred(state.Transformers[limit.Transformer], s.owner.now.Minute()) {
			limit.Reason = schema.ReasonRestorePending // the planner sees only devices that it cannot move
		}
		limits = append(limits, limit)
	}
	return limits
}

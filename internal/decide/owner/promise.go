package owner

import (
	"hash/crc32"
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// LaterOutlook implements planner.Section.
func (s *section) LaterOutlook(at protocol.Instant) *forecast.Outlook {
	return s.owner.models.LaterOutlook(s.stored().Feeder, s.owner.now, at)
}

// order puts an order in the planner's terms, and counts the enrolled homes in its scope.
func (s *section) order(order *shard.Order) (planned planner.Order, homes int) {
	o := s.owner
	planned = planner.Order{Event: order.Event, Start: order.Start, End: order.End, CeilingPct: order.CeilingPct}
	scope := s.members
	if t, ok := o.state.FindTransformer(order.Shed); ok && order.Shed != "" {
		scope, planned.Only, planned.Shed = []int32{t}, []int{o.transformers[t].position}, true
	}
	for _, t := range scope {
		homes += o.transformers[t].enrolled
	}
	planned.Ask = askOf(0, order.AskPerHome, homes)
	if e := o.state.Event(order.Event); e != nil {
		if share := e.Share(s.index); share != nil {
			current := *share
			if share.Revision < order.Revision {
				current = share.Revised(order)
			}
			setPromise(&planned, &current)
		}
	}
	return planned, homes
}

// askOf adds so much for each home to an ask, short of overflow.
func askOf(ask, perHome protocol.Watts, homes int) protocol.Watts {
	const mostAsked = 1 << 30
	return protocol.Watts(min(int64(ask)+int64(perHome)*int64(homes), mostAsked))
}

func setPromise(order *planner.Order, share *shard.Share) {
	order.Promised, order.Earlier = share.Firm, share.Earlier
}

// released returns the orders in force on the section, but for one event.
func (s *section) released(except protocol.EventID) []planner.Order {
	var orders []planner.Order
	for _, e := range s.owner.active {
		if e.Event != except && s.owner.state.Covers(&e.Order, s.index) {
			order, homes := s.order(&e.Order)
			s.owner.addMakeUp(&order, homes)
			orders = append(orders, order)
		}
	}
	return orders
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

// offer asks the planner what the section can give to an order, on top of the others.
func (s *section) offer(order *shard.Order) planner.Offer {
	planned, _ := s.order(order)
	return s.planner.Offer(s.owner.now, s, s.released(order.Event), planned)
}

// outdated returns an event whose latest revision the section has not yet answered, or nil.
// That is read from the state, so a new owner finishes what the last one began.
func (s *section) outdated() *shard.Event {
	for _, e := range s.owner.active {
		if share := e.Share(s.index); (share == nil || share.Revision < e.Revision) && len(s.members) > 0 && s.owner.state.Covers(&e.Order, s.index) {
			return e
		}
	}
	return nil
}

// catchUp makes a section's promise and first plans for an order that is new to it, or has been revised.
func (s *section) catchUp(e *shard.Event) {
	o, before := s.owner, e.Share(s.index)
	if before == nil && e.End > max(e.Start, o.now.Minute()) {
		s.promise(&e.Order, false)
		return
	}
	share := shard.Share{Revision: e.Revision, End: e.End}
	if before != nil {
		share = before.Revised(&e.Order)
		if e.End > before.End {
			share.Firm = s.offer(&e.Order).Firm
		}
	}
	orders := s.released(0)
	setPromise(&orders[slices.IndexFunc(orders, func(order planner.Order) bool { return order.Event == e.Event })], &share)
	s.urgent = true
	s.book(orders, s.planner.Replan(o.now, s, orders), &shard.Promise{Order: e.Order, Share: share}, nil)
}

// promise books a section's first plans for an order, with the offer that they make good.
func (s *section) promise(order *shard.Order, reserve bool) {
	offer := s.offer(order)
	share := shard.Share{Revision: order.Revision, End: order.End, Firm: offer.Firm}
	if reserve {
		share.Limits = s.limits(&offer)
	}
	orders := append(s.released(order.Event), planner.Order{Event: order.Event, End: order.End})
	s.urgent = true
	s.book(orders, offer.Proposals, &shard.Promise{Order: *order, Share: share, Reserve: reserve}, offer.Shares)
	s.plannedAt, s.totalledAt, s.urgent = s.owner.now, 0, false
	if s.owner.arming() {
		s.pause = protocol.Millis(crc32.ChecksumIEEE([]byte(s.stored().Feeder))) % replanSpread
	}
}

// limits lists the transformers that give less than they were asked for.
func (s *section) limits(offer *planner.Offer) []shard.Limit {
	var limits []shard.Limit
	for _, share := range offer.Shares {
		if share.Bound != planner.Unbound {
			limits = append(limits, shard.Limit{Transformer: s.members[share.Transformer], Asked: share.Asked, Firm: share.Firm, Reason: share.Bound.String()})
		}
	}
	return limits
}

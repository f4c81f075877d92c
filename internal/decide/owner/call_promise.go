package owner

import (
	"cmp"
	"hash/crc32"
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/model/season"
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
	planned.Preheat, planned.Pool, planned.Continues = o.state.Preheat(), order.Homes, order.Continues
	whole := order.Lists(s.stored().Feeder)
	for position, t := range s.members {
		if whole || o.state.InScope(order, t) {
			if homes += o.transformers[t].enrolled; !whole {
				planned.Only = append(planned.Only, position)
			}
		}
	}
	planned.Ask, planned.Replaces = s.askedOf(order, order.AskPerHome, homes), order.Replaces
	planned.Shape, planned.Peers, planned.KeepsPct = scheduleOf(order.Shaped(planned.Ask)), s.peers(order), order.KeepsPct
	if e := o.state.Event(order.Event); e != nil && e.Stage == shard.Admitted {
		planned.Warmed = e.WarmedFrom != 0
		// A raised ask was only a way to find promises. From then on each section aims at its own, or at the operator's ask.
		promised, _ := e.Promised(s.index).Peak()
		lacking := max(0, commitment.Watts(s.askedOf(order, order.Asked(), homes))-promised)
		planned.Ask = min(planned.Ask, narrow(promised+lacking*commitment.Watts(100-order.SparedPct)/100))
		planned.Shape = scheduleOf(order.Shaped(s.askedOf(order, order.Asked(), homes)))
	}
	if e := o.state.Event(order.Event); e != nil && order.Target != nil {
		planned.Ask, planned.Shape, planned.Followed = narrow(s.partOfTarget(e)), nil, true
	}
	if e := o.state.Event(order.Event); e != nil && e.Stage == shard.Admitted && e.Commitment(s.index) != nil {
		planned.Holdout = s.holdoutOf(e.LeftOut, e.Draw(s.index))
	}
	if old := o.state.Event(order.Replaces); old != nil && !old.Cut().Empty() && old.Commitment(s.index) != nil {
		replaced, _ := s.order(&old.Order)
		planned.Replaced = &replaced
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

// promiseOf undoes setPromise.
func promiseOf(order *planner.Order) (promised commitment.Profile) {
	until := order.End
	add := func(from protocol.Minute) {
		promised, until = promised.Plus(commitment.Flat(commitment.Span{From: from, Until: until}, commitment.Watts(order.PromisedAt(from)))), min(from, until)
	}
	for _, step := range slices.Backward(order.Earlier) {
		add(step.From)
	}
	add(order.Start)
	return promised
}

// admitted returns the orders in force on the section, but for one event. Each asks for what the section should aim at.
func (s *section) admitted(except protocol.EventID) []planner.Order {
	return s.ordersGiving((*shard.Event).Owed, except)
}

// giving says what a section is taken to give to an event: all that it has promised, or only what it owes.
type giving func(e *shard.Event, section int32) commitment.Profile

func (s *section) ordersGiving(gives giving, except protocol.EventID) []planner.Order {
	var orders []planner.Order
	for _, e := range s.owner.active {
		if e.Event == except || e.End <= e.Start || !s.owner.state.Covers(&e.Order, s.index) || s.owner.state.Idle(e, s.index) {
			continue
		}
		order, homes := s.order(&e.Order)
		if e.Target != nil {
			order.Shape = s.stepsOfTarget(e)
		}
		if len(e.Eased) > 0 {
			given := gives(e, s.index)
			most, _ := given.Peak()
			promised, _ := e.Promised(s.index).Peak()
			order.Ask = min(order.Ask, max(narrow(most), order.Ask-narrow(promised-most)))
			setPromise(&order, given, s.owner.state.Unanswered(&e.Order, s.index))
		}
		if s.owner.state.Capped(e, s.index) {
			keepToPromise(&order)
		} else if s.roomy(e, homes) {
			order.Ask, order.MakeUp = askOf(order.Ask, e.MakeUp, homes), askOf(0, e.MakeUp, homes)
			for i := range max(0, len(order.Shape)-1) {
				order.Shape[i].Watts = askOf(order.Shape[i].Watts, e.MakeUp, homes)
			}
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

// problemFor copies what is needed to work out an offer to an order, on top of all that the section has promised.
func (s *section) problemFor(errand *Errand, planned planner.Order) planner.Problem {
	return s.problem(errand, s.beside(planned)).Snapshot(planned)
}

// pledge puts an offer in a promise, and reports whether it may be made. If not, it makes both a promise of nothing:
// replicas would refuse the offer as often as it was made, and the section would get no further.
func (s *section) pledge(promise *shard.Promise, offer *planner.Offer) bool {
	o := s.owner
	promise.Firm, promise.Beside, promise.Capped = offer.Firm, offer.Beside, offer.Capped
	promise.Steps = offer.Steps
	promise.Unneeded, promise.Drag = o.unneeded(&promise.Order, offer), offer.Drag
	if o.state.Allows(promise, s.index, o.now.Minute()) == nil {
		return true
	}
	o.stats.BookingsRefused++
	*offer, promise.Firm, promise.Beside, promise.Capped = planner.Offer{Capped: true}, 0, nil, true
	return false
}

// unneeded returns the devices that an offer does not rest on, if a programme's limits make that matter.
func (o *Owner) unneeded(order *shard.Order, offer *planner.Offer) []grid.Slot {
	if limits := season.SeasonOf(o.state.Seasons, order.Start); limits == nil || !limits.Any() {
		return nil
	}
	return offer.Unneeded
}

// owes reports whether the section has yet to answer an event's latest revision.
func (s *section) owes(e *shard.Event) bool {
	c := e.Commitment(s.index)
	behind := c == nil && e.End > max(e.Start, s.owner.now.Minute()) || c != nil && c.Revision < e.Revision
	return behind && len(s.members) > 0 && s.owner.state.Covers(&e.Order, s.index)
}

// outdated returns an event that the section owes an answer, or nil. One that has been told its kW comes before one that will take what is left.
// That is read from the state, so a new owner finishes what the last one began.
func (s *section) outdated() (next *shard.Event) {
	for _, e := range s.owner.active {
		if !s.owes(e) {
			continue
		}
		if len(e.Shown) > 0 || s.owner.state.Unanswered(&e.Order, s.index).Empty() {
			return e
		}
		next = cmp.Or(next, e)
	}
	return next
}

// catchUp makes a section's promise and first plans for an order that is new to it, or has been revised.
func (s *section) catchUp(errand *Errand, from *footing, e *shard.Event) (work, then func()) {
	o := s.owner
	if e.Commitment(s.index) == nil {
		return s.promise(errand, &shard.Promise{Order: e.Order, Away: s.manyAway()}, new(Request))
	}
	promise := &shard.Promise{Order: e.Brief()}
	if from.urgent = true; o.state.Unanswered(&e.Order, s.index).Empty() {
		weigh, outgrows := s.outgrowsHoldout(errand, e)
		plan, book := s.replan(errand, from, promise)
		return inTurn(weigh, plan), func() {
			promise.Narrows = outgrows()
			book()
		}
	}
	x, orders, crew := s.extend(errand, &e.Order, true), s.admitted(0), s.planner
	promise.Away = s.manyAway()
	var proposals []planner.Proposal
	work = func() { proposals = planner.Solve(x.propose(orders), crew).Proposals }
	return work, func() {
		promise.Narrows = x.offer.Firm > 0 && s.needsSpares(e, x.offer.Firm, x.offer.Capacity)
		if !s.pledge(promise, &x.offer) {
			proposals, s.urgent = nil, true
			crew.Retry()
		}
		s.book(from, orders, proposals, promise, nil)
	}
}

// inTurn returns the work of doing two pieces, either of which may be nil.
func inTurn(first, second func()) func() {
	if first == nil {
		return second
	}
	return func() {
		if first(); second != nil {
			second()
		}
	}
}

// promise books a section's first plans for an order, with the offer that they make good.
func (s *section) promise(errand *Errand, promise *shard.Promise, r *Request) (work, then func()) {
	order := &promise.Order
	asked, _ := s.order(order)
	q, work := s.quote(errand, order, asked, r)
	return work, func() {
		from, offer := q.from, q.offerTo(asked)
		// Whoever asked does so again. The second time, a section that never rests loses only the transformers that have changed.
		if s.redone != order.Event && !s.fits(asked, from, offer.Proposals) {
			s.redone = order.Event
			return
		}
		s.keep(q)
		offer.Proposals = s.refitted(from, offer.Proposals)
		promise.Draw = q.draw
		if s.pledge(promise, &offer); promise.Reserve {
			promise.Limits, promise.Whole = s.limits(&offer), roomy(asked.Ask, offer.Firm)
		}
		orders := append(s.admitted(order.Event), planner.Order{Event: order.Event, End: order.End})
		s.book(from, orders, offer.Proposals, promise, offer.Shares)
		s.plannedAt, s.totalledAt, s.urgent = s.owner.now, 0, s.urgent && len(orders) > 1
		s.noteFirstPlans(order, &offer)
		if s.owner.arming() {
			s.pause = protocol.Millis(crc32.ChecksumIEEE([]byte(s.stored().Feeder))) % replanSpread
		}
	}
}

// reserve has first plans made and booked for an undecided event, or only its offer worked out.
func (s *section) reserve(r *Request) {
	o, order := s.owner, r.Reserve
	var from *footing
	s.offering = &Errand{books: s}
	s.offering.wanted = func() bool {
		e := o.state.Event(order.Event)
		undecided := e == nil || e.Stage == shard.Reserving && e.AskPerHome == order.AskPerHome && e.Commitment(s.index) == nil
		return undecided && (order.Shed != "" || !s.shedWaits()) && !s.barred() && s.outdated() == nil && (from == nil || s.standsOn(from))
	}
	s.offering.begin = func(errand *Errand) (work, then func()) {
		if from, r, s.offerBegunAt = s.footing(), o.superseding(r), o.now; r.Sounding {
			return s.sound(errand, r)
		}
		return s.promise(errand, &shard.Promise{Order: *order, Reserve: true}, r)
	}
	s.start(rankOf(order), s.offering)
}

// rankOf says how pressing an offer to an order is.
func rankOf(order *shard.Order) Rank {
	if order.Shed != "" {
		return Emergency
	}
	return Call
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

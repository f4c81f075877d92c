package planner

import (
	"slices"

	"northmere.example/rebound/internal/decide/planner/holds"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// The rest of the planner knows nothing of what timed holds give. Its orders are lowered by that, and its answers raised.

// heldGift is the watts that holds are sure to give an order, in the minutes of its latest promise and in any before.
type heldGift struct {
	event         protocol.EventID
	sure, earlier protocol.Watts
}

func (h *holdings) gifts() (gifts []heldGift) {
	for _, part := range h.parts {
		gifts = append(gifts, part.gift())
	}
	return gifts
}

func (part *heldPart) gift() heldGift {
	return heldGift{part.order.Event, measure.Watts(part.sure), measure.Watts(part.earlier)}
}

// less returns an order with a gift taken off. It still asks for something, so that it stays a cut.
func (o Order) less(gift heldGift) Order {
	lower := func(s protocol.Schedule, by, least protocol.Watts) (lowered protocol.Schedule) {
		for _, step := range s {
			if step.Watts != protocol.Free {
				step.Watts = max(step.Watts-by, min(least, step.Watts))
			}
			lowered = lowered.Then(step.From, step.Watts)
		}
		return lowered
	}
	if o.Ask = max(o.Ask-gift.sure, min(o.Ask, 1)); o.Promised > 0 {
		o.Promised = max(o.Promised-gift.sure, 0)
	}
	o.Shape, o.Earlier = lower(o.Shape, gift.sure, 1), lower(o.Earlier, gift.earlier, 0)
	return o
}

// less returns the problem with gifts taken off its orders.
func (p Problem) less(gifts []heldGift) Problem {
	if len(gifts) == 0 {
		return p
	}
	orders, now := slices.Clone(p.Asks), p.Now.Minute()
	var giving protocol.Watts
	for i, o := range orders {
		at := slices.IndexFunc(gifts, func(g heldGift) bool { return g.event == o.Event })
		if at < 0 {
			continue
		}
		if orders[i] = o.less(gifts[at]); o.cut().Has(now) && now < o.Earlier.End() {
			giving += gifts[at].earlier
		} else if o.cut().Has(now) {
			giving += gifts[at].sure
		}
	}
	// Steering then makes up for whatever holds are measured to give beyond their gifts, or short of them.
	if whole := p.Feedback; whole != nil {
		p.Feedback = func() Feedback {
			f := whole()
			f.Measured -= giving
			return f
		}
	}
	return p.with(orders)
}

// reachWithHolds is Reach for a section that has timed thermostats.
func reachWithHolds(p Problem, order Order) (protocol.Watts, *Sizing) {
	order.Ask, order.Shape, order.Promised, order.proposed = everything, nil, 0, true
	h := planHolds(p, &order, func(*Order) bool { return false })
	gift := h.partOf(&order).gift()
	rest, sizing := Reach(h.of(p).less(h.gifts()), order.less(gift))
	return max(0, rest+gift.sure), sizing
}

// partOf returns what holds give to the order that was seen to last, if that is the given one.
func (h *holdings) partOf(order *Order) *heldPart {
	if n := len(h.parts); n > 0 && h.parts[n-1].order.Event == order.Event && h.parts[n-1].order.Start == order.Start {
		return &h.parts[n-1]
	}
	return &heldPart{order: order}
}

// proposeWithHolds is Propose for a section that has timed thermostats.
func proposeWithHolds(p Problem, order Order) Offer {
	order.proposed = true
	// An extension's plans are made afterwards, by a replan.
	h := planHolds(p, &order, func(o *Order) bool { return o != nil && o.proposed && len(o.Earlier) == 0 })
	part := h.partOf(&order)
	gift := part.gift()
	offer := Propose(h.of(p).less(h.gifts()), order.less(gift))
	offer.Baseline = h.without(offer.Baseline)
	if order.Shed {
		return offer
	}
	rest := offer.Capacity
	if offer.Capacity = max(0, rest+measure.Watts(part.capacity)); part.share < 1 {
		offer.Capacity = min(offer.Capacity, protocol.Watts(float32(rest)/(1-part.share)))
	}
	offer.Firm, offer.Expected = min(max(0, offer.Firm+gift.sure), order.Ask), max(0, offer.Expected+max(gift.sure, measure.Watts(part.sure/holdsSure)))
	offer.Capacity, offer.Expected = max(offer.Capacity, offer.Firm), max(offer.Expected, offer.Firm)
	promisable := commitment.Span{From: max(order.Start, order.Earlier.End()), Until: order.End}
	if flat := commitment.Flat(promisable, commitment.Watts(max(gift.sure, -gift.sure))); len(order.Shape) > 0 && gift.sure > 0 {
		offer.Steps = offer.Steps.Plus(flat)
	} else if gift.sure < 0 {
		if offer.Steps = offer.Steps.Over(flat); offer.Firm == 0 {
			offer.Drag = offer.Drag.Plus(flat)
		}
	}
	offer.Later.Homes, offer.Later.RecoveredBy = offer.Later.Homes+part.later.Homes, max(offer.Later.RecoveredBy, part.later.RecoveredBy)
	h.addShares(&offer, &order, part, p.Section)
	if offer.Firm == 0 || offer.Unplanned {
		offer.Proposals = nil
	} else {
		offer.Proposals = h.merge(p.Section, offer.Proposals)
	}
	return offer
}

// without returns a load less the effect of the holds.
func (h *holdings) without(load protocol.Schedule) (less protocol.Schedule) {
	for i, step := range load {
		for position := range h.positions {
			if step.Watts != protocol.Free {
				step.Watts = max(0, step.Watts-measure.Watts(h.effects[position].Mean(step.From, load[i+1].From)))
			}
		}
		less = less.Then(step.From, step.Watts)
	}
	return less
}

// addShares divides an offer among its transformers again, with what each one's holds give.
func (h *holdings) addShares(offer *Offer, order *Order, part *heldPart, section Section) {
	given, homes := make([]float32, len(offer.Shares)), make([]int, len(offer.Shares))
	var held, total float32
	var view Transformer
	var allHomes int
	for i, share := range offer.Shares {
		if effect := h.effects[share.Transformer]; effect != nil {
			given[i] = max(0, -effect.Mean(order.Start, order.End))
		}
		section.Read(share.Transformer, &view)
		homes[i], allHomes, held = len(view.Homes), allHomes+len(view.Homes), held+given[i]
	}
	for i, share := range offer.Shares {
		given[i] = given[i]*max(part.sure, 0)/max(held, 1e-6) + measure.KW(share.Firm)
		total += given[i]
	}
	for i := range offer.Shares {
		share := &offer.Shares[i]
		if bound, found := part.bounds[share.Transformer]; found && 2*measure.KW(share.Firm) <= given[i] {
			share.Bound = bound
		}
		share.Asked = protocol.Watts(int64(order.Ask) * int64(homes[i]) / int64(max(allHomes, 1)))
		share.Firm = protocol.Watts(float32(offer.Firm) * given[i] / max(total, 1e-6))
		if share.Firm >= share.Asked || offer.Firm >= order.Ask && !share.Bound.local() {
			share.Bound = Unbound
		}
	}
}

// merge adds the holds that were made to the rest of the planner's proposals, which were made beside them.
func (h *holdings) merge(section Section, proposals []Proposal) []Proposal {
	var view Transformer
	var draft ledger.Draft
	for position := range section.Len() {
		own := h.booked[position]
		if own == nil {
			continue
		}
		i := slices.IndexFunc(proposals, func(p Proposal) bool { return p.Transformer == position })
		switch {
		case i < 0:
			i, proposals = len(proposals), append(proposals, *own)
		case proposals[i].Purpose == own.Purpose:
			proposals[i].Booking.Grants = slices.Concat(own.Booking.Grants, proposals[i].Booking.Grants)
		default:
			continue // they wait for the next round
		}
		// Its forecast may have a wider reserve than the one that the holds were tried under.
		section.Read(position, &view)
		booking := &proposals[i].Booking
		draft.Open(view.Ledger.Drawing(booking.Running, h.now), booking.Headroom, booking.Normal, h.now, h.now+ledger.Reach)
		draft.SpendsReserve = booking.SpendsReserve
		booking.Grants = slices.DeleteFunc(booking.Grants, func(g ledger.Grant) bool {
			_, fits := draft.Try(g.Account, g.Plan)
			return !fits
		})
		slices.SortFunc(booking.Grants, func(a, b ledger.Grant) int { return a.Account - b.Account })
	}
	return proposals
}

// replanWithHolds is replan. Holds are seen to in whole rounds alone.
func (c *Crew) replanWithHolds(p Problem) []Proposal {
	if !c.Due(p).Whole || !p.hasCuts() || !hasTimed(p.Section) {
		return c.replan(p.less(c.gifts))
	}
	h := planHolds(p, nil, func(*Order) bool { return true })
	// A change to an order has its cut sized again, so a slight one is not passed on.
	gifts := h.gifts()
	for i, gift := range gifts {
		at := slices.IndexFunc(c.gifts, func(old heldGift) bool { return old.event == gift.event })
		near := func(a, b protocol.Watts) bool { return max(a-b, b-a) <= max(a, -a)/20 }
		if at >= 0 && near(gift.sure, c.gifts[at].sure) && near(gift.earlier, c.gifts[at].earlier) {
			gifts[i] = c.gifts[at]
		}
	}
	c.gifts = gifts
	return h.merge(p.Section, c.replan(h.of(p).less(gifts)))
}

// expectWithHolds is Expect for a section that has timed thermostats.
func expectWithHolds(p Problem, order Order, frozen bool) Expectation {
	asked := order
	if asked.Ask = min(asked.Ask, max(order.Promised, order.Earlier.Peak())); frozen {
		asked.Ask = 0
	}
	h := planHolds(p, &asked, func(*Order) bool { return false })
	part := h.partOf(&order)
	h.parts = slices.DeleteFunc(slices.Clone(h.parts), func(other heldPart) bool { return other.order == part.order })
	expected := Expect(h.of(p).less(h.gifts()), order.less(part.gift()), frozen)
	var held, owed commitment.Profile
	for m := max(order.Start, expected.Seen.From); m < min(order.End, expected.Seen.Until); {
		span := commitment.Span{From: m, Until: min((m/holds.Slot+1)*holds.Slot, order.End)}
		kW := h.spare(&order, m, holdsSure)
		held, owed = held.Plus(commitment.Flat(span, commitment.Watts(measure.Watts(max(kW, 0))))), owed.Plus(commitment.Flat(span, commitment.Watts(measure.Watts(max(-kW, 0)))))
		m = span.Until
	}
	expected.Gives = expected.Gives.Plus(held).Over(owed)
	return expected
}

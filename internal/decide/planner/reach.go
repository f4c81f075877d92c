package planner

import "northmere.example/rebound/protocol"

// Reach returns the most that an admitted order could be promised for the minutes after its Earlier ones, in place of what they have.
// The problem has the other orders, whose promises it keeps. It makes no plans. As in an offer, the problem's sizing stands only if a simulation bears it out.
func Reach(p Problem, order Ask) (protocol.Watts, *Sizing) {
	if p.holds == nil && hasTimed(p.Section) {
		return reachWithHolds(p, order)
	}
	order.Ask, order.Shape, order.Promised, order.proposed = everything, nil, 0, true
	p.capacityOnly = true
	part := partFor(p.Section, p.Asks, &order, max(order.Start, order.Earlier.End()))
	n := around(part.of(p), order)
	whole, sizing := wholeOffer(p.Sized, func(at pitch) Offer { return n.weigh(order, at) })
	return whole.Capacity, sizing
}

package planner

import "northmere.example/rebound/protocol"

// Reach returns the most that an admitted order could be promised for the minutes after its Earlier ones, in place of what they have.
// The problem has the other orders, whose promises it keeps. It makes no plans.
func Reach(p Problem, order Ask) protocol.Watts {
	if p.holds == nil && hasTimed(p.Section) {
		return reachWithHolds(p, order)
	}
	order.Ask, order.Shape, order.Promised, order.proposed = everything, nil, 0, true
	part := partFor(p.Section, p.Asks, &order, max(order.Start, order.Earlier.End()))
	return around(part.of(p), order).weigh(order, pitch{aim: everything}).Capacity
}

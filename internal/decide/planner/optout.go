package planner

import (
	"slices"

	"northmere.example/rebound/internal/model/grid"
)

// within leaves out the orders that a home has opted out of, so that it still serves the others. One plan cannot
// span an opt-out, so of orders on both sides of one it keeps the earlier. If none would be left, it leaves out none.
func (s served) within(home *grid.Home) served {
	optedOut := func(part served) bool { return home.OptOuts.Overlaps(part.claim.From, part.claim.Until) }
	if !optedOut(s) {
		return s
	}
	orders := slices.DeleteFunc(slices.Clone(s.orders), func(o Order) bool {
		return o.End <= o.Start || !o.covers(s.position) || optedOut(servedBy([]Order{o}, s.position, s.now))
	})
	slices.SortStableFunc(orders, func(a, b Order) int { return int(a.End - b.End) })
	for ; len(orders) > 0; orders = orders[:len(orders)-1] {
		if part := servedBy(orders, s.position, s.now); !optedOut(part) {
			return part
		}
	}
	return s
}

package planner

import (
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// Holdout is the homes that an order leaves out at random. Its lists are sorted, and never changed in place.
type Holdout struct {
	// Homes may name those of other sections too.
	Homes []string
	// Transformers has the positions of those that are left out whole. Protection then has them as if there were no order.
	Transformers []int
}

// drawnFor leaves out the orders whose holdout a home is in. If no cut is left, the orders stay, and the home is spared them all.
func (s served) drawnFor(home *grid.Home) served {
	leavesOut := func(o Order) bool {
		_, found := slices.BinarySearch(o.Holdout.Homes, home.ID)
		return found
	}
	if !slices.ContainsFunc(s.orders, leavesOut) {
		return s
	}
	if part := servedBy(slices.DeleteFunc(slices.Clone(s.orders), leavesOut), s.position, s.now); len(part.standing) > 0 {
		return part.on(s.street)
	}
	s.spared = true
	return s
}

// Capacity returns the most that any ask would be promised, or about that.
func (s *Sizing) Capacity() protocol.Watts { return s.whole.Capacity }

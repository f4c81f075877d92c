// Package protection describes an order to keep transformers under their limits, with no event.
package protection

import (
	"math"
	"slices"

	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// ID numbers a cluster's orders from 1.
type ID int32

// Standing is the Until of an order that lasts until somebody ends it.
const Standing protocol.Minute = math.MaxInt32

// Order is one order, as the shards have it.
type Order struct {
	ID    ID    `wire:"1"`
	Scope Scope `wire:"2"`
	// Homes may be held for it from From. At Until they begin to be let go.
	From  protocol.Minute `wire:"3"`
	Until protocol.Minute `wire:"4"`
	// Limit, unless it is zero, bounds the whole load of its scope. Later has the changes to it, in order.
	Limit protocol.Watts `wire:"1050,since5"`
	Later Steps          `wire:"1240,since5"`
}

// Span returns the minutes in which the order is in force.
func (o *Order) Span() commitment.Span { return commitment.Span{From: o.From, Until: o.Until} }

// Scope selects transformers by name, so it takes in those that join a region or a feeder later. Each list is sorted. With none, it selects all.
type Scope struct {
	Regions []string `wire:"1"`
	// Feeders includes those that were in the regions when the order was given, since a transformer need not name its region.
	Feeders      []string `wire:"2"`
	Transformers []string `wire:"3"`
}

// Covers reports whether a transformer is in scope.
func (s *Scope) Covers(t *grid.Transformer) bool {
	has := func(names []string, name string) bool {
		_, found := slices.BinarySearch(names, name)
		return found
	}
	return len(s.Regions)+len(s.Feeders)+len(s.Transformers) == 0 || has(s.Regions, t.Region) || has(s.Feeders, t.Feeder) || has(s.Transformers, t.ID)
}

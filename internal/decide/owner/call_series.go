package owner

import (
	"slices"

	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
)

// A series is previewed as it would be booked: each peak on top of what those before it would be promised.

// Supposed is a call to take as admitted. Its order has the id that it would get.
type Supposed struct {
	Order shard.Order    `wire:"1"`
	Parts []SupposedPart `wire:"2"`
}

// SupposedPart is what one section would commit to.
type SupposedPart struct {
	// Transformer is the section's first, which names it in any shard.
	Transformer string `wire:"1"`
	// Promised and Unneeded are as in a commitment.
	Promised commitment.Profile `wire:"2"`
	Unneeded []grid.Slot        `wire:"3"`
	// Draw is its part of the holdout, or nil.
	Draw *shard.Draw `wire:"3300,since7"`
}

// forestalled is a section whose homes have been booked for some such calls.
type forestalled struct {
	planner.Section
	orders   []planner.Order
	unneeded [][]grid.Slot
}

func (s *section) suppose(calls []Supposed) (with forestalled) {
	for i := range calls {
		for _, part := range calls[i].Parts {
			if part.Transformer == s.firstTransformer() {
				order, _ := s.order(&calls[i].Order)
				setPromise(&order, part.Promised, commitment.Span{})
				most, _ := part.Promised.Peak()
				if order.Ask = narrow(most); part.Draw != nil {
					order.Holdout = s.holdoutOf(part.Draw.Homes, part.Draw)
				}
				with.orders, with.unneeded = append(with.orders, order), append(with.unneeded, part.Unneeded)
			}
		}
	}
	return with
}

func (s *section) firstTransformer() string { return s.owner.state.Transformers[s.members[0]].ID }

// Read implements planner.Section.
func (s forestalled) Read(position int, into *planner.Transformer) {
	s.Section.Read(position, into)
	for i, order := range s.orders {
		needed := func(d planner.Device) bool {
			_, unneeded := slices.BinarySearch(s.unneeded[i], into.Ledger.Accounts[d.Account].Slot)
			return !unneeded && (order.Only == nil || slices.Contains(order.Only, position))
		}
		cut := grid.Span{From: order.Start, Until: order.End}
		for _, home := range into.Homes {
			for j := range home.Devices {
				if d := &home.Devices[j]; d.Use != nil && d.Use.Allows(order.Event, cut) && slices.ContainsFunc(home.Devices, needed) {
					d.Use = d.Use.With(order.Event, cut)
				}
			}
		}
	}
}

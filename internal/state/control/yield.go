package control

import (
	"slices"

	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// YieldWanted is a revision whose consequences a shard has yet to tell. They wait for
// planning, so they are asked for apart from the order, and hold up no other change.
type YieldWanted struct {
	Event    protocol.EventID `wire:"1"`
	Revision int32            `wire:"2"`
	Shard    grid.Shard       `wire:"3"`
}

// wantYield asks an event's shards what its latest revision gives.
func (s *State) wantYield(e *event) {
	for _, id := range e.shards {
		s.desired.yields = append(s.desired.yields, YieldWanted{Event: e.order.Event, Revision: int32(len(e.revisions)), Shard: id})
	}
}

// YieldsWanted lists what the shards have yet to tell. It is valid until the next Apply.
func (s *State) YieldsWanted() []YieldWanted { return s.desired.yields }

// Added returns the minutes that a revision added to its event's cut.
func (s *State) Added(w YieldWanted) commitment.Span {
	e := s.event(w.Event)
	if e == nil || w.Revision < 2 || e.revision(w.Revision).byMin <= 0 {
		return commitment.Span{}
	}
	return commitment.Span{From: e.revision(w.Revision - 1).end, Until: e.revision(w.Revision).end}
}

// Yielded gives a shard's answer to a revision. It is safe to repeat. Only the coordinator makes one.
//
//wire:kind 30
type Yielded struct {
	YieldWanted `wire:"1"`
	Offer       commitment.Offer `wire:"2"`
}

func (y *Yielded) apply(s *State, _ *Command) (Outcome, error) {
	if i := slices.Index(s.desired.yields, y.YieldWanted); i >= 0 {
		s.desired.yields = slices.Delete(s.desired.yields, i, i+1)
		if e := s.event(y.Event); e != nil {
			e.revision(y.Revision).offer.Add(y.Offer)
		}
	}
	return Outcome{}, nil
}

package control

import (
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/protocol"
)

// Ease lets sections off what they promised in place of a recovery that is no longer expected. What the operator was promised stays. Only the coordinator makes one.
//
//wire:kind 1860 needs6
type Ease struct {
	Event protocol.EventID `wire:"1"`
	// Revision is that of the order which the shards were asked about. A later one makes it void.
	Revision int32 `wire:"2"`
	// Eased is as in an order.
	Eased commitment.Profile `wire:"3"`
}

func (x *Ease) apply(s *State, _ *Command) (Outcome, error) {
	if e := s.event(x.Event); e != nil && int(x.Revision) == len(e.revisions) {
		e.raises, e.order.Eased = e.raises+1, x.Eased
		s.orderChanged(e)
	}
	return Outcome{}, nil
}

package owner

import (
	"slices"

	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// scheduleOf puts a shaped ask in the planner's terms.
func scheduleOf(shape commitment.Profile) (schedule protocol.Schedule) {
	for i, step := range shape {
		if i == len(shape)-1 {
			return schedule.Then(step.From, protocol.Free)
		}
		schedule = schedule.Then(step.From, narrow(step.Watts))
	}
	return nil
}

// peers returns those of an order's peers that want something of the section.
func (s *section) peers(order *shard.Order) (peers []planner.Order) {
	for i := range order.Peers {
		if peer := &order.Peers[i]; s.owner.state.Covers(peer, s.index) {
			planned, _ := s.order(peer)
			// Where one peak must make up for other sections, so will the next.
			planned.Ask = narrow(commitment.Watts(planned.Ask) * commitment.Watts(order.AskPerHome) / commitment.Watts(max(order.Asked(), 1)))
			peers = append(peers, planned)
		}
	}
	return peers
}

// beside returns the orders that a new one must be planned on top of. One that has left room for others leaves it to this one.
func (s *section) beside(order planner.Order) []planner.Order {
	return s.besideGiving((*shard.Event).Promised, order)
}

func (s *section) besideGiving(gives giving, order planner.Order) []planner.Order {
	others := slices.DeleteFunc(s.ordersGiving(gives, order.Event), func(other planner.Order) bool { return other.Event == order.Replaces })
	for i := range others {
		if c := s.commitment(others[i].Event); c != nil && c.Capped && commitment.Touch(c.Cut, commitment.Span{From: order.Start, Until: order.End}) {
			keepToPromise(&others[i])
		}
	}
	return others
}

func keepToPromise(order *planner.Order) {
	if order.Ask = order.Promised; len(order.Shape) > 0 {
		order.Ask = max(order.Ask, order.Earlier.Peak())
	}
}

// withEpisodes completes what the planner knows of a device's episodes.
func (o *Owner) withEpisodes(slot grid.Slot, d planner.Device) planner.Device {
	if plan := o.state.Account(slot).Newest(); plan != nil {
		if d.CutEnd = plan.CutEnd; len(plan.Earlier) > 0 && d.Abilities == 0 && !d.Declared {
			d.Abilities = protocol.Episodes // it has yet to be heard by this owner
		}
	}
	return d
}

package owner

import (
	"slices"

	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// askedOf returns what an order asks of a section with so many homes in its scope, at so much for each. The operator
// asked for a total, so homes that have been enrolled since the call add no more than that lacked, or than has been promised.
func (s *section) askedOf(order *shard.Order, perHome protocol.Watts, homes int) protocol.Watts {
	all, e := askOf(0, perHome, homes), s.owner.state.Event(order.Event)
	if e == nil || !e.Totalled || e.HomesAtCall == len(s.owner.state.Homes) {
		return all
	}
	promised, _ := e.Promised(s.index).Peak()
	former := commitment.Watts(askOf(0, perHome, homes-s.newcomers(e)))
	return min(all, narrow(max(promised, former+e.Lacking)))
}

// newcomers counts the section's homes in an event's scope that the shard did not have at the call, and that came from no other.
func (s *section) newcomers(e *shard.Event) (n int) {
	state := s.owner.state
	moved := func(slot grid.Slot) bool { return state.Devices[slot].Arrived != 0 }
	for _, t := range s.members {
		if !state.InScope(&e.Order, t) {
			continue
		}
		for _, i := range s.owner.transformers[t].homes {
			if home := &state.Homes[i]; int(i) >= e.HomesAtCall && home.Standing == shard.Enrolled && !slices.ContainsFunc(home.Devices, moved) {
				n++
			}
		}
	}
	return n
}

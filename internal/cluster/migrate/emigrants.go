package migrate

import (
	"slices"

	"northmere.example/rebound/internal/cluster/migrate/old/codec"
	old "northmere.example/rebound/internal/cluster/migrate/old/shard"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// Before format 3, a home that moved to another shard joined the events of its plans there, and stayed in them here too.

// dropEmigrants takes such homes out of those events here. Their overrides did not go along, so those stay marked.
func dropEmigrants(s *old.State) {
	left := map[string][]protocol.EventID{}
	for i := range s.Homes {
		var handover old.Handover
		if len(s.Homes[i].Handover) == 0 || codec.Decode(s.Homes[i].Handover, &handover) != nil {
			continue // converting the home says that it is damaged
		}
		for _, t := range handover.Travellers {
			for _, plan := range t.Account.Plans {
				left[t.Device.ID] = append(left[t.Device.ID], plan.Events...)
			}
		}
	}
	for slot := range s.Devices {
		if s.Devices[slot].Standing != old.Gone {
			continue
		}
		for _, id := range left[s.Devices[slot].ID] {
			if e := s.Event(id); e != nil {
				unmark(e.Planned, slot)
				unmark(e.Armed, slot)
			}
		}
	}
}

func unmark(set old.SlotSet, slot int) {
	if slot/64 < len(set) {
		set[slot/64] &^= 1 << (slot % 64)
	}
}

// tallyEmigrants goes on counting the overrides that dropEmigrants left behind.
func tallyEmigrants(s *shard.State) {
	for i := range s.Homes {
		if s.Homes[i].Standing != shard.Gone {
			continue
		}
		for _, e := range s.Events {
			if slices.ContainsFunc(s.Homes[i].Devices, func(slot grid.Slot) bool { return e.Overrode.Has(slot) && !e.Planned.Has(slot) }) {
				e.Tally.Overriding++
			}
		}
	}
}

package forecast

import (
	"maps"
	"slices"

	"northmere.example/rebound/internal/model/grid"
)

// Members is a section's transformers by id, each with its devices' slots in order.
type Members map[string][]grid.Slot

// Members returns those whose models a save has. A nil save has none.
func (s *Saved) Members() Members {
	if s == nil {
		return nil
	}
	members := Members{}
	for i := range s.Transformers {
		t := &s.Transformers[i]
		slots := make([]grid.Slot, len(t.Devices))
		for j := range t.Devices {
			slots[j] = t.Devices[j].Slot
		}
		slices.Sort(slots)
		members[t.ID] = slots
	}
	return members
}

// HasOnly reports whether a feeder's section has exactly these members now.
func (m *Models) HasOnly(feeder string, members Members) bool {
	present := Members{}
	if s := m.section(feeder); s != nil {
		for _, t := range s.transformers {
			present[t.id] = slices.Sorted(slices.Values(t.slots))
		}
	}
	return maps.EqualFunc(present, members, slices.Equal)
}

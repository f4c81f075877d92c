package forecast

import (
	"slices"

	"northmere.example/rebound/internal/base/wire"
)

// What is learned of the weather, the meters and the residents is kept by section. It is no property of a feeder's name,
// so it follows the transformers when they are given another.

// memory returns what a section has learned as a whole. It shares the section's lists.
func (s *section) memory() *savedSection {
	saved := &savedSection{Feeder: s.feeder, sectionMemory: s.sectionMemory}
	for _, z := range s.zones {
		saved.Zones = append(saved.Zones, savedZone{z.weather.Zone, z.zoneMemory})
	}
	return saved
}

// restore takes back what memory gave.
func (s *section) restore(saved *savedSection) {
	s.sectionMemory, s.prepared = saved.sectionMemory, false
	for _, z := range saved.Zones {
		s.zone(z.Name).zoneMemory = z.zoneMemory
	}
	s.airNewZones()
}

// duplicate returns a copy of a section's own memory that shares nothing with it.
func duplicate(from *savedSection) *savedSection {
	var copied Saved
	if err := wire.Decode(wire.Append(nil, &Saved{savedSection: savedSection{sectionMemory: from.sectionMemory, Zones: from.Zones}}), &copied); err != nil {
		panic("forecast: a section's memory does not read back: " + err.Error())
	}
	return &copied.savedSection
}

// inherit prepares a section for a transformer that is about to leave another for it.
func (s *section) inherit(t *transformer) {
	from := t.section
	switch {
	case len(s.transformers) == 0:
		s.takeAfter(from.memory())
		s.passed = dayOfLoad{}
	case !slices.ContainsFunc(s.transformers, func(member *transformer) bool { return member.zone.weather == t.zone.weather }):
		s.zone(t.zone.weather.Zone).zoneMemory = duplicate(from.memory()).Zones[t.zone.index].zoneMemory
	}
	// Its part of the day's load goes too, or the peak that bounds a recovery would be that of other transformers.
	from.prepareSites()
	share := t.size() / max(from.size(), 1)
	for i := range from.passed {
		old, own := &from.passed[i], &s.passed[i]
		part := share * old.load.value
		if old.load.value -= part; own.start < old.start {
			*own = blockOfLoad{old.start, mean{count: old.load.count}}
		}
		if own.start == old.start {
			own.load.value += part
		}
	}
}

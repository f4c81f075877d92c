package forecast

import (
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// mostHouseholds is how many typical homes' load one home can be believed to have.
const mostHouseholds = 10

// household is the devices of a home that has a battery.
type household struct {
	// heaters has its appliances too, after those that warm it. All their draw is known, and none is the household's.
	heaters, batteries []grid.Slot
	inverters          float32 // the batteries' ratings together
}

// groupHomes counts a transformer's homes and batteries, and tells each battery what else is in its home.
func (s *section) groupHomes(t *transformer, homes map[string]*household) {
	clear(homes)
	devices := s.models.devices
	for _, slot := range t.slots {
		if d := &devices[slot]; d.plant.Heats() {
			_, seen := homes[d.home]
			homes[d.home], d.first = nil, !seen
		}
	}
	for _, slot := range t.slots {
		if d := &devices[slot]; d.plant.Kind.Supplies() {
			h, seen := homes[d.home]
			if h == nil {
				h = new(household)
			}
			h.batteries, h.inverters = append(h.batteries, slot), h.inverters+d.plant.Rated
			homes[d.home], d.housemates, d.first = h, h, !seen
			s.batteries++
		}
	}
	for _, slot := range t.slots {
		if h := homes[devices[slot].home]; h != nil && devices[slot].plant.Heats() {
			h.heaters = append(h.heaters, slot)
		}
	}
	for _, slot := range t.slots {
		if d := &devices[slot]; d.appliance != nil {
			h, seen := homes[d.home]
			if h != nil {
				h.heaters = append(h.heaters, slot)
			}
			homes[d.home], d.first, s.appliances = h, !seen, append(s.appliances, slot)
		}
	}
	t.homes = int32(len(homes))
}

// rebaseHouseholds keeps the watts that batteries have seen in their homes, when homes come or go and the typical one changes.
func (s *section) rebaseHouseholds(now protocol.Instant) {
	var other float32
	for _, t := range s.transformers {
		other += t.otherNow(now)
	}
	s.perHome, s.regrouped = other/max(s.size(), 1), false
	for _, t := range s.transformers {
		for _, slot := range t.slots {
			if d := &s.models.devices[slot]; d.typicalWatts > 0 && s.perHome > 0 {
				d.household.value, d.typicalWatts = min(d.household.value*d.typicalWatts/s.perHome, mostHouseholds), s.perHome
			}
		}
	}
}

// heaters yields the heaters of a battery's home.
func (d *device) heaters(yield func(*device) bool) {
	for _, slot := range d.housemates.heaters {
		if !yield(&d.transformer.section.models.devices[slot]) {
			return
		}
	}
}

// heatersAre reports whether all the heaters of a battery's home pass a test.
func (d *device) heatersAre(test func(*device) bool) bool {
	for heater := range d.heaters {
		if !test(heater) {
			return false
		}
	}
	return true
}

// heatersHeard reports whether the draw of every heater in a battery's home is known.
func (d *device) heatersHeard(now protocol.Instant) bool {
	return d.heatersAre(func(h *device) bool { return !h.silent(now) && !h.energy.Unmeasured() })
}

// share returns the part of its home's load that falls to a battery.
func (d *device) share() float32 { return d.plant.Rated / d.housemates.inverters }

// houseLoad returns what a battery's home draws. The load that it reports has the home's other batteries in it.
func (d *device) houseLoad() float32 {
	load := float32(d.homeLoad + d.lastPower())
	for _, slot := range d.housemates.batteries {
		load -= float32(d.transformer.section.models.devices[slot].lastPower())
	}
	return load
}

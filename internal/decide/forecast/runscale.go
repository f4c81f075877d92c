package forecast

import (
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// Run time says nothing of what a compressor draws. But in an hour in which one happened to run longer, its transformer's meter read
// more by just that much. So its history shows it.

const (
	// usualCompressor is the share of its nameplate that a single-speed compressor draws in heating weather, by OCHRE's curves.
	usualCompressor = 0.8
	// usualWeight is the squared kW of chance that weigh as much as that guess: it is good to a tenth, and the rest of a street's chance is 2 kW.
	usualWeight = 2 * 2 / (0.1 * 0.1)
)

// fitRunScale finds how many times their usual draw the section's timed heat pumps of one speed have.
func (s *section) fitRunScale() {
	var changes []runChange
	for _, t := range s.transformers {
		changes = t.appendRunChanges(changes)
	}
	// What all ran longer in one hour is the weather's doing, which moves heaters with no history too. Only the rest is chance.
	all := map[protocol.Minute]runChange{}
	for _, c := range changes {
		all[c.at] = runChange{ran: all[c.at].ran + c.ran, rated: all[c.at].rated + c.rated}
	}
	together, squares := float32(usualWeight), float32(usualWeight)
	for _, c := range changes {
		chance := c.ran - c.rated*all[c.at].ran/all[c.at].rated
		together, squares = together+chance*c.metered, squares+chance*c.ran
	}
	s.runExcess = min(max(together/max(squares, usualWeight), 0.6), 1.5) - 1
}

// runChange sets an hour against the one before, and against the same two a day earlier. The homes' habits then cancel.
type runChange struct {
	at                  protocol.Minute
	ran, metered, rated float32
}

func (t *transformer) appendRunChanges(changes []runChange) []runChange {
	var own []*device
	var rated float32
	for _, slot := range t.slots {
		if d := &t.section.models.devices[slot]; d.scaledByMeters() && t.importedOf(d.id) != nil {
			own, rated = append(own, d), rated+d.plant.Rated
		}
	}
	if rated == 0 {
		return changes
	}
	hours := t.runHours(own)
	for i := hoursPerDay + 1; i < len(hours); i++ {
		if a, b, c, d := hours[i], hours[i-1], hours[i-hoursPerDay], hours[i-hoursPerDay-1]; a.known && b.known && c.known && d.known {
			changes = append(changes, runChange{t.kept.start(i), a.ran - b.ran - c.ran + d.ran, a.metered - b.metered - c.metered + d.metered, rated})
		}
	}
	return changes
}

// runHour has the kW that some heat pumps' run time usually means, and what the meter read beyond all other devices.
type runHour struct {
	ran, metered float32
	known        bool
}

func (t *transformer) runHours(own []*device) []runHour {
	hours := make([]runHour, len(t.kept.hours))
	for i := range hours {
		other, known := t.kept.hours[i].other()
		hours[i] = runHour{metered: other / 1000, known: known && t.kept.hours[i].imported}
	}
	for _, d := range own {
		past := t.importedOf(d.id)
		for i := range hours {
			watts, known := past.at(t.kept.start(i))
			h := &hours[i]
			h.ran, h.metered, h.known = h.ran+d.usualTimedScale()*watts/1000, h.metered+watts/1000, h.known && known
		}
	}
	return hours
}

func (d *device) scaledByMeters() bool {
	return d.timed != nil && d.plant.Kind == grid.HeatPump && !d.abilities.Has(protocol.Varies)
}

func (d *device) usualTimedScale() float32 {
	return usualCompressor + usualDefrost*d.plant.Strips/d.plant.Rated
}

// timedScale is scale for a timed thermostat, whose watts are its run time and its nameplate.
func (d *device) timedScale() float32 {
	if !d.scaledByMeters() {
		return 1
	}
	return (1 + d.transformer.section.runExcess) * d.usualTimedScale()
}

package forecast

import (
	"northmere.example/rebound/internal/decide/forecast/thermal"
	"northmere.example/rebound/internal/decide/intake"
	"northmere.example/rebound/internal/model/grid"
)

// setNameplate takes other ratings for the same kind of device. The house and its residents are as they were, so all that is
// known of them stays. So does what the heater has shown of itself, if the new rating is a correction that agrees with it.
func (d *device) setNameplate(n thermal.Plant) {
	was := d.nameplate
	if n == was {
		return
	}
	// A device is believed up to twice its rating.
	if d.nameplate = n; n.Most() > 2*was.Most() {
		d.acquit()
	}
	if !n.Heats() {
		if d.habit != nil {
			d.habitRated = d.habitScale()
		}
		d.plant = n
		return
	}
	seen := d.unit.most
	if n.Strips != was.Strips || max(n.Rated-seen, seen-n.Rated) > max(was.Rated-seen, seen-was.Rated) {
		d.unit = unit{}
	}
	before := d.plant.Rated
	d.rerate()
	const veryDifferent = 2
	d.unit.corrected = d.unit.corrected || max(before/d.plant.Rated, d.plant.Rated/before) > veryDifferent
	d.plant.Strips = d.learnedPlant().Strips
}

// followNewRatings starts a zone's typical house again if most of those that it comes from have been given very different ratings.
// It is in terms of the old ones, and each house would explain the gap in its loss by a mass that it does not have.
func (s *section) followNewRatings(z *zone) {
	var taught, corrected [grid.HeatingKinds]int
	s.eachHeater(z, func(d *device) {
		if !d.evidence.Empty() || d.upkeep.used {
			if taught[d.class()]++; d.unit.corrected {
				corrected[d.class()]++
			}
		}
		d.unit.corrected = false
	})
	for kind := range taught {
		if guess := thermal.TypicalHouse(grid.Kind(kind)); 2*corrected[kind] > taught[kind] {
			z.typical[kind].Loss, z.typical[kind].Warming = guess.Loss, guess.Warming
		}
	}
}

// acquit takes back what was made of a device while its true draw was not believed.
func (d *device) acquit() {
	if d.energy.Acquit(intake.Rating{Most: d.most(), Supplies: d.plant.Kind.Supplies()}) {
		d.Drawn, d.Supplied, d.Power = d.energy.Drawn.Total, d.energy.Supplied.Total, d.energy.Power
		d.lesson, d.sweptEnergy = checkpoint{}, d.Drawn-d.Supplied
		d.conduct = conduct{cooling: d.conduct.cooling, startsAt: d.conduct.startsAt}
	}
}

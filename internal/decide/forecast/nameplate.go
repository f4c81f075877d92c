package forecast

import (
	"northmere.example/rebound/internal/decide/intake"
	"northmere.example/rebound/internal/model/grid"
)

// setNameplate takes other ratings for the same kind of device. The house and its residents are as they were, so all that is
// known of them stays. So does what the heater has shown of itself, if the new rating is a correction that agrees with it.
func (d *device) setNameplate(n plant) {
	was := d.nameplate
	if n == was {
		return
	}
	// A device is believed up to twice its rating.
	if d.nameplate = n; n.most() > 2*was.most() {
		d.acquit()
	}
	if !n.heats() {
		if d.habit != nil {
			d.habitRated = d.habitScale()
		}
		d.plant = n
		return
	}
	seen := d.unit.most
	if n.strips != was.strips || max(n.rated-seen, seen-n.rated) > max(was.rated-seen, seen-was.rated) {
		d.unit = unit{}
	}
	before := d.plant.rated
	d.rerate()
	const veryDifferent = 2
	d.unit.corrected = d.unit.corrected || max(before/d.plant.rated, d.plant.rated/before) > veryDifferent
	d.plant.strips = d.learnedPlant().strips
}

// followNewRatings starts a zone's typical house again if most of those that it comes from have been given very different ratings.
// It is in terms of the old ones, and each house would explain the gap in its loss by a mass that it does not have.
func (s *section) followNewRatings(z *zone) {
	var taught, corrected [grid.Battery]int
	s.eachHeater(z, func(d *device) {
		if !d.evidence.empty() || d.upkeep.used {
			if taught[d.plant.kind]++; d.unit.corrected {
				corrected[d.plant.kind]++
			}
		}
		d.unit.corrected = false
	})
	for kind := range taught {
		if guess := typicalHouse(grid.Kind(kind)); 2*corrected[kind] > taught[kind] {
			z.typical[kind].loss, z.typical[kind].warming = guess.loss, guess.warming
		}
	}
}

// acquit takes back what was made of a device while its true draw was not believed.
func (d *device) acquit() {
	if d.energy.Acquit(intake.Rating{Most: d.most(), Supplies: !d.plant.heats()}) {
		d.Drawn, d.Supplied, d.Power = d.energy.Drawn.Total, d.energy.Supplied.Total, d.energy.Power
		d.lesson, d.sweptEnergy = checkpoint{}, d.Drawn-d.Supplied
		d.conduct = conduct{cooling: d.conduct.cooling, startsAt: d.conduct.startsAt}
	}
}

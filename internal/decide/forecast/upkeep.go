package forecast

import "northmere.example/rebound/internal/decide/forecast/thermal"

// lightAir is the exchange from which a house's air follows its walls within a cycle.
const lightAir = 0.5

// upkeep is the heat that a house has lately used, and the degree-hours that it stood above its balance temperature.
//
// Lessons of five minutes teach a loss quickly, but only where the house warms as one and its heater is on or off.
// Elsewhere they take a sunny afternoon for the house's nature, so the loss comes from these totals, and only the rest from lessons.
type upkeep struct {
	hours float32 `wire:"1"`
	heat  float32 `wire:"2"`
	lift  float32 `wire:"3"`
	rise  float32 `wire:"5"` // in its temperature meanwhile
	used  bool    `wire:"4"`
}

func (u *upkeep) add(hours, heat, lift float32) {
	u.hours, u.heat, u.lift = u.hours+hours, u.heat+heat, u.lift+lift
}

func (u *upkeep) fade(keep float32) {
	u.hours, u.heat, u.lift, u.rise = keep*u.hours, keep*u.heat, keep*u.lift, keep*u.rise
}

// chooseUpkeep turns to the totals for good, once the house is seen to need that.
func (d *device) chooseUpkeep() {
	u := &d.upkeep
	if u.used || !d.modulates() && d.house.Exchange < lightAir {
		return
	}
	if u.hours < hoursPerDay && d.normalError < wellKnown && d.class() != lockedOut {
		// What it knows came before its totals were kept, or faster than they can show it.
		const lift = 30 * hoursPerDay
		u.add(hoursPerDay, d.house.Loss*lift, lift)
	}
	// A week of run time can disagree with the loss by a fifth, which would pass for heat that warmed nothing.
	if u.used = true; d.modulates() || d.timed != nil {
		d.evidence = thermal.Evidence{}
	} else {
		d.evidence.DropLift(float64(d.house.Loss))
	}
}

// allEvidence adds a house's upkeep to its evidence, if that is used.
func (d *device) allEvidence() thermal.Evidence {
	e, u := d.evidence, d.upkeep
	if u.used && u.lift > 0 && d.house.Warming > 0 {
		// Sun and walls move one hour's heat by about hourError, and a week's by weekError.
		const hourError = 0.15
		stored := u.rise / d.taught().deep().Warming
		heat := max(u.heat-stored, 0)
		e.Add(heat, u.lift, 0, 0, d.house.Warming*(max(heat, d.house.Loss*u.lift)*max(hourError/sqrt(u.hours), weekError)+max(stored, -stored)/2))
	}
	return e
}

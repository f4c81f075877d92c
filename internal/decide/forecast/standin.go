package forecast

import (
	"northmere.example/rebound/internal/decide/forecast/thermal"
	"northmere.example/rebound/internal/decide/intake"
	"northmere.example/rebound/protocol"
)

// standIn takes the place of watts that are not a heater's own present draw. It is worked out each minute from the plan and
// the room, and held to whatever total there is. Everything else reads it as the device's report, and so needs no cases.
type standIn struct {
	// why is DeviceAveragedPower, DeviceLateFigures, DeviceSharedMeter or DeviceNoMeter, or Sound if the device's own figures are used.
	why     intake.Reason   `wire:"1"`
	foundAt protocol.Minute `wire:"2"` // when that last showed
	// drawn stands for its lifetime total, and counted is the reported total that has been taken into that.
	drawn   float64            `wire:"3"`
	counted protocol.WattHours `wire:"4"`
	// Since that total moved, it is supposed to have used so many watt-hours, and its caps have allowed so many.
	supposed float32 `wire:"5"`
	allowed  float32 `wire:"6"`
	// owed is what the totals have shown beyond what was supposed, and excess what they have beyond its caps.
	owed   float32 `wire:"7"`
	excess float32 `wire:"8"`
	heads  uint8   `wire:"9"` // that share its meter
	// lowest and highest are the draws that it has shown.
	lowest  float32 `wire:"1377,since6"`
	highest float32 `wire:"1378,since6"`

	allowedFor protocol.Minute `wire:"-"` // the minutes running for which it could have run
}

// inferred reports whether a stand-in gives the device's watts and total.
func (d *device) inferred() bool { return d.standIn.why != intake.Sound }

// infer turns to a stand-in. What the false watts taught of the unit and its house is dropped, but for the totals.
func (d *device) infer(why intake.Reason, now protocol.Minute) {
	if s := &d.standIn; s.why != why {
		if !d.inferred() {
			d.unlearn()
			d.upkeep.used = true
		}
		if d.upkeep.hours < hoursPerDay || d.upkeep.heat == 0 {
			d.upkeep = upkeep{used: true}
		}
		*s = standIn{why: why, drawn: float64(d.Drawn), allowed: unlimited}
	}
	d.standIn.foundAt = now
}

// unlearn drops what false watts have taught of the unit, its house and its conduct.
func (d *device) unlearn() {
	d.unit = unit{}
	d.rerate()
	d.evidence, d.otherStage, d.lesson, d.conduct = thermal.Evidence{}, nil, checkpoint{}, conduct{cooling: d.conduct.cooling}
}

// goByTotal takes word that a heater's watts are late, and its total is not. That is better than any stand-in.
func (d *device) goByTotal() {
	if why := d.standIn.why; why != intake.DeviceSharedMeter && why != intake.DeviceLateFigures {
		d.unlearn()
		d.believe()
	}
}

// believe goes back to the device's own figures.
func (d *device) believe() {
	d.standIn, d.lesson = standIn{}, checkpoint{}
	d.Drawn, d.Power = d.energy.Drawn.Total, d.energy.Power
	d.sweptEnergy = d.Drawn - d.Supplied
}

// mayDraw returns the most that its plan lets its main stage draw now.
func (d *device) mayDraw(plan *protocol.Plan) float32 {
	if limit := d.binding(plan); limit != protocol.Free {
		return min(float32(limit), d.plant.Rated)
	}
	return d.plant.Rated
}

// supposeDraw returns a heater's likeliest draw, going by its plan and its room. It is for one call a minute.
func (d *device) supposeDraw(plan *protocol.Plan) float32 {
	most := d.mayDraw(plan)
	if d.conduct.defiedAt != 0 {
		most = d.plant.Rated
	}
	shown := d.showsTrend(count(&d.standIn.allowedFor, most > 0))
	half, offset := d.transformer.zone.deadband()/2, d.temperature()-celsius(d.setpoint)
	// A hold leaves a thermostat calling.
	switch calling := offset < -half || d.Mode != protocol.ModeNormal && offset < half; {
	case most == 0 || shown && d.seenCooling():
		return 0
	case calling:
		return most
	case shown:
		return most * d.heatShown()
	}
	return min(d.normal, most)
}

// followStandIn takes a new report of a heater that shares no meter.
func (d *device) followStandIn(now protocol.Instant, plan *protocol.Plan) {
	s := &d.standIn
	if s.why == intake.DeviceSharedMeter {
		return
	}
	switch {
	case d.energy.Averaged():
		d.infer(intake.DeviceAveragedPower, now.Minute())
	case d.inferred() && s.why != intake.DeviceNoMeter && now.Minute()-s.foundAt > retryAfter, s.why == intake.DeviceNoMeter && !d.off(float32(d.energy.Power)):
		d.believe()
	case s.why == intake.DeviceNoMeter && d.energy.Drawn.Total != 0 && d.undisturbed(now):
		// It has a meter, so it is burning something else, and no plan is left that could chill its home.
		d.believe()
		d.conduct.stopped = true
	}
	if !d.inferred() {
		return
	}
	// What is owed is made up over the next hour, and only where the plan lets it run.
	supposed, during := d.supposeDraw(plan), hours(min(d.At.Sub(d.sweptAt), SilentAfter))
	power := min(max(supposed+s.owed, supposed/2), 2*supposed, d.most())
	s.owed, s.supposed = s.owed-(power-supposed)*during, s.supposed+supposed*during
	if s.allowed += d.mayDraw(plan) * during; d.binding(plan) == protocol.Free {
		s.allowed += d.plant.Strips * during
	} else if d.lateness.lingers() && (!d.seenWarming() || s.why == intake.DeviceLateFigures && !d.seesFinely()) {
		s.allowed = max(s.allowed, d.most()*during) // its total may be late
	}
	d.squareWithTotal(now.Minute())
	d.standFor(power, power*during)
}

// squareWithTotal compares what was supposed, and what was allowed, with the total when that moves.
func (d *device) squareWithTotal(now protocol.Minute) {
	s, shown := &d.standIn, d.energy.Drawn.Shown()
	rise, unheard := float32(shown-s.counted), d.At.Sub(d.sweptAt) > SilentAfter
	switch {
	case s.counted == 0 || rise < 0 || !unheard && rise > intake.LargestStep(d.most()) || d.energy.Estimated():
		s.counted, s.supposed, s.allowed = shown, 0, unlimited
		return
	case rise == 0 && unheard:
		s.allowed = unlimited
		return
	case rise == 0:
		return
	case unheard:
		s.drawn += float64(max(rise-s.supposed, 0))
		s.counted, s.supposed, s.allowed = shown, 0, unlimited
		return
	case s.allowed < unlimited: // the whole of this step was watched
		s.owed = min(max(s.owed+rise-s.supposed, -d.most()), d.most())
		s.excess = max(s.excess+rise-overstated*s.allowed, 0)
	}
	if s.excess > d.plant.Rated*defiantMinutes/60 {
		if !d.chilled() {
			d.conduct.defy(now, rise, s.allowed)
		}
		s.excess = 0
	}
	s.counted, s.supposed, s.allowed = shown, 0, 0
}

// standFor gives the device the watts and the watt-hours that have been worked out for it.
func (d *device) standFor(power, energy float32) {
	d.standIn.drawn += float64(energy)
	d.Power, d.Drawn = protocol.Watts(power), protocol.WattHours(d.standIn.drawn)
}

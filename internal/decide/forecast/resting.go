package forecast

import "northmere.example/rebound/protocol"

// A thermostat need not keep its reading at its setpoint. A unit high on a wall reads warm and allows for that,
// and one that heats water may give the water's setpoint. So the models go by where each room rests with no plan.

const (
	// leastOffset is the degrees from its setpoint at which a room must rest for that to be more than a lopsided swing.
	leastOffset = 0.9
	// offsetStep is the degrees by which an offset must move before the models follow it.
	offsetStep = 0.3
	// widestOffset is the most degrees for which the setpoint is still taken to be the room's.
	widestOffset = 5
	// fewestRuns show where a room rests.
	fewestRuns                     = 2
	longestDefrost protocol.Minute = 12
)

// restingPoint is what a heater has shown of where it keeps its room.
type restingPoint struct {
	// given is the setpoint that it last reported, and offset how far above that the models take its aim to be.
	given  protocol.CentiC `wire:"1"`
	offset protocol.CentiC `wire:"2"`
	// runs is the room's mean degrees above given, in the last few runs that its thermostat was in charge of.
	runs mean `wire:"3"`
	// past is the temperature at which its history kept steady, or zero.
	past protocol.CentiC `wire:"4"`

	run mean `wire:"-"`
	// rested says that the run followed a pause, so the heater can keep up.
	rested bool `wire:"-"`
	// gaveUpAt is the temperature at which its last run ended, if that was well under its setpoint.
	gaveUpAt protocol.CentiC `wire:"-"`
	// switchedAt is the degrees above its setpoint at which its thermostat last switched.
	switchedAt float32 `wire:"-"`
}

// straddles takes a switch, and reports whether it shows how wide deadbands are. One far from the setpoint does only if the last was
// about as far on the other side. Otherwise the setpoint may not be the one that it heats to, and every neighbour would be taken to swing as widely.
func (r *restingPoint) straddles(above float32) bool {
	middle := (above + r.switchedAt) / 2
	opposite := above*r.switchedAt < 0 && max(middle, -middle) < leastOffset
	r.switchedAt = above
	return max(above, -above) < leastOffset || opposite
}

// ungoverned reports whether its setpoint is not its room's. Nor is its comfort floor then, so it gets no plan.
func (d *device) ungoverned() bool {
	return d.thermometer.Foreign() || celsius(max(d.rests.offset, -d.rests.offset)) > widestOffset
}

// oddlyWarm reports whether a new device's room reads well above its setpoint. Until it runs, that is not taken for heat to spare, nor is it counted on.
func (d *device) oddlyWarm() bool {
	warm := celsius(d.indoor-d.setpoint+d.rests.offset) > d.transformer.zone.deadband()/2+leastOffset
	return warm && d.plant.Heats() && d.rests.runs.count == 0 && d.twin == nil && d.disturbed == 0 && len(d.given.days) == 0
}

// takeSetpoint takes one that the device has reported, or zero if it has given none that could be its room's.
func (d *device) takeSetpoint(given protocol.CentiC) {
	r := &d.rests
	switch {
	case given == 0:
		return
	case d.ungoverned() && celsius(max(given-d.setpoint, d.setpoint-given)) <= leastOffset:
		*r = restingPoint{}
	case d.ungoverned(): // a change of it does not move the room
		r.offset, r.runs.value = d.setpoint-given, r.runs.value-celsius(given-r.given)
	case r.past != 0 && r.given != 0:
		r.past += given - r.given
	}
	r.given, d.setpoint = given, given+r.offset
}

// watchResting takes a new report.
func (d *device) watchResting(now protocol.Instant) {
	const memory, shortestRun, longestRun = 4, 3, 60 // runs; minutes
	r, half := &d.rests, d.transformer.zone.deadband()/2
	upset := !d.ownSwitch(now) || d.sweptSetpoint != 0 && d.sweptSetpoint != d.setpoint
	if !d.undisturbed(now) || upset || d.thermometer.Blind() || d.thermometer.Step == 0 || d.conduct.cooling || d.unit.stripsOnly {
		r.run, r.rested, r.gaveUpAt = mean{}, false, 0
		return
	}
	given := d.setpoint - r.offset
	above, off := celsius(d.indoor-given), d.off(float32(d.Power))
	if !off {
		r.rested = r.rested || d.conduct.idleFor > max(protocol.Minute(d.rest), usualRest)
		r.run.add(above, unlimited)
		r.gaveUpAt = 0
	}
	// A heater that runs on in a room which is warm already needs no second run to show it.
	plain := r.run.count >= 2*shortestRun+d.run && min(above, r.run.value)-celsius(r.offset) > half+leastOffset && !d.inferred() && d.trend.slope.value >= 0
	if ended := off && r.run.count > 0; ended || plain || r.run.count >= longestRun && d.modulates() {
		spare := ended && r.rested || !off && float32(d.Power) < modulatingRange*d.unit.most
		if r.run.count >= shortestRun && (spare || r.run.value > celsius(r.offset)) {
			r.runs.add(r.run.value, memory)
		}
		if plain || ended && r.run.count >= shortestRun && above < -widestOffset {
			r.runs = mean{r.run.value, fewestRuns}
		}
		if ended && r.run.count >= shortestRun && above < -leastOffset {
			r.gaveUpAt = d.indoor
		}
		r.run, r.rested = mean{}, false
	}
	if r.past == 0 && d.oddlyWarm() {
		r.past = d.indoor
	}
	// One that stops in a cold room, for longer than a defrost, will not catch up. Its neighbours need not pay for that until it has run twice more.
	if r.past == 0 && r.gaveUpAt != 0 && d.conduct.idleFor > longestDefrost {
		r.past = r.gaveUpAt - protocol.CentiC(100*half)
	}
	var offset float32
	past := celsius(r.past - given)
	if r.runs.count >= fewestRuns || r.runs.count > 0 && max(r.runs.value-past, past-r.runs.value) < leastOffset {
		offset = r.runs.value
	} else if r.past != 0 && r.runs.count == 0 && max(above-past, past-above) < half+offsetStep+d.step()/2 {
		offset = past // for as long as the room stays there, since the setpoint may be new
	}
	if max(offset, -offset) < leastOffset && !d.thermometer.Foreign() {
		offset = 0
	}
	if by := offset - celsius(r.offset); max(by, -by) >= offsetStep {
		d.moveAim(protocol.CentiC(100*offset) - r.offset)
	}
}

// moveAim corrects the temperature that the thermostat is taken to aim for. Nothing has changed in the home, so it is no upset.
func (d *device) moveAim(by protocol.CentiC) {
	d.rests.offset, d.setpoint, d.foreseen = d.rests.offset+by, d.setpoint+by, nil
	for _, setpoint := range [...]*protocol.CentiC{&d.sweptSetpoint, &d.called} {
		if *setpoint != 0 {
			*setpoint += by
		}
	}
	d.twin, d.crest, d.conduct.startsAt, d.walls = nil, crest{}, 0, walls{}
	for slot := 0; d.habit != nil && slot < len(d.habit); slot++ {
		if level := d.habit[slot]; level != 0 && !d.taughtSlots.has(slot) {
			d.habit.set(wallTime(weekBegins+protocol.Minute(slot)*slotMinutes), float32(level)-128+celsius(by)/setpointStep)
		}
	}
}

// aimsHigh returns how far the models' setpoint is above the resident's, which is the one that others are given.
// A room that rests high is given as that much cooler. One that rests low may truly be so cold, and is given as it reads, with a sag.
func (d *device) aimsHigh() protocol.CentiC {
	if d.ungoverned() {
		return 0
	}
	return d.rests.offset
}

// learnResting finds whether a history kept steady in the hours in which the heater had power to spare.
func (d *device) learnResting(p *past, power, indoor series) {
	const steady = 0.6 // degrees, one standard deviation
	var level, square mean
	for hour := range power.hours {
		degrees, known := indoor.at(hour)
		if share := power.value[hour] / d.plant.Rated; known && !p.disturbed[hour] && share > idleShare && share < modulatingRange {
			level.add(degrees, unlimited)
			square.add(degrees*degrees, unlimited)
		}
	}
	if d.rests.past = 0; level.count >= hoursPerDay && square.value-level.value*level.value < steady*steady && d.habit == nil {
		d.rests.past = protocol.CentiC(100 * level.value)
	}
}

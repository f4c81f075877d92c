package forecast

import (
	"cmp"

	"northmere.example/rebound/protocol"
)

// A sensor may be coarse, stuck or dead. The house's temperature is therefore always its last
// believed reading plus a drift, which is reckoned from the heat for as long as the reading says nothing.

const (
	// stuckAfter is the degrees beyond its step by which a house must have moved unseen.
	stuckAfter = 0.5
	// stalledAfter is the same for it to teach nothing meanwhile.
	stalledAfter = 0.03
	// unseenFades is the share of that which is put down to the model in each hour that a thermostat is in charge.
	unseenFades = 0.25
	// usualFloor is how far below its setpoint a house may be kept, if its plan is not at hand.
	usualFloor = 2.5
	// blindCaution is the share added to a debt that is only reckoned.
	blindCaution = 0.2
)

// readRoom takes a report's temperatures.
func (d *device) readRoom(r *protocol.Report, during protocol.Millis) {
	sensor := &d.thermometer
	first, blind := sensor.Shown == 0, sensor.Blind()
	setpoint, moved := sensor.Read(r, during)
	if d.takeSetpoint(setpoint); setpoint != 0 && sensor.Shown == 0 && d.sweptSetpoint == 0 {
		d.indoor = setpoint
	}
	if sensor.Blind() {
		return
	}
	if first && sensor.Foreign() && d.given.count() == 0 {
		d.setpoint = sensor.Shown
	}
	if d.indoor = sensor.Shown; blind {
		d.lesson = checkpoint{}
	}
	d.stalled = d.stalled && moved == 0
	if during > 2*protocol.OneMinute || blind {
		d.crossing = crossing{}
	} else if moved != 0 && sensor.Coarse() {
		d.cross(moved)
	}
	switch half := celsius(sensor.Step) / 2; {
	case moved != 0 && sensor.Coarse() && during <= SilentAfter:
		d.drift, d.unseen = min(max(-celsius(moved), -half), half), 0 // it has just crossed into this step
	case moved != 0 || first || blind:
		d.drift, d.unseen = 0, 0
	case d.seesFinely():
		d.drift = 0
	case sensor.Step != 0:
		d.drift = min(max(d.drift, -half), half)
	}
}

// reckon moves the house by the heat that it was given, as far as its sensor leaves room for that.
func (d *device) reckon(now protocol.Instant, watts, hours float32, plan *protocol.Plan) {
	z, sensor := d.transformer.zone, &d.thermometer
	if d.conduct.leftAlone() {
		return
	}
	rise := hours * d.deepHouse().Warming * (d.plant.Heat(watts, z.now) - d.house.Loss*(d.temperature()-z.now.Balance))
	d.crossing.rise, d.crossing.hours = d.crossing.rise+rise, d.crossing.hours+hours
	if d.unseen += rise; d.undisturbed(now) {
		d.unseen -= d.unseen * unseenFades * hours
	}
	// Until it is known to be stuck, it would teach that all of the heat is lost. Only walls or a unit that modulates can hold a fine sensor still.
	light := !z.heavy && d.house.Exchange == 0 && d.lessons == firstLessons
	d.stalled = d.stalled || d.At != d.sweptAt && d.seesFinely() && light && max(d.unseen, -d.unseen) > 2*celsius(sensor.Step)+stalledAfter
	if d.stalled && !sensor.Blind() && !d.modulates() {
		d.lesson = checkpoint{}
	}
	if !sensor.Blind() && max(d.unseen, -d.unseen) > celsius(sensor.Step)+stuckAfter {
		sensor.Stuck()
		d.drift, d.lesson = d.unseen-rise, checkpoint{}
	}
	switch d.drift += rise; {
	case sensor.Blind():
		d.keepWithinThermostat(plan)
	case d.seesFinely():
		d.drift = 0
	case sensor.Step != 0:
		half := celsius(sensor.Step) / 2
		d.drift = min(max(d.drift, -half), half)
	}
}

// keepWithinThermostat goes by what a thermostat that can see would be doing.
func (d *device) keepWithinThermostat(plan *protocol.Plan) {
	half, floor := d.transformer.zone.deadband()/2, float32(usualFloor)
	if plan != nil {
		floor = celsius(plan.FloorBelow)
	}
	coldest, warmest := -floor, half
	switch {
	case d.Mode == protocol.ModeFloor:
		warmest = half - floor
	case d.Mode == protocol.ModeNormal && d.off(float32(d.Power)) && d.conduct.idleFor > protocol.Minute(d.rest):
		coldest = -half // it is satisfied
	}
	offset := min(max(d.temperature()-celsius(d.setpoint), coldest), warmest)
	d.indoor, d.drift = d.setpoint, offset
}

// temperature returns the house's likeliest temperature.
func (d *device) temperature() float32 { return celsius(d.indoor) + d.drift }

// cautiousIndoor errs cold if the temperature is unknown.
func (d *device) cautiousIndoor() protocol.CentiC {
	t := d.temperature()
	if d.thermometer.Blind() {
		t -= blindCaution * max(celsius(d.setpoint)-t, 0)
	}
	return d.indoor + protocol.CentiC(100*(t-celsius(d.indoor)))
}

// seesFinely reports whether its reading shows where in the deadband the house is.
func (d *device) seesFinely() bool {
	return d.thermometer.Step != 0 && !d.thermometer.Blind() && !d.thermometer.Coarse()
}

// step returns the degrees by which its reading moves. One that has yet to is taken to be in whole Fahrenheit.
func (d *device) step() float32 { return celsius(cmp.Or(d.thermometer.Step, 56)) }

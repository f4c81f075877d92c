package world

import (
	"math"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// warmth is a room's thermal state, in degrees Celsius, and that of its heat pump.
type warmth struct {
	air, mass float64
	compressor
}

// physics advances a house by one step, within one minute. It is the same in every twin.
// Rooms are equal parts of a house, so each has the whole's temperatures and a share of its draw.
type physics struct {
	// In a step the air closes this share of its gap to the outdoors, and the two nodes these shares of theirs.
	leak, toAir, toMass float64
	perKW               float64 // the air's rise for each kW of heat

	// These change each minute.
	outdoor                        float64
	gainRise, mainRise, stripsRise float64
	other                          protocol.Watts // base load and car, less solar power
	setpoint                       protocol.CentiC
	heatPump                       *heatPump // nil if the heater draws its nameplate
	sunRise                        float64
	solar                          protocol.Watts
	local                          int     // the minute on the wall clock
	hotWaterWh                     float64 // taken in the minute
	visit                          visit

	length protocol.Millis
	spec   *device.HeaterSpec
	parts  float64
}

// newPhysics solves each exchange of heat exactly over a step, so that no house is too light to be stable.
func (t *traits) newPhysics(step protocol.Millis) physics {
	hours := float64(step) / float64(protocol.Hour)
	p := physics{leak: -math.Expm1(-t.lossKWPerC * hours / t.kWhPerC), length: step, spec: &t.heater, parts: float64(t.rooms)}
	p.perKW = p.leak / t.lossKWPerC
	p.stripsRise = p.perKW * t.heater.Strips.KW() * p.parts
	if t.massKWhPerC > 0 {
		joint := t.kWhPerC * t.massKWhPerC / (t.kWhPerC + t.massKWhPerC)
		moved := -joint * math.Expm1(-t.couplingKWPerC*hours/joint)
		p.toAir, p.toMass = moved/t.kWhPerC, moved/t.massKWhPerC
	}
	if t.heatPump != nil {
		p.heatPump = new(heatPump)
	}
	return p
}

func (p *physics) hour() int { return modulo(p.local, minutesPerDay) / 60 }

// heat runs a room's stages for one step with the mains on, and returns what they truly draw.
func (p *physics) heat(w *warmth, stages device.Stages, demand device.Demand) protocol.Watts {
	if p.heatPump != nil {
		point := p.heatPump.run(&w.compressor, stages, demand.Target.C()-w.air, demand.Limit.KW()*p.parts, p.spec.Strips.KW()*p.parts, p.length)
		p.pass(w, p.gainRise+p.perKW*point.heatKW)
		return watts(point.drawKW / p.parts)
	}
	rise := p.gainRise
	if stages.Main {
		rise += p.mainRise
	}
	if stages.Strips {
		rise += p.stripsRise
	}
	p.pass(w, rise)
	return p.spec.Draw(stages)
}

// idle lets one step pass with the heater off. With no mains there is no heat from the base load either.
func (p *physics) idle(w *warmth, mains bool) {
	if mains {
		p.pass(w, p.gainRise)
	} else {
		p.pass(w, 0)
	}
}

func (p *physics) pass(w *warmth, rise float64) {
	gap := w.mass - w.air
	w.air += rise + p.sunRise + p.leak*(p.outdoor-w.air) + p.toAir*gap
	w.mass -= p.toMass * gap
}

// sense returns what a thermostat reads, and tells it how its equipment stands.
func (p *physics) sense(w *warmth, t *device.Thermostat) device.Room {
	if p.heatPump != nil {
		t.Unit = p.heatPump.unit
	}
	return device.Room{Indoor: centiC(w.air), Setpoint: p.setpoint}
}

// mainHeatKW returns the heat of a main stage that is on or off at its nameplate.
func (t *traits) mainHeatKW(c *conditions) float64 {
	switch rated := t.heater.Rated.KW() * float64(t.rooms); t.heating {
	case grid.HeatPump:
		return rated * c.cop
	case grid.Furnace:
		return t.furnaceKW
	default:
		return rated
	}
}

// needKW returns the heat that holds the setpoint.
func (t *traits) needKW(c *conditions) float64 {
	return max(t.lossKWPerC*(t.setpointIn(c).C()-c.felt)-t.meanBaseKW(c)*t.heatsHome-c.sun*t.windowM2, 0)
}

// steadyState returns the share of the time that the heater runs to hold the setpoint, and the home's mean draw for that.
func (t *traits) steadyState(c *conditions) (duty, drawKW float64) {
	need := t.needKW(c)
	if need == 0 || t.heating == 0 {
		return 0, 0
	}
	point := speed{t.mainHeatKW(c), t.heater.Rated.KW() * float64(t.rooms)}
	if t.heatPump != nil {
		h, strips := t.heatPumpIn(c), t.heater.Strips.KW()*float64(t.rooms)
		if point = h.modulate(&compressor{integral: need / h.fullHeatKW()}, 0, math.Inf(1), 0); h.unit.StripsOnly {
			point = speed{strips, strips}
		}
	}
	duty = min(need/point.heatKW, 1)
	return duty, duty * point.drawKW
}

// plainRoom is a room under an ordinary thermostat: a twin's, a neighbour's, or one in the past.
type plainRoom struct {
	warmth
	thermostat device.Thermostat
}

// startRoom draws one of a room's phases: where in the deadband it starts, and whether it is heating.
func (t *traits) startRoom(room, phase int, c *conditions) plainRoom {
	s, setpoint := t.chance.Named("phase").For(phase), t.setpointIn(c).C()
	if room > 0 {
		s = s.Named("room").For(room)
	}
	duty, _ := t.steadyState(c)
	air := setpoint + t.heater.Deadband.C()*(s.Float()-0.5)
	heating := s.Float() < duty
	r := plainRoom{warmth{air: air, mass: setpoint}, device.Thermostat{Spec: t.heater, Running: heating, Calling: heating}}
	if t.heatPump != nil {
		h := t.heatPumpIn(c)
		r.compressor = compressor{min(t.needKW(c)/h.fullHeatKW(), 1), protocol.Millis(s.Float() * float64(h.defrostEvery+h.defrostFor))}
	}
	return r
}

// step runs the room for one step with the mains on, and returns what its heating draws.
func (r *plainRoom) step(p *physics, timer protocol.Millis) (device.Stages, protocol.Watts) {
	stages := r.thermostat.Step(timer, p.sense(&r.warmth, &r.thermostat))
	return stages, p.heat(&r.warmth, stages, p.unplanned())
}

// unplanned is the demand on a heater that no plan governs.
func (p *physics) unplanned() device.Demand {
	return device.Demand{Target: p.setpoint, Limit: math.MaxInt32}
}

// restart makes a thermostat begin with a rest, as a real one does after a reboot.
func restart(t *device.Thermostat, timer protocol.Millis) {
	*t = device.Thermostat{Spec: t.Spec, Running: true}
	t.Step(timer, device.Room{Indoor: math.MaxInt16})
}

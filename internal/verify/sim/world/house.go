package world

import (
	"math"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// warmth is a house's thermal state, in degrees Celsius.
type warmth struct{ air, mass float64 }

// physics advances a house by one step, within one minute. It is the same in every twin.
type physics struct {
	// In a step the air closes this share of its gap to the outdoors, and the two nodes these shares of theirs.
	leak, toAir, toMass float64
	perKW               float64 // the air's rise for each kW of heat

	// These change each minute.
	outdoor                        float64
	gainRise, mainRise, stripsRise float64
	other                          protocol.Watts // base load and car
	setpoint                       protocol.CentiC
}

// newPhysics solves each exchange of heat exactly over a step, so that no house is too light to be stable.
func (t *traits) newPhysics(step protocol.Millis) physics {
	hours := float64(step) / float64(protocol.Hour)
	p := physics{leak: -math.Expm1(-t.lossKWPerC * hours / t.kWhPerC), setpoint: t.setpoint}
	p.perKW = p.leak / t.lossKWPerC
	p.stripsRise = p.perKW * t.heater.Strips.KW()
	if t.massKWhPerC > 0 {
		joint := t.kWhPerC * t.massKWhPerC / (t.kWhPerC + t.massKWhPerC)
		moved := -joint * math.Expm1(-t.couplingKWPerC*hours/joint)
		p.toAir, p.toMass = moved/t.kWhPerC, moved/t.massKWhPerC
	}
	return p
}

// step lets one step pass. With no mains there is no heat from the base load either.
func (p *physics) step(w *warmth, stages device.Stages, mains bool) {
	var rise float64
	if mains {
		rise = p.gainRise
	}
	if stages.Main {
		rise += p.mainRise
	}
	if stages.Strips {
		rise += p.stripsRise
	}
	gap := w.mass - w.air
	w.air += rise + p.leak*(p.outdoor-w.air) + p.toAir*gap
	w.mass -= p.toMass * gap
}

func (p *physics) room(w *warmth) device.Room {
	return device.Room{Indoor: centiC(w.air), Setpoint: p.setpoint}
}

func (t *traits) mainHeatKW(c *conditions) float64 {
	switch t.heating {
	case grid.HeatPump:
		return t.heater.Rated.KW() * c.cop
	case grid.Furnace:
		return t.furnaceKW
	}
	return t.heater.Rated.KW()
}

// duty returns the share of the time that the main stage runs to hold the setpoint.
func (t *traits) duty(c *conditions) float64 {
	need := t.lossKWPerC*(t.setpoint.C()-c.outdoor) - t.meanBaseKW(c)*t.heatsHome
	if need <= 0 || t.heating == 0 {
		return 0
	}
	return min(need/t.mainHeatKW(c), 1)
}

// plainHouse is a house under an ordinary thermostat: a twin, a neighbour, or a home in the past.
type plainHouse struct {
	warmth
	thermostat device.Thermostat
}

// startHouse draws one of a home's phases: where in the deadband it starts, and whether it is heating.
func (t *traits) startHouse(phase int, c *conditions) plainHouse {
	s := t.chance.Named("phase").For(phase)
	air := t.setpoint.C() + t.heater.Deadband.C()*(s.Float()-0.5)
	heating := s.Float() < t.duty(c)
	return plainHouse{warmth{air, t.setpoint.C()}, device.Thermostat{Spec: t.heater, Running: heating, Calling: heating}}
}

// step runs the house for one step with the mains on, and returns what its heating draws.
func (h *plainHouse) step(p *physics, timer protocol.Millis) protocol.Watts {
	stages := h.thermostat.Step(timer, p.room(&h.warmth))
	p.step(&h.warmth, stages, true)
	return h.thermostat.Spec.Draw(stages)
}

// restart makes the thermostat begin with a rest, as a real one does after a reboot.
func (h *plainHouse) restart(timer protocol.Millis) {
	h.thermostat = device.Thermostat{Spec: h.thermostat.Spec, Running: true}
	h.thermostat.Step(timer, device.Room{Indoor: math.MaxInt16})
}

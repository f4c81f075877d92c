package world

import (
	"math"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/grid"
	"northmere.example/rebound/internal/sim/chance"
	"northmere.example/rebound/internal/sim/scenario"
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

// habits is the part of a home that sets its physics each minute.
type habits struct {
	*traits
	noiseChance, carChance chance.Stream
	// A car starts each day within carWindow minutes of the local minute carFrom.
	carFrom, carWindow int
}

func (w *World) newHabits(t *traits) habits {
	h := habits{traits: t, noiseChance: t.chance.Named("noise"), carChance: t.chance.Named("charging")}
	if cars := w.HomeModel.Cars; cars != nil {
		h.carFrom = localMinute(cars.StartsBetween[0])
		if h.carWindow = localMinute(cars.StartsBetween[1]) - h.carFrom; h.carWindow < 0 {
			h.carWindow = modulo(h.carWindow, minutesPerDay)
		}
	}
	return h
}

func (h *habits) beginMinute(p *physics, c *conditions) {
	noise := h.noiseChance.For(int(c.minute))
	base := max(h.meanBaseKW(c)*(1+h.noise*noise.Normal()), 0)
	p.outdoor = c.outdoor
	p.gainRise, p.mainRise = p.perKW*base*h.heatsHome, p.perKW*h.mainHeatKW(c)
	if h.carKW > 0 {
		base += h.chargingKW(c)
	}
	p.other = watts(base)
}

func (h *habits) chargingKW(c *conditions) float64 {
	sinceWindow := modulo(c.local-h.carFrom, minutesPerDay)
	today := (c.local - h.carFrom - sinceWindow) / minutesPerDay
	for daysAgo := range 2 {
		stream := h.carChance.For(today - daysAgo)
		if minutes := sinceWindow + daysAgo*minutesPerDay - stream.Below(h.carWindow+1); minutes >= 0 {
			return min(max(h.carKWh*60-h.carKW*float64(minutes), 0), h.carKW)
		}
	}
	return 0
}

func modulo(n, by int) int { return (n%by + by) % by }

func (t *traits) meanBaseKW(c *conditions) float64 {
	if t.profile != nil {
		return float64(t.profile[modulo(c.local, len(t.profile))])
	}
	return t.baseKW * c.baseShape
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

// Prospect is what a home would give if its heating went off and its battery covered its load.
type Prospect struct {
	Devices    []Device
	KW         float64
	FloorBelow protocol.CentiC
	// Cover is the discharge limit under which its battery covers the home's load.
	Cover protocol.Watts
}

// Prospects returns, for each enrolled home on a transformer, its expected cut in minute m.
// It uses true parameters, so it is for the yardstick strategies and never for the dispatcher.
func (w *World) Prospects(t int, m protocol.Minute) []Prospect {
	c := w.conditions(w.feederOf(t).climate, w.withinRun(m))
	var prospects []Prospect
	for home, traits := range w.homesOn(t) {
		cover := traits.battery.spec.Rated
		covered := min(watts(traits.meanBaseKW(&c)), cover)
		if traits.battery.spec.MayExport {
			cover = covered
		}
		kw := traits.duty(&c)*traits.heater.Rated.KW() + covered.KW()
		prospects = append(prospects, Prospect{traits.devices(home), kw, traits.floorBelow, cover})
	}
	return prospects
}

// expectedKW returns a transformer's mean load with no event, cars aside, at a step's time.
func (w *World) expectedKW(t int, at scenario.Time) float64 {
	c := w.conditions(w.feederOf(t).climate, w.withinRun(w.Instant(at).Minute()))
	homes := w.neighborsOn(t)
	for _, traits := range w.homesOn(t) {
		homes = append(homes, traits)
	}
	var kw float64
	for _, traits := range homes {
		kw += traits.duty(&c)*traits.heater.Rated.KW() + traits.meanBaseKW(&c)
	}
	return kw
}

func (w *World) withinRun(m protocol.Minute) protocol.Minute {
	return min(max(m, w.Start.Minute()), w.End.Minute())
}

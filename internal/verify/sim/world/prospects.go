package world

import (
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/protocol"
)

// Setback gives how far a thermostat lowers its setpoint in each minute, in °C. Only a yardstick has one: it is no part of the protocol.
type Setback func(protocol.Minute) float64

// SetBack has a heater follow a setback in the minutes in which it follows the given plan.
func (p *Partition) SetBack(port Port, plan protocol.Version, setback Setback) {
	n := &p.nodes[port]
	r := &n.home.rooms[n.id.room()]
	if r.setbacks == nil {
		r.setbacks = map[protocol.Version]Setback{}
	}
	r.setbacks[plan] = setback
}

// Prospect is what a home would give if its heating, tank and charger went off and its battery covered its load.
type Prospect struct {
	Devices    []Device
	KW         float64
	FloorBelow protocol.CentiC
	// Cover is the discharge limit under which its battery covers the home's load.
	Cover protocol.Watts
	// Spare is what its battery holds at rest, above its reserve. One that supplies its home every day has none, since that is no cut.
	Spare protocol.WattHours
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
		_, heatingKW := traits.steadyState(&c)
		kw := heatingKW + covered.KW() + traits.tank.meanKW(&c) + traits.car.meanKW(&c)
		var spare protocol.WattHours
		if traits.battery.habit == scenario.Rest {
			spare = max(traits.battery.resting-traits.battery.reserve, 0)
		}
		prospects = append(prospects, Prospect{traits.devices(home), kw, traits.floorBelow, cover, spare})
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
		_, heatingKW := traits.steadyState(&c)
		kw += heatingKW + traits.meanBaseKW(&c) + traits.tank.meanKW(&c)
	}
	return kw
}

func (w *World) withinRun(m protocol.Minute) protocol.Minute {
	return min(max(m, w.Start.Minute()), w.End.Minute())
}

package world

import (
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/protocol"
)

// Prospect is what a home would give if its heating, tank and charger went off and its battery covered its load.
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
		_, heatingKW := traits.steadyState(&c)
		kw := heatingKW + covered.KW() + traits.tank.meanKW(&c) + traits.car.meanKW(&c)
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
		_, heatingKW := traits.steadyState(&c)
		kw += heatingKW + traits.meanBaseKW(&c) + traits.tank.meanKW(&c)
	}
	return kw
}

func (w *World) withinRun(m protocol.Minute) protocol.Minute {
	return min(max(m, w.Start.Minute()), w.End.Minute())
}

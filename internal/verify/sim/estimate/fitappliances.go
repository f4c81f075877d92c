package estimate

import (
	"math"
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/protocol"
)

// eachDevice visits the played devices of one kind, with what each drew in every hour of the week.
func (x *fitting) eachDevice(kind grid.Kind, visit func(h *home, d grid.Device, watts []float64)) {
	for t, transformer := range x.played {
		for _, h := range transformer.homes {
			for _, d := range h.devices {
				if d.Kind != kind {
					continue
				}
				watts := make([]float64, weekHours)
				for i := range watts {
					watts[i] = x.readings[t].devices[d.ID].at(x.start + hour(i))
				}
				visit(h, d, watts)
			}
		}
	}
}

// fitBatteries takes a battery that is used daily to supply as much each evening. That much is no cut.
func (x *fitting) fitBatteries() {
	const leastDailyPct = 10
	used := 0
	x.eachDevice(grid.Battery, func(h *home, d grid.Device, watts []float64) {
		var supplied, hours float64
		for _, w := range slices.DeleteFunc(watts, math.IsNaN) {
			supplied, hours = supplied+max(-w, 0), hours+1
		}
		if pct := 100 * supplied * 24 / hours / float64(d.Capacity); hours >= leastHours && pct > leastDailyPct {
			h.batteryDailyPct = pct
			used++
		}
	})
	if used > 0 {
		x.assume(Homes, "%d played batteries are used daily. They supply as much from 16:00, with or without an event.", used)
	}
}

// fitCars gives all cars the times and needs of those that have a history.
func (x *fitting) fitCars() {
	const leastCharges, noon, idleShare = 30, 12, 0.02
	var plugged, kWh []float64 // in hours since noon
	var days float64
	x.eachDevice(grid.CarCharger, func(_ *home, d grid.Device, watts []float64) {
		idle := idleShare * float64(d.Rated)
		for i := 1; i < len(watts); i++ {
			if !math.IsNaN(watts[i]) {
				days += 1.0 / 24
			}
			if !(watts[i-1] < idle && watts[i] >= idle) {
				continue
			}
			lateBy := max(1-watts[i]/float64(d.Rated), 0)
			plugged, kWh = append(plugged, float64((x.timeOf(x.start+hour(i)).Hour()+noon)%24)+lateBy), append(kWh, 0)
			for j := i; j < len(watts) && watts[j] >= idle; j++ {
				kWh[len(kWh)-1] += watts[j] / 1000
			}
		}
	})
	if len(plugged) < leastCharges {
		return
	}
	// An even spread is twice as wide as its middle half, which strays do not move.
	slices.Sort(plugged)
	lower, upper := plugged[len(plugged)/4], plugged[len(plugged)*3/4]
	timeOf := func(sinceNoon float64) scenario.Time {
		return scenario.Time{Day: 1, OfDay: protocol.Millis(int(60*(max(sinceNoon, 0)+noon))%(24*60)) * protocol.OneMinute}
	}
	cars := x.model.HomeModel.ManagedCars
	cars.PlugsInBetween = []scenario.Time{timeOf(lower - (upper-lower)/2), timeOf(min(upper+(upper-lower)/2, 23))}
	cars.NightsPct = scenario.Constant(min(100*float64(len(plugged))/days, 100))
	cars.KWh = cars.KWh.Times(series(kWh).mean() / cars.KWh.Mean())
}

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

// fitBatteries finds the batteries that supply their homes daily, since that much is no cut. One with no history is like one of those that have.
func (x *fitting) fitBatteries() {
	var uses []*batteryUse
	known, used := map[*home]bool{}, 0
	x.eachDevice(grid.Battery, func(h *home, d grid.Device, watts []float64) {
		if byHour, enough := x.meansByHour(watts); enough {
			h.daily, known[h] = x.useOf(d, byHour), true
			if uses = append(uses, h.daily); h.daily != nil {
				used++
			}
		}
	})
	if used == 0 {
		return
	}
	for _, t := range x.played {
		for _, h := range t.homes {
			if s := h.chance.Named("battery"); h.battery.Rated > 0 && !known[h] {
				h.daily = uses[s.Below(len(uses))]
			}
		}
	}
	x.assume(Homes, "%d played batteries are used daily. They start each run with their usual charge for that hour, and supply their homes from 16:00, with or without an event. "+
		"Those that charge in daylight have solar panels.", used)
}

// useOf takes a battery's mean watts in each hour of the day. It returns nil for one that mostly rests.
func (x *fitting) useOf(d grid.Device, byHour [24]float64) *batteryUse {
	const leastDailyPct = 10
	var use batteryUse
	var suppliedWh, chargedWh float64
	for _, watts := range byHour {
		suppliedWh, chargedWh = suppliedWh+max(-watts, 0), chargedWh+max(watts, 0)
	}
	if 100*suppliedWh <= leastDailyPct*float64(d.Capacity) {
		return nil
	}
	for hour, watts := range byHour[:23] {
		if watts > 0 {
			watts *= suppliedWh / chargedWh // what it loses
		}
		use.sparePct[hour+1] = use.sparePct[hour] + 100*watts/float64(d.Capacity)
	}
	emptiest := slices.Min(use.sparePct[:])
	for hour := range use.sparePct {
		use.sparePct[hour] -= emptiest
	}
	// Later in the day it may be full, and show nothing of the panels.
	use.solarKW = max(byHour[9]+byHour[10], 0) / 1000 / (x.sunIn(9) + x.sunIn(10))
	return &use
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

package estimate

import (
	"math"
	"slices"
)

// meansByHour returns the mean of a week's values in each hour of the day, and whether enough were read to tell.
func (x *fitting) meansByHour(week []float64) (means [24]float64, enough bool) {
	var counts [24]float64
	var hours int
	for i, v := range week {
		if !math.IsNaN(v) {
			means[x.hourOfDay[i]] += v
			counts[x.hourOfDay[i]]++
			hours++
		}
	}
	for hour := range means {
		means[hour] /= counts[hour]
	}
	return means, hours >= leastHours && slices.Min(counts[:]) > 0
}

// routineOf reads a home's setpoint from its evenings' temperatures, and any setback from how far its nights fall below them.
func (x *fitting) routineOf(t int, h *home) (r routine) {
	// A thermostat's own cycles move a week's mean for one hour by less than this.
	const leastSetbackC, lowestC, highestC = 0.6, 5, 28
	week := make([]float64, weekHours)
	for i := range week {
		week[i] = x.readings[t].indoorC(h, x.start+hour(i))
	}
	byHour, enough := x.meansByHour(week)
	evening := series(byHour[18:22]).mean()
	if !enough || evening < lowestC || evening > highestC {
		return r
	}
	r.setpointC = evening
	if fall := evening - series(byHour[3:6]).mean(); fall >= leastSetbackC {
		r.nightSetbackC = min(fall, evening-lowestC)
	}
	return r
}

package nights

import (
	"fmt"
	"math"
	"strings"
)

// climate is a night's weather.
type climate struct {
	meanC float64
	sunny bool
}

// sunshine is a clear winter day: hours, and kW a square metre.
var sunshine = [][2]float64{{0, 0}, {7.5, 0}, {9.5, 0.2}, {12, 0.4}, {14.5, 0.3}, {17, 0}, {24, 0}}

var climates = []feature{
	{name: "warm_forecast", pct: 50, add: func(d *draft, r dice) { d.set("weather", "forecast_too_warm_by_c: %d", pick(r, "by", 1, 2)) }},
	{name: "sun", pct: 50, add: func(d *draft, _ dice) {
		d.sunny = true
		var points []string
		for _, point := range sunshine {
			points = append(points, fmt.Sprintf("%g: %g", point[0], point[1]))
		}
		d.set("weather", "sun_by_hour: {%s}", strings.Join(points, ", "))
	}},
	{name: "wind", pct: 8, add: func(d *draft, r dice) {
		from := d.runStart() + minute(r.whole("from", 0, 300))
		d.set("weather", "unforecast: [{from: %s, until: %s, c: %d}]", from, from+minute(r.whole("for", 120, 480)), -r.whole("by", 2, 4))
	}},
}

func (d *draft) drawClimate(r dice) {
	d.meanC = r.between("mean", -23, -5)
	var points []string
	for _, swing := range []struct {
		at  minute
		byC float64
	}{{10 * hour, 2}, {15 * hour, 3}, {19 * hour, 0}, {31 * hour, -3}, {39 * hour, 2}, {55 * hour, -3}} {
		points = append(points, fmt.Sprintf("{at: %s, c: %.1f}", swing.at, d.meanC+swing.byC+r.between(swing.at.String(), -1.5, 1.5)))
	}
	d.set("weather", "outdoor_c_by_zone: {default: [%s]}", strings.Join(points, ", "))
}

func (c *climate) sunAt(hourOfDay float64) float64 {
	for i := 1; c.sunny && i < len(sunshine); i++ {
		if from, to := sunshine[i-1], sunshine[i]; hourOfDay < to[0] {
			return from[1] + (to[1]-from[1])*(hourOfDay-from[0])/(to[0]-from[0])
		}
	}
	return 0
}

// eveningCharge returns the percentage at which the habit `evening` leaves a solar home's battery at some time.
// A run that began at any other charge would belie the history that the dispatcher is given.
func (c *climate) eveningCharge(at minute, solarKW float64) int {
	const capacityKWh, reserveKWh, gridKW, homeKW, efficiency = 12.0, 3.0, 2, 3.0, 0.9
	kWh := reserveKWh
	for m := range at % day {
		kw := solarKW * c.sunAt(float64(m)/60)
		switch {
		case m >= 16*hour:
			kWh = max(kWh-homeKW/60, reserveKWh)
		case kWh < capacityKWh/2:
			kWh += efficiency * (kw + gridKW) / 60
		default:
			kWh = min(kWh+efficiency*kw/60, capacityKWh)
		}
	}
	return int(math.Round(100 * kWh / capacityKWh))
}

package forecast

import (
	"northmere.example/rebound/internal/decide/forecast/thermal"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// The houses show how wrong a weather forecast is now. That is worth less with each hour, and the forecast itself with each day.
const (
	// nextDayError is the degrees by which a forecast is out once nothing is left of that, and errorEachDay what each day of range adds, in squares.
	nextDayError, errorEachDay = 1.8, 0.45
	// unforecastError is how far a winter's day may be from the last that is known.
	unforecastError = 6
)

// weatherError returns one standard deviation of the outdoor temperature in minute m, as it is forecast now.
func (z *zone) weatherError(now, m protocol.Minute) float32 {
	days := float32(max(m-now, 0)) / float32(protocol.Horizon)
	variance := nextDayError*nextDayError*(1-exp(-days)) + errorEachDay*errorEachDay*days*days
	covered := now
	if points := z.weather.Points; len(points) > 0 {
		covered = max(now, points[len(points)-1].At)
	}
	beyond := float32(max(m-covered, 0)) / float32(protocol.Horizon)
	return sqrt(variance + unforecastError*unforecastError*(1-exp(-beyond*beyond)))
}

// spreadHeating fills in an outlook's Spread.
func (s *section) spreadHeating(o *Outlook, now protocol.Minute) {
	const leastLift = 5 // degrees
	for _, z := range s.zones {
		var pumps, all float32
		s.eachHeater(z, func(d *device) {
			if all += d.plant.Rated; d.pumps() {
				pumps += d.plant.Rated
			}
		})
		for block := 0; block < BlockCount && all > 0; block++ {
			middle := middleOf(o.Start, block)
			perDegree := 1/max(celsius(usualSetpoint)-z.air(middle).Balance, leastLift) + thermal.COPSlope*pumps/all
			o.Spread[block] = max(o.Spread[block], perDegree*z.weatherError(now, middle))
		}
	}
}

// unseen returns an outlook's Unseen. A house whose heater modulates hardly shows what it stores until it is cut, so it is taken to be like those that cycle.
func (s *section) unseen() float32 {
	const spread, speaksFor = 0.15, 10      // houses, that one which cycles does
	var steering, glimpsed, cycling float32 // some of those that steer have cycled in mild hours
	for _, z := range s.zones {
		s.eachHeater(z, func(d *device) {
			if d.steers() {
				if steering++; z.mirrors.crowd.Glimpsed {
					glimpsed++
				}
			} else if d.unit.switches && d.plant.Kind != grid.Furnace {
				cycling++
			}
		})
	}
	hoursCut := float32(s.overrides.hours-guessedOverrides.hours) / max(steering, 1)
	return spread * (steering - glimpsed/2) / max(steering+speaksFor*cycling, 1) * min(max(1-hoursCut, 0), 1)
}

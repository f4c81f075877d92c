// Package hotspot estimates how hot an oil-filled transformer's winding gets
// and how fast its insulation ages, by the differential equations of IEC 60076-7.
package hotspot

import "math"

// Design holds a transformer's thermal constants, under the standard's names.
type Design struct {
	OilRise  float64 // K of top oil over ambient, at rated load
	Gradient float64 // K of hot spot over top oil, at rated load
	// LossRatio (R) is the load loss at rated load, over the no-load loss.
	LossRatio float64
	// OilExponent is x, and WindingExponent y.
	OilExponent, WindingExponent float64
	// The time constants.
	OilMinutes, WindingMinutes float64
	K11, K21, K22              float64
}

// Distribution returns the constants of a typical naturally cooled distribution
// transformer. At rated load and 20 °C its hot spot is 98 °C.
func Distribution() Design {
	return Design{
		OilRise: 55, Gradient: 23, LossRatio: 5, OilExponent: 0.8, WindingExponent: 1.6,
		OilMinutes: 180, WindingMinutes: 4, K11: 1, K21: 1, K22: 2,
	}
}

// State is a transformer's temperatures at one moment.
type State struct {
	Oil float64 // °C at the top
	// The hot spot stands above the oil by the winding's own rise, less the
	// cooling from an oil flow that takes longer to build up.
	winding, flow float64
}

// HotSpot returns the winding's highest temperature, in °C.
func (s State) HotSpot() float64 { return s.Oil + s.winding - s.flow }

// Steady returns the state that a lasting load, per unit of rating, leads to.
func (d Design) Steady(load, ambient float64) State {
	load = math.Abs(load) // export heats it just as well
	losses := (1 + d.LossRatio*load*load) / (1 + d.LossRatio)
	gradient := d.Gradient * power(load, d.WindingExponent)
	return State{
		Oil:     ambient + d.OilRise*power(losses, d.OilExponent),
		winding: d.K21 * gradient,
		flow:    (d.K21 - 1) * gradient,
	}
}

// power is math.Pow for a base of zero or more, in half of the time.
func power(base, exponent float64) float64 { return math.Exp(exponent * math.Log(base)) }

// Step returns the state after some minutes at one load and ambient temperature. It is exact for any length.
func (d Design) Step(s State, load, ambient, minutes float64) State {
	return s.toward(d.Steady(load, ambient), d.lag(minutes))
}

// lag returns the share of each temperature's way to its goal that is left after some minutes.
func (d Design) lag(minutes float64) State {
	return State{Oil: math.Exp(-minutes / (d.K11 * d.OilMinutes)), winding: math.Exp(-minutes / (d.K22 * d.WindingMinutes)), flow: math.Exp(-minutes / (d.OilMinutes / d.K22))}
}

func (s State) toward(goal, lag State) State {
	approach := func(from, to, left float64) float64 { return to + (from-to)*left }
	return State{Oil: approach(s.Oil, goal.Oil, lag.Oil), winding: approach(s.winding, goal.winding, lag.winding), flow: approach(s.flow, goal.flow, lag.flow)}
}

// ratedHotSpot is where paper that is not thermally upgraded ages at its rated speed.
const ratedHotSpot = 98

// ruined is the hot spot at which a winding fails within hours. The equations say nothing of a hotter one.
const ruined = 200

// Ageing returns the minutes of life used in each minute at a hot-spot temperature. It doubles every 6 K.
func Ageing(hotSpot float64) float64 {
	return math.Exp2((min(hotSpot, ruined) - ratedHotSpot) / 6)
}

// Rating returns the load, per unit, that can be carried without a break at an
// ambient temperature while ageing no faster than rated. A recovery holds a
// transformer near its limit for hours, so no credit is given for a daily cycle.
func (d Design) Rating(ambient float64) float64 {
	const mostLoad = 1.5 // the standard's limit for normal loading, which protects bushings and leads
	low, high := 0.0, mostLoad
	for range 30 {
		if middle := (low + high) / 2; d.Steady(middle, ambient).HotSpot() <= ratedHotSpot {
			low = middle
		} else {
			high = middle
		}
	}
	return low
}

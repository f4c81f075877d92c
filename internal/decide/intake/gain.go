package intake

import (
	"math"

	"northmere.example/rebound/protocol"
)

const (
	// stepMinutes is the shortest span over which a meter is compared with its heaters. Reports lag by up to two minutes.
	stepMinutes = 4
	// A step counts as no more than the rating divided by this.
	largestStep = 15
	// gainSteps is about how many steps a gain remembers, and fewestSteps how many it needs.
	gainSteps, fewestSteps = 20, 4
)

// gain measures how many watts a meter moves for each watt that its heaters switch. It is 1 for a sound
// meter however odd the load is, so it tells solar export and true overloads from a wrong sign or scale.
type gain struct {
	steps float32 `wire:"1"`
	// Sums of the products of the heaters' steps and the meter's, in kW.
	xx float32 `wire:"2"`
	xy float32 `wire:"3"`
	yy float32 `wire:"4"`
}

func (g *gain) add(heaters, meter, keep float32) {
	*g = gain{keep*g.steps + 1, keep*g.xx + heaters*heaters, keep*g.xy + heaters*meter, keep*g.yy + meter*meter}
}

// estimate returns the gain and its standard error, which is huge without evidence.
func (g *gain) estimate() (value, doubt float32) {
	if g.steps < fewestSteps || g.xx < 1 {
		return 1, math.MaxInt16
	}
	// Devices misjudge their own watts, and some are mapped to the wrong transformer. No number of steps averages that away.
	const bias = 0.06
	value = g.xy / g.xx
	scatter := max(g.yy-value*g.xy, 0) / (g.steps - 2)
	return value, sqrt(scatter/g.xx + bias*bias)
}

// misfit returns the mean square of what the heaters leave unexplained in a step, if the meter is right.
func (g *gain) misfit() float32 { return (g.yy - 2*g.xy + g.xx) / max(g.steps, 1) }

// favours returns the log of how much likelier the gain is to be wrong, as given, than 1.
func (g *gain) favours(wrong float32) float32 {
	value, doubt := g.estimate()
	return ((value-1)*(value-1) - (value-wrong)*(value-wrong)) / (2 * doubt * doubt)
}

// step is a change, or a level, in kW: of the heaters by their switching and by their counters, and of the meter.
type step struct{ heaters, counted, meter float32 }

// bounded scales a step down so that it alone cannot decide a gain: at the start of a cut the reports and the meter can fall in different spans.
func (s step) bounded(rating float32) (heaters, meter float32) {
	share := min(kW(rating)/largestStep/max(abs(s.heaters), 0.001), 1)
	return share * s.heaters, share * s.meter
}

// stepper averages readings into spans of at least stepMinutes, and gives the change from each to the next.
type stepper struct {
	until     protocol.Minute
	minutes   float32
	sum, last step
	chained   bool
}

func (s *stepper) add(r *Reading) (_ step, stepped bool) {
	if r.Until-protocol.Minute(r.Minutes) > s.until+1 {
		*s = stepper{}
	}
	s.until, s.minutes = r.Until, s.minutes+r.Minutes
	s.sum.heaters += r.Minutes * kW(r.Devices.Heaters)
	s.sum.counted += r.Minutes * kW(r.Devices.Likely-r.Devices.Batteries)
	s.sum.meter += r.Minutes * kW(r.Load-r.Devices.Batteries) // batteries follow their homes, so they are no independent witness
	if s.minutes < stepMinutes {
		return step{}, false
	}
	now, last, chained := step{s.sum.heaters / s.minutes, s.sum.counted / s.minutes, s.sum.meter / s.minutes}, s.last, s.chained
	*s = stepper{until: r.Until, last: now, chained: true}
	return step{now.heaters - last.heaters, now.counted - last.counted, now.meter - last.meter}, chained
}

func kW(watts float32) float32 { return watts / 1000 }
func abs(x float32) float32    { return max(x, -x) }
func sqrt(x float32) float32   { return float32(math.Sqrt(float64(x))) }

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

// stepper averages readings into spans of at least stepMinutes, and gives the change from each to the next.
type stepper struct {
	until                   protocol.Minute
	minutes, heaters, meter float32
	lastHeaters, lastMeter  float32
	chained                 bool
}

func (s *stepper) add(r *Reading) (heaters, meter float32, stepped bool) {
	if r.Until-protocol.Minute(r.Minutes) > s.until+1 {
		*s = stepper{}
	}
	s.until, s.minutes = r.Until, s.minutes+r.Minutes
	s.heaters += r.Minutes * kW(r.Devices.Heaters)
	s.meter += r.Minutes * kW(r.Load-r.Devices.Batteries) // batteries follow their homes, so they are no independent witness
	if s.minutes < stepMinutes {
		return 0, 0, false
	}
	last := *s
	*s = stepper{until: r.Until, lastHeaters: s.heaters / s.minutes, lastMeter: s.meter / s.minutes, chained: true}
	heaters, meter = s.lastHeaters-last.lastHeaters, s.lastMeter-last.lastMeter
	// No one step may decide: at the start of a cut the reports and the meter can fall in different spans.
	share := min(kW(r.Rating)/largestStep/max(abs(heaters), 0.001), 1)
	return share * heaters, share * meter, last.chained
}

func kW(watts float32) float32 { return watts / 1000 }
func abs(x float32) float32    { return max(x, -x) }
func sqrt(x float32) float32   { return float32(math.Sqrt(float64(x))) }

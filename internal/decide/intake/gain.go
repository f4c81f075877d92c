package intake

import "math"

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

// fit returns the gain and its standard error, which is huge without evidence.
func (g *gain) fit() (value, doubt float32) {
	if g.steps < fewestSteps || g.xx < 1 {
		return 1, math.MaxInt16
	}
	value = g.xy / g.xx
	return value, sqrt(max(g.yy-value*g.xy, 0) / (g.steps - 2) / g.xx)
}

// estimate is fit, as a measure of the meter alone.
func (g *gain) estimate() (value, doubt float32) {
	// Devices misjudge their own watts, and some are mapped to the wrong transformer. No number of steps averages that away.
	const bias = 0.06
	value, doubt = g.fit()
	return value, sqrt(doubt*doubt + bias*bias)
}

// favours returns the log of how much likelier the gain is to be wrong, as given, than 1.
func (g *gain) favours(wrong float32) float32 {
	value, doubt := g.estimate()
	return ((value-1)*(value-1) - (value-wrong)*(value-wrong)) / (2 * doubt * doubt)
}

func kW(watts float32) float32 { return watts / 1000 }
func abs(x float32) float32    { return max(x, -x) }
func sqrt(x float32) float32   { return float32(math.Sqrt(float64(x))) }

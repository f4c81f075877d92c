package thermal

import "math"

// How much neighbours differ, as standard deviations relative to their mean. In exchange they
// differ more than this, but a house's first lessons overstate what they show of its own.
const (
	CapacitySpread = 0.4
	LossSpread     = 0.3
	ExchangeSpread = 0.15
)

// Evidence is what has been seen of one house: the normal equations for
// rise = warming x heat - cooling x lift - exchange x gap, each term weighted by its precision.
// Kept apart from any prior, it lets a house borrow from its neighbours as they learn.
type Evidence struct {
	HeatHeat float64 `wire:"1"`
	HeatLift float64 `wire:"2"`
	LiftLift float64 `wire:"3"`
	HeatGap  float64 `wire:"4"`
	LiftGap  float64 `wire:"5"`
	GapGap   float64 `wire:"6"`
	HeatRise float64 `wire:"7"`
	LiftRise float64 `wire:"8"`
	GapRise  float64 `wire:"9"`
}

// Add takes one observation, whose rise has the given standard deviation.
func (e *Evidence) Add(heat, lift, gap, rise, deviation float32) {
	h, l, g, r := float64(heat/deviation), float64(lift/deviation), float64(gap/deviation), float64(rise/deviation)
	e.HeatHeat += h * h
	e.HeatLift += h * l
	e.LiftLift += l * l
	e.HeatRise += h * r
	e.LiftRise += l * r
	e.HeatGap += h * g
	e.LiftGap += l * g
	e.GapGap += g * g
	e.GapRise += g * r
}

// Fade keeps only a share of the evidence.
func (e *Evidence) Fade(keep float64) {
	for _, sum := range e.sums() {
		*sum *= keep
	}
}

// Rescale multiplies every heat that has been seen.
func (e *Evidence) Rescale(by float64) {
	e.HeatHeat, e.HeatLift, e.HeatGap, e.HeatRise = e.HeatHeat*by*by, e.HeatLift*by, e.HeatGap*by, e.HeatRise*by
}

// DropLift takes a loss as known, and leaves what the heat beyond it has shown.
func (e *Evidence) DropLift(loss float64) {
	*e = Evidence{
		HeatHeat: max(e.HeatHeat-2*loss*e.HeatLift+loss*loss*e.LiftLift, 0), HeatGap: e.HeatGap - loss*e.LiftGap,
		HeatRise: e.HeatRise - loss*e.LiftRise, GapGap: e.GapGap, GapRise: e.GapRise,
	}
}

func (e *Evidence) sums() [9]*float64 {
	return [...]*float64{&e.HeatHeat, &e.HeatLift, &e.LiftLift, &e.HeatGap, &e.LiftGap, &e.GapGap, &e.HeatRise, &e.LiftRise, &e.GapRise}
}

// Vote is what one house's evidence alone says of its exchange: its estimate times its weight, and that weight.
type Vote struct{ Weighted, Weight float64 }

// Add counts another vote.
func (v *Vote) Add(other Vote) {
	v.Weighted, v.Weight = v.Weighted+other.Weighted, v.Weight+other.Weight
}

// Exchange returns what the votes of many houses make sure of.
func (v *Vote) Exchange() float32 {
	const sigmas, negligible, most = 2, 0.02, 10
	return float32(min(max((v.Weighted-sigmas*math.Sqrt(v.Weight))/(v.Weight+1)-negligible, 0), most))
}

// Empty reports whether nothing has been seen.
func (e *Evidence) Empty() bool { return e.HeatHeat == 0 && e.LiftLift == 0 }

// Solve returns the likeliest house given the evidence and a neighbourhood's
// mean, with the relative errors of its loss and its warming.
func (e *Evidence) Solve(prior House) (h House, lossError, warmingError float32, v Vote) {
	// The unknowns are warming and cooling as multiples of the prior's. A light
	// house both warms and cools fast, so the prior ties them: their difference
	// has lossSpread, and the first has capacitySpread.
	const tie, anchor = 1 / (LossSpread * LossSpread), 1 / (CapacitySpread * CapacitySpread)
	w, c := float64(prior.Warming), float64(prior.Warming*prior.Loss)
	ww, wc, cc := e.HeatHeat*w*w+anchor+tie, -e.HeatLift*w*c-tie, e.LiftLift*c*c+tie
	forW, forC := e.HeatRise*w+anchor, -e.LiftRise*c
	inverse := 1 / (ww*cc - wc*wc)

	// The exchange is found first, from what those two cannot explain.
	wg, cg := -e.HeatGap*w, e.LiftGap*c
	viaW, viaC := (cc*wg-wc*cg)*inverse, (ww*cg-wc*wg)*inverse
	v = Vote{Weighted: -e.GapRise - viaW*forW - viaC*forC, Weight: max(e.GapGap-viaW*wg-viaC*cg, 0)}
	usual := float64(prior.Exchange)
	doubt := ExchangeSpread * ExchangeSpread * usual * usual
	exchange := min(max((usual+doubt*v.Weighted)/(1+doubt*v.Weight), 0), 4*usual)
	forW, forC = forW-wg*exchange, forC-cg*exchange

	// A heater that never stops shows nothing of the warming, and the fit would then explain
	// any miss by a house that never changes. So it is bounded first, and the cooling follows.
	warming := min(max((cc*forW-wc*forC)*inverse, 0.2), 20)
	ratio := min(max((forC-wc*warming)/(cc*warming), 0.01), 10)

	// The floors stand for what the model leaves out.
	const leastError = 0.02
	lossVariance := (ww/(ratio*ratio) + 2*wc/ratio + cc) * inverse
	lossError = float32(min(math.Sqrt(max(lossVariance, 0))/warming+leastError, 1))
	warmingError = float32(min(math.Sqrt(max(cc*inverse, 0))/warming+leastError, 1))
	h = House{Warming: float32(warming) * prior.Warming, Loss: float32(ratio) * prior.Loss, Exchange: float32(exchange)}
	return h, lossError, warmingError, v
}

package forecast

import (
	"math"

	"northmere.example/rebound/internal/model/grid"
)

// A house obeys
//
//	rise in temperature = warming x (heat - loss x lift) - exchange x gap
//
// where heat is in hours of its heater's rated draw, multiplied by the heat that
// each watt gives, and lift is the degree-hours by which it stood above the
// balance temperature, and gap those by which it stood above its walls (walls.go).
// Only electricity and temperature are observed, so the
// numbers describe house and heater together, and no efficiency rating is needed.
type house struct {
	warming  float32 `wire:"1"` // degrees per unit of heat
	loss     float32 `wire:"2"` // heat per degree-hour
	exchange float32 `wire:"3"` // degrees per degree-hour; zero for a house that warms and cools as one
}

// heavy reports whether walls bend the house's cycles enough to matter.
func (h house) heavy() bool { return h.exchange > 0.1 }

// air is the outdoor condition that houses feel.
type air struct {
	// balance is the indoor temperature that needs no heating: outdoors, plus what people and appliances add.
	balance float32
	// cop is a typical heat pump's heat per watt, and perCOP its inverse.
	cop, perCOP float32
}

// newAir uses a typical single-speed heat pump's efficiency, from NREL's OCHRE
// curves. Only its shape matters, but for homes with backup strips.
func newAir(outdoor, gain float32) air {
	const ratedCOP, ratedAt = 3.3, 8.3
	below := max(ratedAt-outdoor, -10)
	perCOP := min((1+0.014*below+0.00045*below*below)/ratedCOP, 1)
	return air{balance: outdoor + gain, cop: 1 / perCOP, perCOP: perCOP}
}

// copSlope is about the share of its efficiency that a heat pump loses for each degree colder.
const copSlope = 0.02

// Thermostats call for strips only once the house has sagged by two or three Fahrenheit.
const stripsSag = 1.5

// plant is a device's equipment: its nameplate, or what it has been seen to be.
type plant struct {
	kind   grid.Kind `wire:"1"`
	rated  float32   `wire:"2"`
	strips float32   `wire:"3"`
	// bend is how much more heat each watt would give near no load than flat out.
	bend float32 `wire:"4"`
}

func (p plant) heats() bool { return p.kind < grid.Battery }

func (p plant) most() float32 { return p.rated + p.strips }

func (p plant) times(scale float32) plant {
	return plant{p.kind, scale * p.rated, scale * p.strips, p.bend}
}

func (p plant) least() float32 {
	if p.kind == grid.Battery {
		return -p.rated
	}
	return 0
}

// output returns the heat that an hour at rated power gives.
func (p plant) output(a air) float32 {
	if p.kind == grid.HeatPump {
		return a.cop
	}
	return 1
}

// heat returns the heat per hour at a mean draw. What exceeds the rating went to strips.
func (p plant) heat(watts float32, a air) float32 {
	if p.strips > 0 && watts > p.rated {
		return p.output(a) + (watts-p.rated)/p.rated
	}
	return watts / p.rated * p.partGain(watts/p.rated) * p.output(a)
}

// partGain returns the heat that each watt gives at a share of full power, over what each gives flat out.
func (p plant) partGain(share float32) float32 { return 1 + p.bend*max(1-share, 0) }

// duty returns the share of the time that the main stage must run to hold a temperature. It may exceed 1.
func (p plant) duty(h house, indoor float32, a air) float32 {
	need := h.loss * (indoor - a.balance)
	if p.kind == grid.HeatPump {
		need *= a.perCOP
	}
	return need
}

// normal returns the mean draw that holds a setpoint.
func (p plant) normal(h house, setpoint float32, a air) float32 {
	duty := p.duty(h, setpoint, a)
	switch {
	case duty <= 0:
		return 0
	case duty <= 1 && p.bend > 0:
		return 2 * duty / (1 + p.bend + sqrt((1+p.bend)*(1+p.bend)-4*p.bend*duty)) * p.rated
	case duty <= 1:
		return duty * p.rated
	}
	short := (h.loss*(setpoint-stripsSag-a.balance) - p.output(a)) * p.rated
	return p.rated + min(max(short, 0), p.strips)
}

// typicalHouse is the guess for a heater of which nothing is known, nor of its
// neighbours: sized to run flat out 45 degrees above the balance temperature,
// and warming its house by about a degree an hour.
func typicalHouse(kind grid.Kind) house {
	const designLift = 45
	output := plant{kind: kind}.output(newAir(-25, 0))
	return house{warming: 1 / output, loss: output / designLift}
}

// How much neighbours differ, as standard deviations relative to their mean. In exchange they
// differ more than this, but a house's first lessons overstate what they show of its own.
const (
	capacitySpread = 0.4
	lossSpread     = 0.3
	exchangeSpread = 0.15
)

// evidence is what has been seen of one house: the normal equations for
// rise = warming x heat - cooling x lift - exchange x gap, each term weighted by its precision.
// Kept apart from any prior, it lets a house borrow from its neighbours as they learn.
type evidence struct {
	heatHeat float64 `wire:"1"`
	heatLift float64 `wire:"2"`
	liftLift float64 `wire:"3"`
	heatGap  float64 `wire:"4"`
	liftGap  float64 `wire:"5"`
	gapGap   float64 `wire:"6"`
	heatRise float64 `wire:"7"`
	liftRise float64 `wire:"8"`
	gapRise  float64 `wire:"9"`
}

// add takes one observation, whose rise has the given standard deviation.
func (e *evidence) add(heat, lift, gap, rise, deviation float32) {
	h, l, g, r := float64(heat/deviation), float64(lift/deviation), float64(gap/deviation), float64(rise/deviation)
	e.heatHeat += h * h
	e.heatLift += h * l
	e.liftLift += l * l
	e.heatRise += h * r
	e.liftRise += l * r
	e.heatGap += h * g
	e.liftGap += l * g
	e.gapGap += g * g
	e.gapRise += g * r
}

// fade keeps only a share of the evidence.
func (e *evidence) fade(keep float64) {
	for _, sum := range e.sums() {
		*sum *= keep
	}
}

// rescale multiplies every heat that has been seen.
func (e *evidence) rescale(by float64) {
	e.heatHeat, e.heatLift, e.heatGap, e.heatRise = e.heatHeat*by*by, e.heatLift*by, e.heatGap*by, e.heatRise*by
}

// dropLift takes a loss as known, and leaves what the heat beyond it has shown.
func (e *evidence) dropLift(loss float64) {
	*e = evidence{
		heatHeat: max(e.heatHeat-2*loss*e.heatLift+loss*loss*e.liftLift, 0), heatGap: e.heatGap - loss*e.liftGap,
		heatRise: e.heatRise - loss*e.liftRise, gapGap: e.gapGap, gapRise: e.gapRise,
	}
}

func (e *evidence) sums() [9]*float64 {
	return [...]*float64{&e.heatHeat, &e.heatLift, &e.liftLift, &e.heatGap, &e.liftGap, &e.gapGap, &e.heatRise, &e.liftRise, &e.gapRise}
}

// vote is what one house's evidence alone says of its exchange: its estimate times its weight, and that weight.
type vote struct{ weighted, weight float64 }

func (v *vote) add(other vote) {
	v.weighted, v.weight = v.weighted+other.weighted, v.weight+other.weight
}

// exchange returns what the votes of many houses make sure of.
func (v *vote) exchange() float32 {
	const sigmas, negligible, most = 2, 0.02, 10
	return float32(min(max((v.weighted-sigmas*math.Sqrt(v.weight))/(v.weight+1)-negligible, 0), most))
}

func (e *evidence) empty() bool { return e.heatHeat == 0 && e.liftLift == 0 }

// solve returns the likeliest house given the evidence and a neighbourhood's
// mean, with the relative errors of its loss and its warming.
func (e *evidence) solve(prior house) (h house, lossError, warmingError float32, v vote) {
	// The unknowns are warming and cooling as multiples of the prior's. A light
	// house both warms and cools fast, so the prior ties them: their difference
	// has lossSpread, and the first has capacitySpread.
	const tie, anchor = 1 / (lossSpread * lossSpread), 1 / (capacitySpread * capacitySpread)
	w, c := float64(prior.warming), float64(prior.warming*prior.loss)
	ww, wc, cc := e.heatHeat*w*w+anchor+tie, -e.heatLift*w*c-tie, e.liftLift*c*c+tie
	forW, forC := e.heatRise*w+anchor, -e.liftRise*c
	inverse := 1 / (ww*cc - wc*wc)

	// The exchange is found first, from what those two cannot explain.
	wg, cg := -e.heatGap*w, e.liftGap*c
	viaW, viaC := (cc*wg-wc*cg)*inverse, (ww*cg-wc*wg)*inverse
	v = vote{weighted: -e.gapRise - viaW*forW - viaC*forC, weight: max(e.gapGap-viaW*wg-viaC*cg, 0)}
	usual := float64(prior.exchange)
	doubt := exchangeSpread * exchangeSpread * usual * usual
	exchange := min(max((usual+doubt*v.weighted)/(1+doubt*v.weight), 0), 4*usual)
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
	h = house{warming: float32(warming) * prior.warming, loss: float32(ratio) * prior.loss, exchange: float32(exchange)}
	return h, lossError, warmingError, v
}

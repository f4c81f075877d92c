// Package risk is the planner's one model of how load strays from its forecast, and of the margins that follow.
//
// There are three errors, taken to be independent and normal: in the forecast of other load, in which
// free thermostats are on, and in who overrides. Every margin is a multiple of their standard deviation.
package risk

import (
	"math"

	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/decide/planner/resource"
)

const (
	// Quantile is the standard deviations kept against a miss that the next replan mends, or that a guard allows for.
	Quantile = 1.4
	// Rare is those kept against overloading a transformer. There are thousands, and each has all night to do it in.
	Rare = 2 * Quantile
	// Likely is those kept where a miss costs only some time.
	Likely = Quantile / 2

	// leastMargin is the share of a limit that plans never use, however good the forecast.
	leastMargin = 0.015
	// usualError is the share of other load beyond which an error in its forecast means surges. Of that error, surgeSigmas is not counted on.
	usualError  = 0.15
	surgeSigmas = 0.4
	// Of the homes that have overridden, the shares in which strips are still on, and a battery still refilling.
	surgingShare   = 0.1
	refillingShare = 0.35
)

// Overrides is the share of held homes expected to override in each hour of a cut.
type Overrides struct{ Rate, Error float32 }

// Overridden returns the share of homes that override within so many hours.
func Overridden(rate, hours float32) float32 { return 1 - float32(math.Exp(-float64(rate*hours))) }

// Exposure is how the devices behind a transformer can stray from their plans, in kW.
type Exposure struct {
	// surge is what overrides would add if every home made one, and surgeSquared the sum of each device's square.
	surge, surgeSquared float32
	// variance is that of the thermostats' load with no event, full their draw if all were on, and cycling their number.
	variance, full, cycling float32
	// bursts is the variance of the stores that wait. Showers and arrivals can come together or not at all, so it widens margins, but no peak is counted on for it.
	// waiting is their mean draw.
	bursts, waiting float32
	// turns is the sum of the least caps that felt devices can use, and devices their number.
	turns, devices float32
	adrift         adrift
}

// Add counts a device with the given mean draw.
func (e *Exposure) Add(s *resource.Store, drain float32) {
	if !s.Felt {
		e.surge += refillingShare * s.Unbounded
		e.surgeSquared += 2 * refillingShare * s.Unbounded * s.Unbounded // its home's heater comes on with it
		return
	}
	// An override adds the whole draw if the home has no turn then.
	idle := max(0, 1-drain/s.Full)
	e.surge += idle*s.Full + surgingShare*s.Surge
	e.surgeSquared += idle*s.Full*s.Full + surgingShare*s.Surge*(s.Surge+2*idle*s.Full)
	e.variance, e.full, e.cycling = e.variance+s.Variance(drain), e.full+s.Full, e.cycling+1
	e.turns, e.devices = e.turns+s.Least, e.devices+1
}

// AddCycling counts a thermostat that is allowed its normal draw even while it is held. What it leaves of that stands in for overrides.
func (e *Exposure) AddCycling(s *resource.Store, drain float32) {
	e.variance, e.full, e.cycling = e.variance+s.Variance(drain), e.full+s.Full, e.cycling+1
}

// AddWaiting counts a store that waits, as it is from one step until another. A charger is busy for a few hours of the day, and adds nothing in the rest.
func (e *Exposure) AddWaiting(s *resource.Store, hours []float32, steps [2]int) {
	var drain, variance, length float32
	for k := steps[0]; k < steps[1]; k++ {
		drain, variance, length = drain+s.Drain[k]*hours[k], variance+s.Variance(s.Drain[k])*hours[k], length+hours[k]
	}
	// An override brings back what was withheld, which keeps it running for about as large a share of the time as it usually does.
	e.surge, e.surgeSquared = e.surge+drain/length, e.surgeSquared+drain/length*s.Full
	e.bursts, e.waiting = e.bursts+variance/length, e.waiting+drain/length
}

// Swing returns one standard deviation of the thermostats' load with no event.
func (e *Exposure) Swing() float32 { return measure.Sqrt(e.variance + e.bursts) }

// SwingAt returns the swing while they draw a given load. It vanishes as they all come to run at once, as in deep cold or after a power cut.
func (e *Exposure) SwingAt(load float32) float32 {
	load = max(0, load-e.waiting)
	return measure.Sqrt(min(e.variance, load*max(0, e.full-load)/max(e.cycling, 1)))
}

// MeanTurn returns the least that a turn takes, on average.
func (e *Exposure) MeanTurn() float32 { return e.turns / max(e.devices, 1) }

// Surge returns what overrides add if so large a share of homes makes one.
func (e *Exposure) Surge(overriding float32) float32 { return overriding * e.surge }

// Load is what is expected of a transformer at one time, in kW.
type Load struct {
	// Limit is its limit, and UsualPeak a load that it would very likely reach with no event.
	Limit, UsualPeak float32
	// Other is the forecast of all but the enrolled devices, and Error its standard deviation. Normal is their draw with no event.
	Other, Error, Normal float32
	// Withheld is room to hold back while its meter or its weather is doubted.
	Withheld float32
	// Hidden is load that its meter may be hiding. It must fit under the limit, however far the reserve has shrunk.
	Hidden float32
	// Behind means that homes will recover late. The margin against a miss then has a cost of its own, so it is smaller.
	Behind bool
	// Timed, unless it is zero, is the peak of its mean load with no event, where most of the load is on timed holds. The ledger charges those
	// for far more than they draw, so it keeps less in reserve, and their simulated load is kept under TimedBound.
	Timed float32
}

// Surges returns the room that should not be counted on, because other load comes in surges, as of cars. They take room and never give it.
func (l *Load) Surges() float32 { return surgeSigmas * max(0, l.Error-usualError*max(0, l.Other)) }

// TimedBound returns the most that a transformer's mean load should be while timed holds are made up for. Its thermostats' cycles
// lift its peak with no event as much as they would any other, but a recovery lasts longer than that peak.
func (l *Load) TimedBound() float32 {
	const underLimit, underPeak, atLeast = 3, 0.1, 0.5 // standard deviations
	return max(l.Limit-underLimit*l.Error, min(l.Timed-underPeak*l.Error, l.Limit-atLeast*l.Error)) - l.Withheld
}

// FreeingBound is TimedBound for a home that must be let go. Holds are planned right up to that, so it may take a little of a wide margin.
func (l *Load) FreeingBound() float32 {
	const underLimit = 2.3 // standard deviations
	return max(l.TimedBound(), l.Limit-underLimit*l.Error-l.Withheld)
}

// Room returns what enrolled devices may draw together, and the reserve to commit, if so large a share of homes is overriding.
//
// The aim is to add no overload. Any one of three things is enough for that: the load stays
// under the limit; it stays under the peak that the transformer would reach anyway; or the
// devices draw little more than they would anyway, whatever the other load does. The last two
// only ever shrink the reserve. Nothing is granted that is expected to pass the limit.
func (e *Exposure) Room(l Load, overriding float32) (available, reserve float32) {
	expected, variance := e.Surge(overriding)+e.adrift.disobeying, overriding*(1-overriding)*e.surgeSquared
	doubt := measure.Sqrt(l.Error*l.Error + variance)
	rare := float32(Rare)
	if l.Behind {
		rare = Likely
	}
	silent := measure.Sqrt(e.adrift.silentSquared) // a margin, and no expected load: nearly all have only lost their links
	underPeak := min(max(l.Limit, l.UsualPeak)-rare*doubt-silent, l.Limit-Likely*doubt) - l.Other
	if l.Timed > 0 {
		underPeak = max(underPeak, min(max(l.Timed+Likely*doubt, l.Limit-Quantile*doubt)-silent, l.Limit-Likely*doubt)-l.Other)
	}
	asUsual := min(l.Normal+Quantile*e.Swing()-Rare*measure.Sqrt(variance), l.Limit-l.Other)
	available = min(max(underPeak, asUsual), l.Limit-l.Other-l.Hidden) - expected - leastMargin*l.Limit
	return available - l.Withheld, min(expected+silent+rare*l.Error, l.Limit-l.Other-available) + l.Withheld
}

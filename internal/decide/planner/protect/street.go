// Package protect decides who runs behind a transformer that is to stay under its limit with no event.
//
// Thermostats that are left alone run together by chance, so a transformer can pass its limit while the mean of its load is far below it.
// Taking turns removes that, and costs nobody any heat. Where even the mean does not fit, heat is stored beforehand, batteries
// make room, and at last the tightest steps are given up. docs/protection.md has the whole picture.
package protect

import (
	"math"

	"northmere.example/rebound/internal/decide/planner/allocate"
	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/protocol"
)

// Street is one transformer in a round. Its series are by step, in kW.
type Street struct {
	*allocate.Site
	Steps []constraint.Step
	// Ordered has the steps in which it is to stay under its limit.
	Ordered allocate.Steps
	// Error is one standard deviation of its other load, and Bookable what the ledger lets its devices be charged together.
	Error, Bookable []float32
	// Charged and Owing, unless they are nil, are the turns and the catching up that the ledger counts beyond those of the plans followed.
	Charged, Owing []float32
	// Claimed has, for each unit, the steps in which a later event needs it.
	Claimed []Claim
	// MostCold is the share of its homes that may be expected to be a degree colder than with no plan. See ColdShare.
	MostCold float32
	// ExcusedUntil is the minute by which homes should be warm again after a power cut or an event. None counts as cold before.
	ExcusedUntil protocol.Minute
	// Rescued means that its homes are recovering from a cut. None counts as cold yet, so batteries do not wait for that.
	Rescued bool
	// Limited means that its homes may be held for a limit on their feeder, or lately were.
	Limited bool
	// Unmetered means that no meter can be trusted to say what it carries now.
	Unmetered bool
	// Covers is the hours within which a peak must begin for its turns to be planned.
	Covers float32
	// Simulating is as in allocate.Section.
	Simulating func(units int)

	shares  []shares // by step, if its feeder has a limit
	courses []course
	order   []int
	keys    []int64
	// tried is the outcome of the last policy.
	tried *Outcome
}

// Claim is a run of steps. From is zero if there are none.
type Claim struct{ From, Until int }

// Outcome is what a simulation expects, by step.
type Outcome struct {
	// Load is the mean, Over the chance that the limit is passed, and Cold the share of homes that are a degree colder than with no plan.
	Load, Over, Cold []float32
	// Uncharged is the levels that held cars lack together, and Late the sum of their lateness.
	Uncharged, Late []float32
	// Held has the steps in which any device is under a cap, and GivenUp those in which the limit is not kept on purpose.
	Held, GivenUp allocate.Steps
	// Credit has, for each unit that supplies, the room that it makes. It is nil for the others.
	Credit [][]float32
}

func (s *Street) newOutcome() *Outcome {
	n := len(s.Steps)
	series := make([]float32, 5*n)
	return &Outcome{
		Load: series[:n:n], Over: series[n : 2*n : 2*n], Cold: series[2*n : 3*n : 3*n],
		Uncharged: series[3*n : 4*n : 4*n], Late: series[4*n:], Credit: make([][]float32, len(s.Units)),
	}
}

// usual returns the devices' load in step k with no plan.
func (s *Street) usual(k int) load {
	l := load{mean: s.Baseline[k] - s.Other[k]}
	for i := range s.Units {
		if u := &s.Units[i]; u.Supply == nil {
			l.variance += u.Variance(u.Drain[k])
			l.most += mostFree(u, k, u.Drain[k])
		}
	}
	l.most = max(l.most, l.mean)
	return l
}

// Spread returns one standard deviation of the whole load in step k with no plan.
func (s *Street) Spread(k int) float32 {
	return measure.Sqrt(s.usual(k).variance + s.Error[k]*s.Error[k])
}

// mostFree returns the most that a unit may draw under no cap, if it is expected to draw so much.
func mostFree(u *allocate.Unit, k int, draw float32) float32 {
	if u.Variance(u.Drain[k]) > 0 {
		return max(draw, u.Full)
	}
	return draw
}

// load is what some devices draw together in one step: its mean, its variance, and the most that it can be.
type load struct{ mean, variance, most float32 }

func (l *load) add(mean, variance, most float32) {
	l.mean, l.variance, l.most = l.mean+mean, l.variance+variance, l.most+most
}

// high returns what the devices and the error in other load come to at so many standard deviations.
func (s *Street) high(k int, l *load, sigmas float32) float32 {
	return min(l.mean+sigmas*measure.Sqrt(l.variance+s.Error[k]*s.Error[k]), l.most+sigmas*s.Error[k])
}

// chanceOver returns the chance that a load takes the transformer over its limit in step k.
func (s *Street) chanceOver(k int, l *load) float32 { return s.chanceAbove(k, l, s.Limit) }

func (s *Street) chanceAbove(k int, l *load, level float32) float32 {
	return chanceBeyond(s.sigmasUnder(k, l, level))
}

// sigmasUnder returns the standard deviations by which a load keeps the transformer under a level in step k.
func (s *Street) sigmasUnder(k int, l *load, level float32) float32 {
	const least = 0.01 // kW; no forecast is exact
	room, doubt := level-s.Other[k], max(s.Error[k], least)
	return max((room-l.mean)/measure.Sqrt(l.variance+doubt*doubt), (room-l.most)/doubt)
}

func chanceBeyond(sigmas float32) float32 {
	const never = 6
	if sigmas > never {
		return 0
	}
	return float32(math.Erfc(float64(sigmas)/math.Sqrt2) / 2)
}

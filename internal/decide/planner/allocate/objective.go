package allocate

import (
	"slices"

	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/model/commitment"
)

// The objective is the deepest flat cut for which the simulation expects every guard to hold.
// One number sets the depth: the debt that a home may keep beyond what there is room to repay.

const (
	// The guards allow 5% of homes to be a degree colder than with no event from six hours after a cut, and a mean debt
	// of 0.25 °C and 5% of battery after debtTime. The simulation must stay under these lower figures, which allow for its errors.
	mostCold  = 0.024
	mostDebt  = 0.15
	mostDrain = 0.8
	debtTime  = commitment.Recovery
	// modelError is how far out a simulated lack may be by then, in levels, for a heater that runs flat out. One with power to spare mends most errors.
	modelError = 0.17
	// widestKeep bounds the search, in levels either way, and halvings is how often that range is halved.
	widestKeep = 1.2
	halvings   = 5
	// slight is how many times its bound a figure may be, if a shallower cut would not lower it. That is still within the guards.
	slight = 1.3
	// Alarming is how many times its bound a figure may become during a cut, before the cut is made shallower.
	Alarming = 1.12
)

// Verdict is what a simulation expects of the guards.
type Verdict struct {
	// Cold is the greatest share of homes that is too cold once recovery is due.
	Cold float32
	// Debt and Drain are the mean levels still owed by felt stores and by the others, when debts are judged.
	Debt, Drain float32

	done bool
}

// Strain returns the worst of the figures, as a share of its bound. The cold share grows about as the square of the others.
func (v Verdict) Strain() float32 {
	return max(measure.Sqrt(v.Cold/mostCold), v.Debt/mostDebt, v.Drain/mostDrain)
}

// AtRisk reports whether the guards are so much at risk under the present guide that a cut under way should be sized again.
func (x *Section) AtRisk() bool {
	x.Simulate(Sizing, x.Overrides.Rate)
	return x.Verdict.Strain() > Alarming
}

// judge notes the guards as step k begins, and reports whether the verdict is complete.
func (x *Section) judge(k int) bool {
	step, v := &x.Steps[k], &x.Verdict
	// The cut to answer for is the last that has ended.
	i := len(x.Cuts) - 1
	for i >= 0 && x.Cuts[i].Start >= step.From {
		i--
	}
	if i < 0 || k == 0 || step.From < x.Cuts[i].Due+2*constraint.FineStep {
		return false
	}
	var cold, debt, felt, drain, others float32
	for u := range x.units {
		var owed float32
		if u.touched && !u.Overriding {
			owed = u.Debt(k - 1)
		}
		if !u.held && u.Lack > -u.Band-caughtUp && u.Lack < u.Band && u.Drain[k] < u.Full {
			owed = 0 // it is back in its swing
		}
		if !u.Felt {
			drain, others = drain+max(0, owed)*(1-u.Overridden), others+1
			continue
		}
		// With no event it would be anywhere in its swing, unless it ran flat out.
		swing := max(u.Band, recovered/2)
		if u.Drain[k] >= u.Full {
			swing = recovered / 2
		}
		duty := min(1, u.Drain[k]/u.Full)
		swing += modelError * duty * duty
		part := u.partOfHome()
		cold += part * measure.Clamp((owed-1+swing)/(2*swing), 0, 1) * (1 - u.Overridden)
		debt, felt = debt+part*owed*(1-u.Overridden), felt+part
	}
	felt = max(felt, float32(x.Feeder.Homes), 1)
	v.Cold = max(v.Cold, cold/felt)
	if i == len(x.Cuts)-1 && (step.From >= x.Cuts[i].End+debtTime || k == len(x.Steps)-1) {
		v.Debt, v.Drain, v.done = debt/felt, drain/max(others, 1), true
	}
	return v.done
}

// Size sets Guide.Keep as high as the orders need, and as keeps the verdict within the given strain. It simulates as a later round would, which is what homes will get.
func (x *Section) Size(strain float32) {
	if !slices.ContainsFunc(x.Cuts, func(c constraint.Cut) bool { return c.Last > 0 }) {
		return
	}
	first := x.First
	x.First, x.Guide.Level = false, 0
	defer func() { x.First = first }()

	low, high := probe{keep: -widestKeep}, probe{keep: widestKeep}
	for range halvings {
		x.Guide.Keep = (low.keep + high.keep) / 2
		x.Simulate(Sizing, x.Overrides.Rate)
		switch tried := (probe{keep: x.Guide.Keep, strain: x.Verdict.Strain() / strain}); {
		case slices.ContainsFunc(x.Depths, func(d Depth) bool { return d.Owing }):
			low, low.owing = tried, true // a promise outranks the guards
		case tried.strain > 1 && tried.strain > high.strain-0.05 && 0 < high.strain && high.strain <= slight:
			x.Guide.Keep = high.keep // the strain is slight, and a shallower cut does not ease it
			return
		case tried.strain > 1:
			high = tried
		case slices.ContainsFunc(x.Depths, func(d Depth) bool { return d.Short }):
			low = tried
		default:
			return
		}
	}
	// A little more may draw in every home at once. An old promise can call for that, but it makes no room for a new one.
	overdrawn := first && low.owing && high.strain > slight
	if x.Guide.Keep = low.keep; low.strain < 1 && high.strain > 1 && !overdrawn {
		x.Guide.Keep += (high.keep - low.keep) * (1 - low.strain) / (high.strain - low.strain)
	}
}

// probe is a value of Guide.Keep, and the strain that it was found to cause. Owing means that it does not give what is promised.
type probe struct {
	keep, strain float32
	owing        bool
}

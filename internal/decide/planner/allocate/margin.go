package allocate

import (
	"math"

	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/decide/planner/risk"
	"northmere.example/rebound/schema"
)

// usualBursts is the share of a home's load in bursts that the simulation allows for.
const usualBursts = 0.15

// margin is how one step's reduction may fall short.
type margin struct {
	risk.Errors
	// missed is the kW that batteries will not supply. They are simulated against their homes' mean load, and a limit near that cuts off each kettle and oven.
	missed float32
	// thinned is the share of what the promise needs that is given up, so that the rest lasts.
	thinned float32
	// ask and promise remember what the step's own need, since a search for a depth asks many times.
	ask, promise need
}

// need is a reduction, and the simulated one that keeps it.
type need struct{ wanted, needed float32 }

func (x *Section) recall(n *need, k int, wanted float32) float32 {
	if n.wanted != wanted {
		*n = need{wanted, x.Needed(k, wanted)}
	}
	return n.needed
}

// WeighErrors works out each step's margin, once the section has all its sites. Pool gives the homes of the smallest event that cuts in a step.
// Only first plans allow for overrides and weather that differ from their forecasts. Later rounds see those as they come.
func (x *Section) WeighErrors(pool func(k int) int) {
	x.margins = make([]margin, len(x.Steps))
	bursts := max(0, x.Outlook.Bursts-usualBursts)
	for k := range x.Steps {
		step, m := &x.Steps[k], &x.margins[k]
		if !step.Cutting {
			continue
		}
		var variance, usual float32
		for u := range x.units {
			if u.Supply == nil {
				variance, usual = variance+u.Variance(u.Drain[k]), usual+u.UsualVariance(u.Drain[k])
			}
			if u.Felt {
				m.Heating += u.Drain[k]
			}
			if m.Draw += u.Drain[k]; u.Supply != nil && !u.Excluded && !u.Overriding {
				covered := u.Supply.Within(u.Supply.Most, k)
				if m.Draw += covered - u.OwnSupply(k); bursts > 0 && !u.Supply.Exports && !u.leftToItself(k) {
					m.missed += bursts * min(covered, x.stockLeft(u, k)/measure.Hours(step.Cut.End-step.Cut.Start))
				}
			}
		}
		m.Swing, m.Homes, m.Pool, m.Overrides.Rate = x.Feeder.Swing(), x.Feeder.Homes, pool(k), x.Overrides.Rate
		if usual < variance { // a promise is judged by the quarter-hour
			m.Swing *= measure.Sqrt(usual / variance)
		}
		m.Hours, m.Unknown = measure.Hours(step.Until-x.Steps[min(k, step.Cut.First)].From), x.Outlook.Unknown
		m.Misfit, m.Tested, m.Misread = x.Outlook.Misfit[x.Outlook.Block(step.Middle())], x.Outlook.Tested, x.Outlook.Misread
		m.Rebound, m.Exposed = min(m.Hours, constraint.OverrideHours), measure.Hours(step.Cut.End-step.Cut.Start)
		if x.First {
			m.Exposed = m.Hours // or a cut that follows on would widen the margin of this one
			m.Overrides, m.Weather, m.Unseen = x.Overrides, x.Spread(k), x.Outlook.Unseen
		}
	}
}

// stockLeft returns the kWh that a battery would have to give as step k begins, if it were filled or saved for the cut and then left alone.
func (x *Section) stockLeft(u *Unit, k int) float32 {
	stock := u.Initial.Stock
	for j := range k {
		if stock += u.OwnCharge(j) * x.Steps[j].Hours; !x.worthSaving(u, j) {
			stock -= u.OwnSupply(j) * x.Steps[j].Hours
		}
	}
	return max(0, stock+u.Boost*u.Mass)
}

// Needed returns the simulated reduction that keeps a promise in step k.
func (x *Section) Needed(k int, promise float32) float32 {
	if promise <= 0 {
		return 0
	}
	return x.margins[k].Needed(promise) + x.margins[k].missed
}

// Modelled returns the share of a reduction in step k that is left once the models' error alone is allowed for.
func (x *Section) Modelled(k int) float32 { return max(0, 1-risk.Quantile*x.margins[k].Model()) }

// Promise returns what is expected of a simulated reduction in step k, and what may be promised on it.
// Most of the devices that are silent will soon be back, and add their part. But first plans may be the last, so no more is promised than they give.
func (x *Section) Promise(k int, reduction float32) (expected, firm float32) {
	m := x.margins[k]
	if !x.First { // only a later round can take their turns away
		m.Rationed = max(0, reduction-x.heldOff(k))
	}
	if m.Unseen > 0 {
		m.Unstored = max(0, reduction-x.Steps[k].Anyway-x.DepthOf(x.Steps[k].Cut).Stored)
	}
	m.Deepest = m.Pool >= schema.ConfidentHomes && x.aim(k, math.MaxFloat32) > Alarming*reduction
	expected = max(reduction, min(reduction*(1+min(x.awaited(), PassingSilence)), x.DepthOf(x.Steps[k].Cut).Later+x.Steps[k].Anyway, x.aim(k, math.MaxFloat32))) - m.missed
	return expected, min(reduction-m.missed, expected-m.Margin(expected))
}

// heldOff returns the kW of step k's reduction that come from devices which the last simulation gave one turn at most in its cut.
func (x *Section) heldOff(k int) (given float32) {
	c := x.Steps[k].Cut
	for u := range x.units {
		plan := &u.Ideal
		if !plan.Holds(k) {
			plan = &u.Following
		}
		if u.Supply != nil || !plan.Holds(k) || !u.InScope.Has(k) {
			continue
		}
		turns := 0
		for j, last := u.InScope.Within(c); j <= last && turns <= 1; j++ {
			if plan.Caps[j] != 0 {
				turns++
			}
		}
		if turns <= 1 {
			given += u.Drain[k]
		}
	}
	return given
}

// aim returns the reduction to plan for in step k, if the cut can be as deep as level. A promise outranks the level, as far as it can be kept up.
func (x *Section) aim(k int, level float32) float32 {
	step, m := &x.Steps[k], &x.margins[k]
	return max(min(x.recall(&m.ask, k, step.Ask)*overshoot, level+step.Anyway), (1-m.thinned)*x.recall(&m.promise, k, step.Promised))
}

package allocate

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/model/commitment"
)

// The objective is the deepest flat cut for which the simulation expects every guard to hold.
// One number sets the depth: how far it stays short of all that its homes are allowed to give.

const (
	// The guards allow 5% of homes to be a degree colder than with no event from six hours after a cut, and a mean debt
	// of 0.25 °C and 5% of battery after nine hours. The simulation must stay under these lower figures, which allow for its errors.
	MostCold  = 0.024
	mostDebt  = 0.22
	mostDrain = 0.8
	// mostOver is the share by which homes that must run may take the feeder past its ceiling. The guard allows 3%.
	mostOver = 0.02
	// modelError is how far out a simulated lack may be by then, in levels, for a heater that runs flat out. One with power to spare mends most errors.
	modelError = 0.17
	// Tries bounds a search, and nearEnough is the difference in strain that ends it sooner.
	Tries      = 3
	nearEnough = 0.05
	// Alarming is how many times its bound a figure may be once a cut has begun, or if no shallower one would lower it. That is still within the guards.
	Alarming = 1.2
	// AsStrained is how many times another's a simulation's strain may be by chance.
	AsStrained = 1.1
)

// Verdict is what a simulation expects of the guards.
type Verdict struct {
	// Cold is the greatest share of homes that is too cold once recovery is due. Late is the same, counting earlier cuts too.
	Cold, Late float32
	// Debt and Drain are the mean levels still owed by felt stores and by the others, when debts are judged.
	Debt, Drain float32
	// Sag is the greatest share by which a cut misses a promise.
	Sag float32
	// Hurried is the share of homes whose heater or car is still waiting when its time is all but up. Both then run whatever the feeder draws.
	Hurried float32

	// Over is the greatest share by which homes that must run take the section past its ceiling, as a mean over about an hour.
	// Simulated homes change together as a step begins, and real ones do not.
	Over, lately float32
	// Burst is the same in kW, on a section of any size, and with nothing excused.
	Burst, bursting float32

	done bool
}

// Strain returns the worst of the figures, as a share of its bound. The cold share grows about as the square of the others.
func (v Verdict) Strain() float32 {
	strain := max(measure.Sqrt(v.Cold/MostCold), v.Debt/mostDebt, v.Drain/mostDrain, measure.Sqrt(v.Over/mostOver))
	if v.Sag > 0 {
		return max(strain, 1+measure.Sqrt(v.Sag))
	}
	return strain
}

// judgeCut notes by how many kW the section passes its ceiling in step k.
func (x *Section) judgeCut(k int, over float32) {
	if step, v := &x.Steps[k], &x.Verdict; !step.Ahead() {
		v.bursting += (max(0, over) - v.bursting) * min(1, step.Hours)
		v.Burst = max(v.Burst, v.bursting)
	}
	if step := &x.Steps[k]; !step.Ahead() && x.Guide.Homes >= constraint.FewHomes {
		// Once a cut has begun, the little that is left to spare would cost all its firm power.
		if step.Cut != nil && step.Cut.Start < x.Steps[0].From {
			over /= 2
		}
		v := &x.Verdict
		// A swing that stays under the load to come is no new peak.
		v.lately += (max(0, over-x.Feeder.Lift[k])/max(x.Ceiling[k], 1) - v.lately) * min(1, step.Hours)
		v.Over = max(v.Over, v.lately-x.overAnyway)
	}
	if aimed := x.Feeder.Baseline[k] - x.Ceiling[k]; x.Steps[k].Promised > 0 && aimed > 0 && !x.offering {
		x.Verdict.Sag = max(x.Verdict.Sag, (over-aimed+x.aim(k, 0))/max(aimed, x.Feeder.Swing()))
	}
}

// AtRisk reports whether the guards are so much at risk under the present guide that a cut under way should be sized again.
func (x *Section) AtRisk() bool {
	x.Simulate(Sizing, x.Overrides.Rate)
	return x.Verdict.Strain() > Alarming
}

// StrainOfOffer returns the strain that the sizing of first plans would find at the present ease.
func (x *Section) StrainOfOffer() float32 {
	x.First, x.offering = false, true
	defer func() { x.First = true }()
	return x.probe(1-x.Guide.Ease, 1).strain
}

// answersFor returns the cut whose guards are judged as step k begins, or -1. It is the last that has ended, once its recovery is due.
func (x *Section) answersFor(k int) int {
	from, i := x.Steps[k].From, len(x.Cuts)-1
	for i >= 0 && x.Cuts[i].Start >= from {
		i--
	}
	if i < 0 || k == 0 || from < x.Cuts[i].Due+2*constraint.FineStep {
		return -1
	}
	return i
}

// judge notes the guards as step k begins, and reports whether the verdict is complete.
func (x *Section) judge(k int) bool {
	step, v, i := &x.Steps[k], &x.Verdict, x.answersFor(k)
	if i < 0 {
		return false
	}
	var cold, debt, felt, drain, others float32
	for u := range x.units {
		var owed float32
		if u.touched && !u.Overriding {
			owed = (u.Debt(k-1) + u.WholeDebt(k-1)) / 2 // light air is at its coldest or its warmest as a step ends
		}
		if !u.held && u.Lack > -u.Band-caughtUp && u.Lack < u.Band && u.Drain[k] < u.Full {
			owed = 0 // it is back in its swing
		}
		if u.Waits {
			continue // it keeps its own bounds, and what that takes is in the load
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
		sensed := owed
		if u.followsHeater() && u.touched && u.Surplus(k) > 0 {
			sensed, swing = min(u.Debt(k-1), max(owed, 0)*2), max(u.Band, airError) // each replan mends any error at once
		} else {
			swing += modelError * duty * duty
		}
		part := u.partOfHome()
		cold += part * measure.Clamp((sensed-1+swing)/(2*swing), 0, 1) * (1 - u.Overridden)
		debt, felt = debt+part*owed*(1-u.Overridden), felt+part
	}
	felt = max(felt, float32(x.Feeder.Homes), 1)
	v.Late = max(v.Late, cold/felt)
	switch last := i == len(x.Cuts)-1; {
	case !last && (x.Cuts[i].Last <= 0 || x.Cuts[i].End <= x.SizedFrom): // nothing that is sized now could mend it
	case !last && x.offering && step.From >= x.Cuts[i+1].Start-commitment.Preheat:
		whole := cmp.Or(x.whole, x)
		whole.ColdAhead = whole.ColdAhead || cold/felt > MostCold
	default:
		v.Cold = max(v.Cold, cold/felt)
	}
	if i == len(x.Cuts)-1 && (step.From >= x.Cuts[i].End+commitment.Recovery || k == len(x.Steps)-1) {
		v.Debt, v.Drain, v.done = debt/felt, drain/max(others, 1), true
	}
	return v.done
}

// Size sets Guide.Ease as low as keeps the verdict within the given strain. It simulates as a later round would, which is what homes will get.
func (x *Section) Size(bound float32) { x.SizeUnless(bound, func() bool { return false }) }

// SizeUnless is Size, but leaves the ease as the section's sample has it, if that then passes a test. It reports whether it did.
func (x *Section) SizeUnless(bound float32, roughWillDo func() bool) (rough bool) {
	if !slices.ContainsFunc(x.Cuts, func(c constraint.Cut) bool { return c.Last > 0 }) {
		return false
	}
	x.First, x.offering, x.Guide.Level, x.Guide.strained = false, x.First, 0, false
	x.Guide.Unwarmed = false
	defer func() { x.First = x.offering }()
	m := x.sample()
	if m == nil {
		x.Guide.Ease = 1 - x.unwarmedIfDeeper(x.deepestShare(bound), bound)
		return false
	}
	// An offer's first plans are flattened again, but a later round's depth is what homes get.
	flat := x
	if x.offering {
		flat = m
	}
	top := flat.flatShare()
	first := m.probe(top, bound)
	share, found := top, true
	if first.strain > 1 {
		share, found = m.homeIn(first.meeting(first), top, first, bound)
	}
	x.Guide.Ease, x.First = 1-share, x.offering
	if x.offering && first.strain < 1/(Alarming*Alarming) {
		return false
	} else if found && roughWillDo() {
		return true
	}
	// Chance swings weigh more in a sample, so on a tight feeder it stops short by a few percent. A simulation of more homes mends that.
	more := x
	if x.First = false; x.offering {
		more = cmp.Or(x.widerSample(), x)
	}
	if share, found = more.homeIn(share, top, first, bound); !found {
		share = x.unwarmedIfDeeper(x.deepestShare(bound), bound)
	}
	x.Guide.Ease = 1 - share
	return false
}

// probe is a share of what the allowances give, and the strain that so deep a cut was found to cause.
type probe struct{ share, strain float32 }

func (x *Section) probe(share, bound float32) probe {
	x.Guide.Ease = 1 - share
	x.Simulate(Sizing, x.Overrides.Rate)
	p := probe{strain: x.Verdict.Strain() / bound}
	for _, d := range x.Depths {
		p.share = max(p.share, min(share, d.Used))
	}
	return p
}

func (x *Section) deepestShare(bound float32) float32 {
	top := x.flatShare()
	whole := x.probe(top, bound)
	if whole.strain <= 1 {
		return top
	}
	low, high, most, bracketed := probe{}, whole, float32(1), false
	bearable := whole.strain <= Alarming && x.Verdict.Sag == 0
	next := low.towards(high, most)
	for range Tries + 1 {
		tried, last := x.probe(next, bound), high
		if bearable && !bracketed && tried.strain >= whole.strain*measure.Sqrt(tried.share/whole.share) {
			return top // a shallower cut hardly eases it
		}
		if x.onlyPromises() {
			next = 0 // any lesser share would be simulated just the same
		}
		if next == 0 {
			if x.offering && x.overAnyway == 0 && x.Verdict.Over > mostOver { // giving nothing would not mend it
				x.overAnyway = x.Verdict.Over - mostOver/2
				return x.deepestShare(bound)
			}
			// Strain that there is with only the promises is no reason to give nothing, unless it is alarming.
			if most = max(1, tried.strain+nearEnough); most > Alarming {
				x.Guide.strained = x.Verdict.Cold > MostCold
				return 0
			} else if whole.strain <= most {
				return top
			} else if high.strain <= most {
				tried, high = high, whole
			}
		}
		if tried.strain > most {
			high = tried
		} else {
			low, bracketed = tried, true
		}
		if next = low.towards(high, most); bracketed && min(most-low.strain, high.share-low.share) < nearEnough {
			break
		}
		// Paused homes make the strain too uneven for more tries to pay, where the cut will be sized again.
		if bracketed && !x.offering && slices.ContainsFunc(x.Sites, func(s Site) bool { return s.pauses }) && tried.strain > 1/Alarming {
			break
		}
		// Each try is on the far side of the estimate, so that the two come to lie close around it.
		if step := nearEnough * high.share / 2; !bracketed {
			next = max(0, min(next, tried.towards(last, most))-step)
		} else if tried.strain > most {
			next = min(next-step, (low.share+2*high.share)/3)
		}
	}
	return low.towards(high, most)
}

// onlyPromises reports whether the last simulation aimed at no more than is promised.
func (x *Section) onlyPromises() bool {
	for i := range x.Cuts {
		if c := &x.Cuts[i]; x.energy(c, x.Depths[i].Level) > x.energy(c, 0) {
			return false
		}
	}
	return true
}

// towards returns the share at which a strain would be reached, going by this probe and a deeper one. Strain grows about as the square of the depth.
func (p probe) towards(deeper probe, strain float32) float32 {
	if deeper.strain <= p.strain {
		return 0
	}
	part := (strain - p.strain) / (deeper.strain - p.strain)
	return measure.Sqrt(p.share*p.share*(1-part) + deeper.share*deeper.share*part)
}

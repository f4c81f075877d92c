package allocate

import (
	"slices"

	"cmp"

	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/decide/planner/risk"
)

// A cut is worth its worst step. One that aims too deep spends its batteries and its light homes early, and falls short at the end.
// What it gave on average could have been given throughout, so that is the next aim.

// flatEnough is the share of its aim by which a step may fall short.
const flatEnough = 0.015

// lasting goes by the last simulation. It returns the least share of its aim that a cut gave in any step, and the share that it could have kept up.
func (x *Section) lasting(c *constraint.Cut) (worst, kept float32) {
	var aimed, missing, most, deepest float32
	for k := c.First; k <= c.Last; k++ {
		aim, hours := x.Feeder.Baseline[k]-x.Ceiling[k], x.Steps[k].Hours
		if aim <= 0 {
			continue
		}
		// Nothing can be saved up for the first step.
		if aimed += aim * hours; k > c.First {
			short := max(0, x.loadInScope(k)-x.Ceiling[k])
			missing, most, deepest = missing+short*hours, max(most, short), max(deepest, aim)
		}
	}
	if worst = max(0, 1-most/max(deepest, 1e-3)); most <= x.Feeder.LargestTurn+flatEnough*deepest {
		return worst, 1
	}
	return worst, max(worst, 1-missing/aimed-flatEnough)
}

// flatten lowers a cut's aim, from that of the last simulation, for as long as its worst step gains at least a part of what the others lose.
// A cut that only lacks the power at its end is left as it is, since that may have been underrated.
// It returns the share of the aim that it chose. Try simulates another share.
func (x *Section) flatten(c *constraint.Cut, least float32, try func(share float32)) float32 {
	share := float32(1)
	worst, kept := x.lasting(c)
	for i := 0; i < Tries && kept < 1; i++ {
		lower := share * kept
		try(lower)
		before, spent := share*worst, worst < kept/2
		if worst, kept = x.lasting(c); lower*worst-before < least*(share-lower) && !spent {
			break
		}
		share = lower
	}
	return share
}

// hoped returns the rate of overrides at which a cut must last. One that began too deep can still be lowered, but none can be raised.
func (x *Section) hoped() float32 { return max(0, x.Overrides.Rate-risk.Likely*x.Overrides.Error) }

// asksMore reports whether any step is asked for more than it is promised.
func (x *Section) asksMore() bool {
	return slices.ContainsFunc(x.Steps, func(s constraint.Step) bool { return s.Ask > s.Promised })
}

// flatShare returns the greatest share of what the allowances give at which every cut lasts.
func (x *Section) flatShare() float32 {
	if !x.asksMore() {
		return 1 // no cut aims below its promise
	}
	try := func(share float32) {
		x.Guide.Ease = 1 - share
		x.simulate(Sizing, x.hoped(), true)
	}
	share := float32(1)
	try(share)
	for i := range x.Cuts {
		from := min(share, x.Depths[i].Used)
		if part := x.flatten(&x.Cuts[i], 0.5, func(part float32) { try(from * part) }); part < 1 {
			// The simulation lacks the silent, who will soon be back.
			share = min(share, from*part*(1+flatEnough+min(x.awaited(), PassingSilence)))
		}
	}
	return share
}

// underWay returns the cut that has begun and that new plans can still change, or nil.
func (x *Section) underWay() *constraint.Cut {
	if c := x.Steps[1].Cut; c != nil && c.Last > 0 && c.Start < x.Steps[0].From {
		return c
	}
	return nil
}

// KeepFlat lowers the aim of a cut under way, if it would otherwise not last.
func (x *Section) KeepFlat() {
	c := x.underWay()
	if c == nil || x.Guide.Level == 0 {
		return
	}
	simulate := func() { x.simulate(Sizing, x.hoped(), true) }
	if simulate(); x.energy(c, x.Guide.Level) > x.energy(c, 0) {
		x.lower(&x.Guide.Level, c, 1, simulate)
	} else {
		x.thin(c, simulate)
	}
}

// SimulateFlat is SimulateCuts for cuts that aim only at their promises, as KeepFlat would have them.
func (x *Section) SimulateFlat() {
	if x.SimulateCuts(); x.underWay() != nil {
		x.thin(x.underWay(), x.SimulateCuts)
	}
}

// thin is for a cut that is down to its promise, and by the last simulation would still not last. The margin goes first. Past that, a little
// short throughout is worth more than far short at the end, and other feeders can make it up. Each round decides afresh.
func (x *Section) thin(c *constraint.Cut, simulate func()) {
	const leastGain = 0.4 // of what the other steps lose
	by := func(share float32) {
		for k := c.First; k <= c.Last; k++ {
			x.margins[k].thinned = share
		}
		simulate()
	}
	worst, kept := x.lasting(c)
	if kept == 1 {
		return
	}
	by(1 - kept)
	if then, _ := x.lasting(c); kept*then-worst < leastGain*(1-kept) {
		by(0)
	}
}

// Flatten has later simulations aim at a depth that the last cut can keep up.
// They aim that deep even with fewer homes.
func (x *Section) Flatten() {
	if x.Local || len(x.Cuts) == 0 || x.Cuts[len(x.Cuts)-1].Last <= 0 {
		return
	}
	c := &x.Cuts[len(x.Cuts)-1]
	m := cmp.Or(x.sample(), x)
	simulate := func() { m.simulate(Afresh, x.Overrides.Rate, true) }
	simulate()
	m.steady = *m.DepthOf(c)
	// A sample's homes give a little more or less than the section's, so only the share carries over.
	if share := m.lower(&m.steady.Level, c, 0.25, simulate); m != x {
		x.flatter = share
	}
}

// lower flattens a cut by way of a level that its simulations go by. It returns the share of the aim that is left.
func (x *Section) lower(level *float32, c *constraint.Cut, least float32, simulate func()) float32 {
	was := *level
	aimed := min(was, x.deepestAim(c, was))
	share := x.flatten(c, least, func(share float32) {
		*level = share * aimed
		simulate()
	})
	if *level = was; share < 1 {
		*level = share * aimed
	}
	return share
}

// Shallower has later simulations aim a good deal less deep than Flatten chose.
func (x *Section) Shallower() {
	if x.steady.Level /= Alarming; x.sampled != nil {
		x.sampled.Shallower()
	}
}

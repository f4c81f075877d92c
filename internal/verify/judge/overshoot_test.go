package judge

import (
	"slices"
	"testing"
)

// goodRun cuts 1 kW a home, which is within the guard for an ask of 809 W or more.
func TestOvershootIsJudgedAgainstAllThatWasAskedInEachQuarterHour(t *testing.T) {
	extend := func(r *Run) {
		r.Exchanges[0].End = zero + 50
		r.Exchanges = append(r.Exchanges, Exchange{Action: Extend, ID: 1, End: zero + 70})
	}
	for name, c := range map[string]struct {
		change func(*Run, *Tally)
		over   bool
	}{
		"just within":                        {func(r *Run, _ *Tally) { r.Exchanges[0].AskPerHome = 809 }, false},
		"just past":                          {func(r *Run, _ *Tally) { r.Exchanges[0].AskPerHome = 808 }, true},
		"far past the promise, but as asked": {func(r *Run, _ *Tally) { r.Exchanges[0].AdmittedKW = 100 }, false},
		"one deep quarter hour":              {func(_ *Run, t *Tally) { fill(t.Truths[0].Load, 30, 45, 270_000) }, true},
		"five deep minutes":                  {func(_ *Run, t *Tally) { fill(t.Truths[0].Load, 30, 35, 0) }, false},
		"a shallow first step":               {func(r *Run, _ *Tally) { r.Exchanges[0].Shape = []AskStep{{20, 500}, {40, 1250}} }, true},
		"an extension of a deep last step": {func(r *Run, _ *Tally) {
			r.Exchanges[0].Shape = []AskStep{{20, 900}, {20, 1000}}
			extend(r)
		}, false},
		"an extension of a shallow last step": {func(r *Run, t *Tally) {
			r.Exchanges[0].Shape = []AskStep{{20, 1000}, {20, 500}}
			fill(t.Truths[0].Load, 30, 50, 1_000_000)
			extend(r)
		}, true},
		"two events that each ask for half": {func(r *Run, _ *Tally) {
			addEvent(r, 10, 70)
			r.Exchanges[0].AskPerHome, r.Exchanges[1].AskPerHome = 500, 500
		}, false},
		"one of which ends early": {func(r *Run, _ *Tally) {
			addEvent(r, 10, 40)
			r.Exchanges[0].AskPerHome, r.Exchanges[1].AskPerHome = 500, 500
		}, true},
		"an emergency cut beside it": {func(r *Run, _ *Tally) {
			addEvent(r, 10, 70)
			r.Exchanges[0].AskPerHome, r.Exchanges[1].Emergency = 500, true
			r.Exchanges[1].Feeders, r.Exchanges[1].Transformers = nil, []string{"T"}
		}, false},
		"one twin that runs high by chance": {func(_ *Run, t *Tally) {
			t.Truths[0].Twins[0] = fill(slices.Clone(t.Truths[0].Twins[0]), 30, 45, 1_400_000)
		}, false},
	} {
		run, tally := goodRun()
		c.change(run, tally)
		if result := Conclude(run, tally); slices.Contains(result.GuardsFailed, "overshoot") != c.over {
			t.Errorf("%s: want overshoot to fail: %t; it is %v kW a home, and %v failed", name, c.over, *result.Events[0].Overshoot, result.GuardsFailed)
		}
	}
}

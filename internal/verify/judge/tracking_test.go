package judge

import (
	"slices"
	"testing"

	"northmere.example/rebound/protocol"
)

// goodRun cuts 1 kW a home from minute 10 to 70. Here its target moves to 0.4 at minute 20.
func TestAMovedTargetMustBeReachedInFiveMinutesAndHeld(t *testing.T) {
	retarget := func(r *Run, minute protocol.Minute, ask protocol.Watts, status string, admittedKW float64) {
		r.Exchanges = append(r.Exchanges, Exchange{
			Action: Retarget, ID: 1, Asked: (zero + minute).Start(), AskPerHome: ask, Status: status, AdmittedKW: admittedKW,
		})
	}
	cut := func(t *Tally, from, until int, wattsPerHome protocol.Watts) {
		for _, truth := range t.Truths {
			fill(truth.Load, from, until, 1_000_000-500*wattsPerHome)
		}
	}
	// weakEnd has an extension promise the minutes from 55 so much, and then lowers the target. Homes give just what its answer says.
	weakEnd := func(r *Run, t *Tally, ask, had, has protocol.Watts) {
		r.Exchanges[0].End = zero + 55
		r.Exchanges = append(r.Exchanges, Exchange{Action: Extend, ID: 1, End: zero + 70, AdmittedKW: float64(had)})
		retarget(r, 40, ask, "admitted", float64(ask))
		r.Exchanges[len(r.Exchanges)-1].Uneven = []Promise{{Until: zero + 55, KW: float64(ask)}, {Until: zero + 70, KW: float64(has)}}
		cut(t, 25, 40, 400)
		cut(t, 40, 55, ask)
		cut(t, 55, 70, has)
	}
	for name, c := range map[string]struct {
		change func(*Run, *Tally)
		failed []string
	}{
		"followed at once":        {func(_ *Run, t *Tally) { cut(t, 20, 70, 400) }, nil},
		"followed in five":        {func(_ *Run, t *Tally) { cut(t, 25, 70, 400) }, nil},
		"ignored":                 {func(*Run, *Tally) {}, []string{"overshoot", "tracked"}},
		"just within":             {func(_ *Run, t *Tally) { cut(t, 25, 70, 469) }, nil},
		"just past":               {func(_ *Run, t *Tally) { cut(t, 25, 70, 471) }, []string{"tracked"}},
		"one period of nine off":  {func(_ *Run, t *Tally) { cut(t, 25, 70, 400); cut(t, 40, 45, 320) }, []string{"tracked"}},
		"a refusal moves nothing": {func(r *Run, t *Tally) { cut(t, 25, 70, 400); retarget(r, 40, 2000, "refused", 0) }, nil},
		"a raise that is scaled down": {func(r *Run, t *Tally) {
			retarget(r, 40, 2000, "scaled_down", 800)
			cut(t, 25, 45, 400)
			cut(t, 45, 70, 800)
		}, nil},
		"a raise that never comes": {func(r *Run, t *Tally) {
			retarget(r, 40, 800, "admitted", 800)
			cut(t, 25, 70, 400)
		}, []string{"delivered", "tracked"}},
		"later minutes keep the less that they had": {func(r *Run, t *Tally) { weakEnd(r, t, 300, 200, 200) }, nil},
		"later minutes are lowered to the ask":      {func(r *Run, t *Tally) { weakEnd(r, t, 300, 400, 300) }, nil},
		"later minutes lose some":                   {func(r *Run, t *Tally) { weakEnd(r, t, 300, 200, 190) }, []string{"tracked"}},
		"later minutes are wiped":                   {func(r *Run, t *Tally) { weakEnd(r, t, 300, 200, 0) }, []string{"tracked"}},
		"later minutes fall under the ask":          {func(r *Run, t *Tally) { weakEnd(r, t, 300, 400, 200) }, []string{"tracked"}},
		"all minutes fall under the ask": {func(r *Run, t *Tally) {
			retarget(r, 40, 300, "admitted", 200)
			cut(t, 25, 40, 400)
			cut(t, 40, 70, 200)
		}, []string{"tracked"}},
		"an extension keeps the new ask": {func(r *Run, t *Tally) {
			r.Exchanges[0].End = zero + 50
			r.Exchanges = append(r.Exchanges, Exchange{Action: Extend, ID: 1, End: zero + 70, AdmittedKW: 400})
			cut(t, 25, 50, 400)
		}, []string{"overshoot", "tracked"}},
	} {
		run, tally := goodRun()
		retarget(run, 20, 400, "admitted", 400)
		c.change(run, tally)
		failed := slices.DeleteFunc(Conclude(run, tally).GuardsFailed, func(guard string) bool { return guard == "reported" })
		if slices.Sort(failed); !slices.Equal(failed, c.failed) {
			t.Errorf("%s: %v failed, want %v", name, failed, c.failed)
		}
	}
}

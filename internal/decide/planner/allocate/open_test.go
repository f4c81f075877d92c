package allocate

import (
	"testing"

	"northmere.example/rebound/internal/decide/planner/constraint"
)

func TestHomesAreLetGoOnlyIntoWhatTheLimitLeavesOnceRoomIsWithheld(t *testing.T) {
	one := func(kw float32) []float32 { return []float32{kw} }
	var x Section
	x.Steps = make([]constraint.Step, 1)
	for _, c := range []struct{ harmless, withheld, want float32 }{{50, 0, 20}, {50, 8, 12}, {60, 8, 12}, {45, 8, 7}} {
		var s Site
		s.Limit, s.overdue, s.Harmless, s.Withheld = 50, 1, one(c.harmless), one(c.withheld)
		s.Other, s.Baseline, s.Available, s.Grantable = one(20), one(40), one(10), one(10)
		if x.setRoom(&s, 0, &usage{drawn: 10}); s.lifeline != c.want || s.leeway != c.want {
			t.Errorf("%+v: cold homes may leave into %g kW, and overdue ones into %g", c, s.lifeline, s.leeway)
		}
	}
}

package protect

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/decide/planner/allocate"
	"northmere.example/rebound/internal/decide/planner/constraint"
)

func TestHoursOfNarrowMarginAreWorthSendingInPlaceOfASureOverload(t *testing.T) {
	const steps = 32
	all := func(value float32) []float32 { return slices.Repeat([]float32{value}, steps) }
	s := Street{Site: new(allocate.Site), Error: all(1.5)}
	s.Limit = 48
	outcome := func(load, over float32) *Outcome {
		return &Outcome{Load: all(load), Over: all(over), Cold: all(0), Uncharged: all(0), Late: all(0)}
	}
	givesUp, narrow := outcome(40, 0), outcome(46, 0.2)
	for k := range steps {
		s.Steps = append(s.Steps, constraint.Step{Elapsed: float32(k) / 4, Hours: 0.25})
		s.Ordered.Add(k)
		givesUp.Held.Add(k)
	}
	givesUp.Load[8], givesUp.Over[8] = 67, 1
	if gain := s.Gain(givesUp, narrow); gain < 1 {
		t.Errorf("the gain is %g", gain)
	}
}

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
	givesUp, narrow := &Outcome{Load: all(40), Over: all(0), Cold: all(0)}, &Outcome{Load: all(46), Over: all(0.2), Cold: all(0)}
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

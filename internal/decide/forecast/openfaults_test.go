package forecast

import (
	"testing"

	"northmere.example/rebound/protocol"
)

// These tests are expected to fail: each shows a fault that is still open. Once one is mended, assert the opposite.

func TestHeavyHousesStillHideASlowOrWeakWindInADeepCut(t *testing.T) {
	for name, c := range map[string]struct {
		watts float64 // 315 are worth 4.5 degrees
		over  protocol.Minute
		// least is the lowest share of the truth that the baseline is known to fall to.
		least float64
	}{"slow": {-315, 30, 0.8}, "weak": {-140, 1, 0.9}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := lightAirStreet(1000)
			s.learn(s.history())
			s.run(180)
			rises := s.now.Minute() + 60
			s.free = func(m protocol.Minute) float64 {
				return c.watts * float64(min(max(m-rises, 0), c.over)) / float64(c.over)
			}
			ratios := s.baselineErrors(5)
			// The guard's 0.07 kW a home is 4% of the baseline.
			switch hour := (ratios[3] + ratios[4]) / 2; {
			case hour > 0.96:
				t.Errorf("an hour's baseline is %.3f of the truth, so the fault is mended: take it out of the README's known issues", hour)
			case hour < c.least:
				t.Errorf("an hour's baseline is %.3f of the truth, which is worse than is known", hour)
			}
		})
	}
}

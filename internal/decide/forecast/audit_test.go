package forecast

import (
	"testing"

	"northmere.example/rebound/protocol"
)

func TestCoarseSensorsShowAChangeOfWeatherAroundACut(t *testing.T) {
	for name, c := range map[string]struct {
		street      func(int) *street
		step        protocol.CentiC
		watts       float64 // 350 are worth 5 degrees
		from, until protocol.Minute
	}{
		"a wind drops":      {lightAirStreet, 56, -350, -170, 15},
		"a wind rises":      {lightAirStreet, 28, -350, 15, 300},
		"a mild spell ends": {newStreet, 50, 420, -165, -30},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := c.street(600)
			s.learn(s.history())
			s.readInSteps(c.step)
			start := s.now.Minute() + 180
			s.free = func(m protocol.Minute) float64 {
				if m < start+c.from || m >= start+c.until {
					return 0
				}
				return c.watts
			}
			s.run(170)
			s.handOver(t)
			s.run(10)
			ratios := s.baselineErrors(3)
			near(t, "the cut's baseline over the truth", (ratios[0]+ratios[1]+ratios[2])/3, 1, 0.035)
		})
	}
}

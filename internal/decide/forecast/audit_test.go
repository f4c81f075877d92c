package forecast

import (
	"fmt"
	"slices"
	"testing"

	"northmere.example/rebound/internal/model/grid"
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

func TestAHeatPumpThatRanFlatOutUntilItWasHeldIsGivenNoFreeHeat(t *testing.T) {
	t.Parallel()
	s := newStreet(200)
	for i := range s.homes {
		s.homes[i].wattHoursPerC *= 1.5
		s.SetDevice(grid.Slot(i), "T", grid.Device{ID: fmt.Sprint("D", i), Home: fmt.Sprint("H", i), Kind: grid.HeatPump, Rated: heaterWatts})
	}
	s.learn(s.history())
	s.run(50)
	for range 4 {
		s.baselineErrors(1)
		for i := range s.homes {
			// One that has only cooled may as well be lighter as colder.
			if y := s.devices[i].diary; slices.ContainsFunc(y.pages, func(p page) bool { return p.watts > heaterWatts*0.9 }) {
				near(t, "a house's own degrees of free heat", float64(y.freeHeat()), 0, 3)
			}
		}
	}
}

package forecast

import (
	"math"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// Books keep what a sample says, and an import can come at any moment between two Ticks.
func TestAHeaterThatReportsBeforeItsFirstTickHasFiniteFigures(t *testing.T) {
	for _, kind := range []grid.Kind{grid.Resistance, grid.HeatPump} {
		for _, feeder := range []string{"F", "new"} {
			for _, previewed := range []bool{false, true} {
				s := newStreet(10)
				s.run(30)
				s.SetTransformer(grid.Transformer{ID: "U", Feeder: feeder, WeatherZone: "z", Limit: 25_000})
				s.SetDevice(10, "U", grid.Device{ID: "new", Home: "new", Kind: kind, Rated: 3000})
				now := s.now.Add(20 * protocol.Second)
				s.Observe(10, now, &protocol.Report{Sequence: 1, At: now, Indoor: 1980, Setpoint: 2000})
				if previewed {
					s.Outlook(feeder, now)
				}
				s.Sample(10, func(sample *Sample) {
					if sum := float64(sample.Swing + sample.House.Debt); math.IsNaN(sum) || math.IsInf(sum, 0) {
						t.Errorf("%v on feeder %s, previewed %v: swing %v, house %+v", kind, feeder, previewed, sample.Swing, sample.House)
					}
				})
			}
		}
	}
}

func TestATransformerThatChangesFeederKeepsItsWeatherUntilTheNextTick(t *testing.T) {
	s := newStreet(10)
	s.run(180)
	steady := func() (watts float64) {
		s.Sample(0, func(sample *Sample) { watts = float64(sample.NoEvent.SteadyNow()) })
		return watts
	}
	before := steady()
	s.SetTransformer(grid.Transformer{ID: "T", Feeder: "G", WeatherZone: "z", Limit: 40_000})
	near(t, "a home's steady draw", steady(), before, before/100)
}

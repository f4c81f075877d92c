package forecast

import (
	"fmt"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

const flawedHomes = 10

// stickSensors has the first homes report for good what they next read.
func (s *street) stickSensors() {
	var stuck [flawedHomes]protocol.CentiC
	s.flaw = func(home int, r *protocol.Report) {
		if home < flawedHomes {
			if stuck[home] == 0 {
				stuck[home] = r.Indoor
			}
			r.Indoor = stuck[home]
		}
	}
}

// wantTrueBaselines holds every home for two hours, and compares what the first would be paid for with their true mean draws.
func (s *street) wantTrueBaselines(t *testing.T, tolerance float64) {
	t.Helper()
	const minutes = 120
	s.plan = &protocol.Plan{FloorBelow: 300, Caps: protocol.Schedule{}.Then(s.now.Minute(), 0)}
	baselines := make([]float64, len(s.homes))
	for range minutes {
		s.run(1)
		s.Samples("F", func(sample *Sample) {
			baselines[sample.Slot] += float64(sample.Scale*(sample.Normal-sample.Luck)) / minutes
		})
	}
	for i := range flawedHomes {
		near(t, fmt.Sprint("the baseline of home ", i, ", over the truth,"), baselines[i]/s.normal(&s.homes[i]), 1, tolerance)
	}
}

func TestASensorThatSticksDoesNotChangeItsHomesBaseline(t *testing.T) {
	for _, hours := range []int{1, 8} {
		s := newStreet(40)
		s.learn(s.history())
		s.run(120)
		s.stickSensors()
		s.run(60 * hours)
		s.wantTrueBaselines(t, 0.05)
	}
}

func TestAHouseWhoseSensorNeverWorkedIsLearnedFromItsHeat(t *testing.T) {
	s := newStreet(40)
	s.stickSensors()
	s.run(36 * 60)
	s.wantTrueBaselines(t, 0.08)
}

func TestANameplateFarTooHighDoesNotChangeItsHomesBaseline(t *testing.T) {
	for _, rated := range []protocol.Watts{2 * heaterWatts, 3 * heaterWatts} {
		s := newStreet(40)
		for i := range s.homes {
			d := grid.Device{ID: fmt.Sprint("D", i), Home: fmt.Sprint("H", i), Kind: grid.HeatPump, Rated: heaterWatts}
			if i < flawedHomes {
				d.Rated = rated
			}
			s.SetDevice(grid.Slot(i), "T", d)
		}
		s.learn(s.history())
		s.run(8 * 60)
		s.wantTrueBaselines(t, 0.08)
	}
}

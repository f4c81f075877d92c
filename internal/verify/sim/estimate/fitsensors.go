package estimate

import (
	"math"
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// sensorSteps are those in which thermostats read, coarsest first. 1 °F is there twice, since some files round it.
var sensorSteps = [...]float64{1, 0.56, 5.0 / 9, 0.5, 0.1}

// stepTally counts the temperatures that were read, and those that are a whole number of each step.
type stepTally struct {
	all   float64
	whole [len(sensorSteps)]float64
}

func (s *stepTally) add(temperatures []protocol.CentiC) {
	for _, c := range temperatures {
		if c == grid.Missing {
			continue
		}
		s.all++
		for i, step := range sensorSteps {
			if math.Abs(math.Remainder(c.C(), step)) < 0.005 {
				s.whole[i]++
			}
		}
	}
}

// fitSensors finds the step in which the thermostats read. A coarse one leaves the planner less sure of each house, which can cost a fifth of the cut.
// It shows even in hourly means, since a steady room reads the same for the whole hour.
func (x *fitting) fitSensors() {
	const leastExcess, nearlyAll = 0.03, 0.8
	var all float64
	excess := make([]float64, len(sensorSteps)) // over chance
	for _, r := range x.readings {
		all += r.steps.all
		for i, step := range sensorSteps {
			excess[i] += r.steps.whole[i] - r.steps.all*0.01/step
		}
	}
	if most := slices.Max(excess); x.SensorStepC == nil && most > leastExcess*all {
		x.sensorStepC = sensorSteps[slices.IndexFunc(excess, func(e float64) bool { return e >= nearlyAll*most })]
	}
}

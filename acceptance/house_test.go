package main

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

// Houses that are all alike keep any swing that they start with, and it would pass for a cut that rises and sinks.
func TestAWintersHousesDoNotCycleInStep(t *testing.T) {
	const houses, quarters = 4000, 24
	random, habits := rand.New(rand.NewPCG(1, 1)), habits{winter: true}
	var kw [quarters]float64
	var moments []moment
	for minute := range time.Duration(15 * quarters) {
		moments = append(moments, habits.at(winterStart.Add(minute*time.Minute)))
	}
	for range houses {
		h := newHouse(random, habits, winterStart)
		for minute, m := range moments {
			kw[minute/15] += h.runFree(m, time.Minute).heat.KW() / 15 / houses
		}
	}
	for i, got := range kw {
		if steady := lossKWPerC * (setpointC - moments[15*i].outdoorC) / efficiency; math.Abs(got-steady) > 0.07 {
			t.Errorf("in quarter hour %d a house draws %.2f kW, where the weather asks for %.2f", i, got, steady)
		}
	}
}

package virtual

import (
	"testing"

	"northmere.example/rebound/internal/verify/sim/scenario"
)

// At this scale a feeder has about 3,000 inverters.
func TestALargeFeederOfInvertersWithCoarseSensorsPassesItsGuards(t *testing.T) {
	t.Parallel()
	for name, seed := range map[string]int64{"morning": 9701, "evening": 9702} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			file := must[*scenario.Scenario](t)(scenario.Load("testdata/coarse-thermostats-"+name+".yaml", scenario.Options{Scale: 3, Seed: &seed}))
			guards := everyGuard
			if name == "evening" {
				guards = append(guardsBut("reported", "booked_peak"), guard("reported").stillOver("steered_cut_of_coarse_inverters_misreported", 1), bookedPeakStill)
			}
			requireAsRecorded(t, file, guards...)
		})
	}
}

func TestAWindThatDropsBehindCoarseSensorsStillLeavesTheCutShort(t *testing.T) {
	t.Parallel()
	s := must[*scenario.Scenario](t)(scenario.Load("testdata/wind-drops.yaml", scenario.Options{}))
	requireMeansAsRecorded(t, firstSeeds(s, 4), shortPct.stillOver("dropping_wind_leaves_cut_short", 5))
}

// This fleet once fell 13% short, whatever its luck.
func TestCoarseInvertersKeepTheirPromise(t *testing.T) {
	t.Parallel()
	little := shortPct
	little.limit = 5
	s := must[*scenario.Scenario](t)(scenario.Load("testdata/coarse-thermostats-evening.yaml", scenario.Options{Scale: 3, Until: "d1 18:40"}))
	requireMeansAsRecorded(t, onSeeds(s, 9802), little)
}

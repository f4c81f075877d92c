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
			_, result := simulate(t, file, ledger)
			if requirePromises(t, result); len(result.GuardsFailed) > 0 {
				t.Errorf("it fails %v", result.GuardsFailed)
			}
		})
	}
}

// This is expected to fail: see journal/bugs/dropping_wind_leaves_cut_short.md. Once that is mended, assert the opposite.
func TestAWindThatDropsBehindCoarseSensorsStillLeavesTheCutShort(t *testing.T) {
	t.Parallel()
	_, result := simulate(t, must[*scenario.Scenario](t)(scenario.Load("testdata/wind-drops.yaml", scenario.Options{})), ledger)
	if short := badness("delivered", result); short <= 10 || short > 20 {
		t.Errorf("the worst quarter hour is %.0f%% short, and 10 to 20%% is known", short)
	}
}

// This is expected to fail: see journal/bugs/coarse_inverters_miss_their_promise.md. Once that is mended, assert the opposite.
func TestCoarseInvertersStillFallShortOnSomeSeeds(t *testing.T) {
	t.Parallel()
	options := scenario.Options{Scale: 3, Seed: new(int64(9802)), Until: "d1 18:40"}
	_, result := simulate(t, must[*scenario.Scenario](t)(scenario.Load("testdata/coarse-thermostats-evening.yaml", options)), ledger)
	if short := badness("delivered", result); short <= 10 || short > 20 {
		t.Errorf("the worst quarter hour is %.0f%% short, and 10 to 20%% is known", short)
	}
}

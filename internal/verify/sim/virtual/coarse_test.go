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

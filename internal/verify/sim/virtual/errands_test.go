package virtual

import (
	"sync/atomic"
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/internal/verify/sim/world"
)

// At full size, each simulation of the whole fleet adds 0.4 s to a call.
func TestAColdNightsCallTakesFewSimulations(t *testing.T) {
	t.Parallel()
	for ask, most := range map[string]struct{ answer, withNextRound int64 }{"0.3": {20, 28}, "0.7": {16, 24}, "1.5": {10, 20}} {
		s, err := scenario.Parse([]byte(`
extends: deep-cold.yaml
run: {start: d1 16:45, end: d1 16:49}
timeline:
- {at: d1 16:46, do: call_event, event: E1, start: d1 17:00, duration_min: 180, ask_kw_per_home: `+ask+`}
`), scenarioFolder, scenario.Options{Scale: 0.005})
		if err != nil {
			t.Fatal(err)
		}
		var calling, all atomic.Int64
		options := ledger
		options.Simulated = func(rank owner.Rank, devices int) {
			if all.Add(int64(devices)); rank == owner.Call {
				calling.Add(int64(devices))
			}
		}
		_, result := simulate(t, s, options)
		w := world.New(s)
		devices := int64(len(w.Fleet(w.TransformersIn(nil)).Devices))
		answer, withNextRound := calling.Load()/devices, all.Load()/devices
		t.Logf("asked for %s: %d simulations, and %d with the next round", ask, answer, withNextRound)
		if answer == 0 || answer > most.answer || withNextRound > most.withNextRound || result.Events[0].Admitted < 0.29 {
			t.Errorf("asked for %s kW a home, it admitted %.2f after %d simulations, and took %d with its next round", ask, result.Events[0].Admitted, answer, withNextRound)
		}
	}
}

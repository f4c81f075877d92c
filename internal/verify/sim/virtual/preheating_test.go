package virtual

import (
	"testing"

	"northmere.example/rebound/internal/verify/sim/scenario"
)

// If the audit swings as plans first stir these houses, the ceiling follows it, and preheating passes the true peak.
func TestPreheatingInvertersMakesNoNewPeak(t *testing.T) {
	t.Parallel()
	_, result := simulate(t, must[*scenario.Scenario](t)(scenario.Load("testdata/inverters-preheat.yaml", scenario.Options{})), ledger)
	requirePromises(t, result)
	if pct := 100 * highestQuarterHour(result.Charts.Load) / highestQuarterHour(result.Charts.Twin); pct > 103 {
		t.Errorf("the feeder reaches %.1f%% of its no-event peak", pct)
	}
}

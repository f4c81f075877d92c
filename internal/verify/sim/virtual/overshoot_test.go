package virtual

import (
	"testing"

	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/internal/verify/sim/scenario"
)

// Expected to fail: see journal/bugs/cuts_overshoot_their_asks.md.
func TestALightAskIsStillOvershot(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	const text = `
extends: two-peaks.yaml
run: {start: d1 15:00, end: d1 17:01}
timeline: [{at: d1 15:10, do: call_event, event: E1, start: d1 16:00, duration_min: 60, ask_kw_per_home: 0.4}]
`
	_, result := simulate(t, must[*scenario.Scenario](t)(scenario.Parse([]byte(text), scenarioFolder, scenario.Options{})), ledger)
	if used := result.AllowanceUsed["overshoot"]; used <= 1 {
		t.Errorf("it uses %.2f of the guard's allowance: try twenty seeds, and close the bug if they pass", used)
	} else {
		t.Logf("it uses %.2f of the guard's allowance", used)
	}
}

package virtual

import (
	"testing"

	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/internal/verify/sim/scenario"
)

func TestALightAskIsNotOvershot(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	const text = `
extends: two-peaks.yaml
run: {start: d1 15:00, end: d1 17:01}
timeline: [{at: d1 15:10, do: call_event, event: E1, start: d1 16:00, duration_min: 60, ask_kw_per_home: 0.4}]
`
	s := must[*scenario.Scenario](t)(scenario.Parse([]byte(text), scenarioFolder, scenario.Options{}))
	requireMeansAsRecorded(t, firstSeeds(s, 3), guard("overshoot"))
}

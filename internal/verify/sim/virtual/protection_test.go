package virtual

import (
	"testing"

	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/protocol"
)

// Houses that learned nothing under their turns were taken to be in a wind once the cut began.
func TestAnEventOnTopOfANewOrderPassesItsGuards(t *testing.T) {
	t.Parallel()
	_, result := simulate(t, parse(t, `
seed: 1
run: {end: d2 00:30}
weather:
  outdoor_c_by_zone: {default: [{at: d1 12:00, c: -11}, {at: d1 18:00, c: -14}, {at: d2 06:00, c: -15}]}
  forecast_too_warm_by_c: 0.5
grid: {limit_x_nameplate: 1.3, feeders: [{name: uplands, home_mix: typical, transformers: [{count: 60, kva: 50, homes_each: 20}]}]}
timeline:
- {at: d1 16:05, do: protect, operator: day-shift, scope: all}
- {at: d1 16:50, do: call_event, event: E1, start: d1 17:00, duration_min: 180, ask_kw_per_home: 1.5}
`), ledger)
	if requirePromises(t, result); len(result.GuardsFailed) > 0 {
		t.Errorf("it fails %v", result.GuardsFailed)
	}
}

// Turns keep the load level, and what was left of the heaters' steps had sound meters read as a third of the truth.
func TestTurnsCastNoDoubtOnSoundMeters(t *testing.T) {
	t.Parallel()
	watch(t, `
run: {start: d1 12:00, end: d1 22:00}
grid: {limit_x_nameplate: 1.3, feeders: [{name: centre, home_mix: electric, transformers: [{count: 12, kva: 50, homes_each: 23}]}]}
timeline: [{at: d1 12:01, do: protect, operator: day-shift, scope: all}]
`, func(minutes protocol.Minute, b *backend.Backend) {
		for _, shown := range listed(t, b) {
			if minutes%60 == 0 && shown.MeterStale {
				t.Errorf("after %d minutes, the meter of %s is %s", minutes, shown.ID, shown.MeterState)
			}
		}
	})
}

// Preheated homes come back in step, which is when they most need their turns.
func TestProtectionGoesOnAfterACancelInPreheating(t *testing.T) {
	t.Parallel()
	_, result := simulate(t, parse(t, `
run: {start: d1 13:00, end: d1 22:00}
grid: {limit_x_nameplate: 1.3, feeders: [{name: elm, home_mix: new_build, transformers: [{count: 16, kva: 50, homes_each: 20}]}]}
timeline:
- {at: d1 13:01, do: protect, operator: day-shift, scope: all}
- {at: d1 13:20, do: call_event, event: E1, start: d1 18:00, duration_min: 180, ask_kw_per_home: 2.5}
- {at: d1 17:30, do: cancel_event, event: E1}
`), ledger)
	if requirePromises(t, result); badness("over_limit", result) > 10 || result.AddedOverloadTransformers > 0 {
		t.Errorf("%.0f%% of the twins' time over the limit, and added overload on %d", badness("over_limit", result), result.AddedOverloadTransformers)
	}
}

package virtual

import "testing"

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

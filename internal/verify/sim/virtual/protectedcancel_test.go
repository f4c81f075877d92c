package virtual

import (
	"testing"

	"northmere.example/rebound/internal/verify/sim/scenario"
)

// This is expected to fail: see journal/bugs/protected_cancel_raises_feeder_peak.md.
func TestACancelUnderProtectionKeepsTheFeedersPeak(t *testing.T) {
	t.Parallel()
	stillFails(t, `
run: {start: d1 13:00, end: d2 02:00}
grid:
  limit_x_nameplate: 1.3
  feeders:
  - {name: elm, home_mix: heat_pumps, transformers: [{count: 50, kva: 50, homes_each: 20}]}
timeline:
- {at: d1 13:01, do: protect}
- {at: d1 13:20, do: call_event, event: E1, start: d1 18:00, duration_min: 180, ask_kw_per_home: 2.5}
- {at: d1 17:30, do: cancel_event, event: E1}
`, scenario.Options{}, "feeder_rebound", 109)
}

package virtual

import (
	"fmt"
	"testing"
)

// Devices in the field keep version 1 for years, and every other scenario gives them all of the protocol's abilities.
func TestDevicesOnVersion1KeepThePromisesAndGuards(t *testing.T) {
	const evening = `
run: {start: d1 15:00}
devices: {pct_on_version_1: %d}
grid:
  limit_x_nameplate: 1.5
  feeders: [{name: elm, home_mix: typical, transformers: [{count: %d, kva: 50, homes_each: 20}]}]
timeline:
- {at: d1 16:00, do: call_event, event: E1, scope: all, start: d1 18:00, duration_min: 120, ask_kw_per_home: 1.5}
%s
`
	for name, c := range map[string]struct {
		transformers int
		ending       string
	}{
		"whole event":          {transformers: 50}, // the fewest on which the guards of a cut are judged
		"cancel in preheating": {transformers: 50, ending: "- {at: d1 17:30, do: cancel_event, event: E1}"},
	} {
		for _, pct := range []int{100, 50} {
			t.Run(fmt.Sprint(name, " ", pct), func(t *testing.T) {
				t.Parallel()
				guards := everyGuard
				if c.ending != "" && pct == 100 {
					guards = append(guardsBut("booked_peak"), bookedPeakStill)
				}
				result := requireAsRecorded(t, parse(t, fmt.Sprintf(evening, pct, c.transformers, c.ending)), guards...)
				if len(result.NotRun) > 0 || len(result.TooSmall) > 0 {
					t.Errorf("not run: %q; not judged: %q", result.NotRun, result.TooSmall)
				}
				if firm := result.Events[0].Firm; c.ending == "" && *firm < 0.5 {
					t.Errorf("%.3f firm kW a home, want 0.5 or more", *firm)
				}
			})
		}
	}
}

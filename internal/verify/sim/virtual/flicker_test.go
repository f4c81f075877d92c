package virtual

import (
	"fmt"
	"testing"
)

func TestAFlickerInARecoveryMakesNoNewPeak(t *testing.T) {
	const flicker = "- {at: d1 %s, do: grid_outage, scope: all, for_min: 1, links_return_after_s: 60}\n"
	for _, c := range []struct {
		name       string
		keepingPct int
		later      string
	}{
		{"all keep their call", 100, ""},
		{"half keep their call", 50, ""},
		{"none keeps its call", 0, ""},
		{"a second flicker", 100, fmt.Sprintf(flicker, "21:00")},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			requireAsRecorded(t, parse(t, fmt.Sprintf(`
run: {start: d1 15:00}
devices: {pct_that_keep_their_call: %d}
grid: {limit_x_nameplate: 1.5, feeders: [{name: elm, home_mix: typical, transformers: [{count: 50, kva: 50, homes_each: 20}]}]}
timeline:
- {at: d1 16:50, do: call_event, event: E1, start: d1 17:00, duration_min: 120, ask_kw_per_home: 1.2}
`+flicker, c.keepingPct, "19:10")+c.later), everyGuard...)
		})
	}
}

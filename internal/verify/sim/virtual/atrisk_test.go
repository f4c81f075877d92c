package virtual

import (
	"testing"

	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

// No limit falls and no forecast changes, so what has just been granted must still fit while its plans are improved.
func TestAColdCallPutsNoTurnAtRisk(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	watch(t, `
seed: 1
run: {start: d1 16:45, end: d1 17:01}
weather: {outdoor_c_by_zone: {default: [{at: d1 12:00, c: -16}, {at: d1 18:00, c: -18}, {at: d2 06:00, c: -20}]}}
grid: {limit_x_nameplate: 1.3, feeders: [{name: valley, home_mix: typical, transformers: [{count: 30, kva: 50, homes_each: 20}]}]}
timeline: [{at: d1 16:49, do: call_event, event: E1, start: d1 17:00, duration_min: 180, ask_kw_per_home: 1.5}]
`, func(minutes protocol.Minute, b *backend.Backend) {
		for _, shown := range listed(t, b) {
			if shown.AtRiskKW > 0 {
				t.Errorf("after %d minutes, %s has %.1f kW at risk", minutes, shown.ID, shown.AtRiskKW)
			}
		}
	})
}

package virtual

import (
	"fmt"
	"testing"

	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Protection holds back some of the load with no event too, so a cut is set against the same night under protection alone.
func TestAPromiseOnProtectedTransformersComesOnTopOfProtection(t *testing.T) {
	short.Skip(t)
	const startsAfter, quarters = 120, 4
	for name, c := range map[string]struct {
		limitX  float64
		flicker string
	}{
		"over their limits":      {1.05, ""},
		"in a flicker's echo":    {1.1, "- {at: d1 17:18, do: grid_outage, scope: all, for_min: 1, links_return_after_s: 60}"},
		"after an hour's outage": {1.1, "- {at: d1 16:10, do: grid_outage, scope: all, for_min: 60, links_return_after_s: 60}"},
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 1, func(t *testing.T, seed int64) {
				night := fmt.Sprintf(`seed: %d
run: {start: d1 16:00, end: d1 19:05}
grid: {limit_x_nameplate: %g, feeders: [{name: elm, home_mix: typical, transformers: [{count: 20, kva: 50, homes_each: 20}]}]}
timeline:
- {at: d1 16:01, do: protect, scope: all}
%s
`, seed, c.limitX, c.flicker)
				var admitted, reported float64
				var given [quarters]float64
				for _, truth := range watchTruly(t, night, func(protocol.Minute, *backend.Backend) {}) {
					for i := range quarters {
						given[i] += quarterKW(truth.Load, startsAfter+15*i)
					}
				}
				call := "- {at: d1 17:40, do: call_event, event: E1, start: d1 18:00, duration_min: 60, ask_kw_per_home: 0.5}"
				for _, truth := range watchTruly(t, night+call, func(minutes protocol.Minute, b *backend.Backend) {
					if minutes == startsAfter+15*quarters {
						event, err := b.EventStatus(t.Context(), 1)
						report, _ := b.Reduction(t.Context(), 1, schema.ReductionQuery{})
						if admitted, reported = event.Event.AdmittedKW, report.MeanKW; err != nil {
							t.Error(err)
						}
					}
				}) {
					for i := range quarters {
						given[i] -= quarterKW(truth.Load, startsAfter+15*i)
					}
				}
				if t.Logf("%s: %.0f kW were promised, %.0f given and %.0f reported", t.Name(), admitted, given, reported); admitted == 0 || sum(given[:])/quarters < 0.93*admitted {
					t.Fail()
				}
			})
		})
	}
}

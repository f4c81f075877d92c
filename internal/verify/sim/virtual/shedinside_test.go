package virtual

import (
	"fmt"
	"testing"

	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// shedInside makes an emergency cut of an hour within a running event, and returns how it ended.
func shedInside(t *testing.T, seed int, ask float64) (status schema.EventStatus, report schema.Reduction) {
	watch(t, fmt.Sprintf(`
seed: %d
run: {start: d1 16:00, end: d1 19:00}
grid:
  limit_x_nameplate: 1.3
  feeders: [{name: oak, home_mix: typical, transformers: [{count: 6, kva: 50, homes_each: 20}]}]
timeline:
- {at: d1 16:45, do: call_event, event: E1, start: d1 17:00, duration_min: 180, ask_kw_per_home: %g}
`, seed, ask), func(minutes protocol.Minute, b *backend.Backend) {
		switch minutes {
		case 90:
			must[schema.Event](t)(b.Shed(t.Context(), "ana", listed(t, b)[0].ID, schema.Shed{RequestID: "shed", DurationMin: 60}))
		case 165:
			status = must[schema.EventStatus](t)(b.EventStatus(t.Context(), 2))
			report = must[schema.Reduction](t)(b.Reduction(t.Context(), 2, schema.ReductionQuery{}))
		}
	})
	return status, report
}

func TestAnEmergencyCutInsideAnEventIsReportedWithWhatItPromised(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for seed, ask := range map[int]float64{4: 0.3, 5: 0.8, 9: 1.5} {
		if status, report := shedInside(t, seed, ask); report.MeanKW < 0.9*status.Event.AdmittedKW || report.MeanKW <= 0 {
			t.Errorf("seed %d: it is reported to give %.1f kW of %.1f", seed, report.MeanKW, status.Event.AdmittedKW)
		}
	}
}

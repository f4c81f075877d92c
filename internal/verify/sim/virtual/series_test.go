package virtual

import (
	"math"
	"slices"
	"testing"
	"time"

	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const unequalFeeders = `
grid:
  limit_x_nameplate: 1.4
  feeders:
  - {name: west, home_mix: typical, transformers: [{count: 6, kva: 50, homes_each: 15}]}
  - {name: east, home_mix: typical, transformers: [{count: 3, kva: 75, homes_each: 15}]}
`

// withSeries calls a function early on a quiet day, with one that previews or books two four-hour peaks which have some minimums.
func withSeries(t *testing.T, do func(kW func(dryRun bool, minimums ...float64) []float64)) {
	watch(t, "run: {start: d1 12:00, end: d1 12:40}"+unequalFeeders, func(minutes protocol.Minute, b *backend.Backend) {
		if minutes != 30 {
			return
		}
		do(func(dryRun bool, minimums ...float64) (kW []float64) {
			series := schema.Series{RequestID: "series", DryRun: dryRun}
			for i, least := range minimums {
				series.Peaks = append(series.Peaks, schema.Peak{Start: b.Now().Add(time.Duration(3+5*i) * time.Hour), DurationMin: 240, AskKWPerHome: 2, MinKW: least})
			}
			result := must[schema.SeriesResult](t)(b.CallSeries(t.Context(), "ana", series))
			for _, preview := range result.Previews {
				kW = append(kW, preview.Offers[0].FirmKW)
			}
			for _, event := range result.Events {
				kW = append(kW, event.AdmittedKW)
			}
			return kW
		})
	})
}

func TestASeriesIsBookedAsItWasPreviewed(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	withSeries(t, func(kW func(bool, ...float64) []float64) {
		shown, booked := kW(true, 0, 0, 0), kW(false, 0, 0, 0)
		if !slices.EqualFunc(shown, booked, func(a, b float64) bool { return math.Abs(a-b) <= 0.1*a }) {
			t.Errorf("it was shown %.1f kW, and booked %.1f", shown, booked)
		}
	})
}

func TestAPeakGivesUpNeitherItsMinimumNorAnythingForOneThatIsRefused(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, shares := range [][2]float64{{0.95, 0}, {0, 1.2}} {
		withSeries(t, func(kW func(bool, ...float64) []float64) {
			alone, shared := kW(true, 0)[0], kW(true, 0, 0)[0]
			if booked := kW(false, shares[0]*alone, shares[1]*alone); shared > 0.9*alone || booked[0] < 0.95*alone {
				t.Errorf("it gets %.1f kW alone and %.1f beside the next, and with minimums of %v times the first they get %.1f", alone, shared, shares, booked)
			}
		})
	}
}

func TestAPromiseAllowsForHomesInItsScopeThatCatchUpAndMayNotBeCut(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	watch(t, "run: {start: d1 14:00, end: d1 18:00}"+unequalFeeders+`
timeline:
- {at: d1 14:50, do: call_event, event: first, scope: west, start: d1 15:00, duration_min: 60, ask_kw_per_home: 2}
- {at: d1 15:00, do: call_event, event: second, start: d1 16:30, duration_min: 60, ask_kw_per_home: 0.3}
`, func(minutes protocol.Minute, b *backend.Backend) {
		switch minutes {
		case 5:
			must[int](t)(0, b.SetProgramme(t.Context(), "ana", winter(b, schema.Programme{MaxEventsPerDay: 1})))
		case 220:
			if event := must[schema.EventStatus](t)(b.EventStatus(t.Context(), 2)).Event; event.Decision != schema.Refused {
				if report := must[schema.Reduction](t)(b.Reduction(t.Context(), 2, schema.ReductionQuery{})); report.MeanKW < 0.9*event.AdmittedKW {
					t.Errorf("it gave %.1f of %.1f kW", report.MeanKW, event.AdmittedKW)
				}
			}
		}
	})
}

func TestAnAmendmentWithTheSameTermsKeepsWhatTheEventHad(t *testing.T) {
	t.Parallel()
	for _, next := range []string{"10:00", "13:00", "16:00"} {
		_, result := simulate(t, parse(t, "run: {start: d1 12:00, end: d1 12:40}"+unequalFeeders+`
timeline:
- {at: d1 12:30, do: call_event, event: E1, start: d2 06:00, duration_min: 180, ask_kw_per_home: 0.7}
- {at: d1 12:31, do: call_event, event: E2, start: d2 `+next+`, duration_min: 180, ask_kw_per_home: 2}
- {at: d1 12:32, do: call_event, event: E3, replaces: E1, start: d2 06:00, duration_min: 180, ask_kw_per_home: 0.7}
`), ledger)
		if had, gets := result.Events[0].Admitted, result.Events[2].Admitted; gets < 0.97*had {
			t.Errorf("before a peak at %s, it had %.2f kW a home and gets %.2f", next, had, gets)
		}
	}
}

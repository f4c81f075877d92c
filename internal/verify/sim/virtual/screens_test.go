package virtual

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// watch runs a scenario with an operator who looks at the cluster every five minutes. look is told the minutes since the start.
func watch(t *testing.T, text string, look func(minutes protocol.Minute, b *backend.Backend)) *judge.Result {
	t.Helper()
	return watchWith(t, text, ledger, look)
}

func watchWith(t *testing.T, text string, options Options, look func(minutes protocol.Minute, b *backend.Backend)) *judge.Result {
	t.Helper()
	s, next := newSimulation(world.New(parse(t, text)), options), protocol.Minute(5)
	s.options.Progress = func(now protocol.Instant) {
		if due := next; now.Minute() >= s.world.Start.Minute()+due {
			next += 5
			s.tasks.Go(func() { look(due, s.strategy.(*product).backend) })
		}
	}
	_, result, err := s.run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func listed(t *testing.T, b *backend.Backend) []schema.Transformer {
	all, err := b.Transformers(t.Context(), schema.TransformerQuery{})
	if err != nil {
		t.Error(err)
	}
	return all
}

func TestADarkTransformerShowsNoLoadAndWhatItWillPickUp(t *testing.T) {
	short.Skip(t)
	foreseen, compared := map[string]float64{}, 0
	watch(t, `
run: {start: d1 14:00, end: d1 19:00}
grid:
  feeders: [{name: oak, home_mix: typical, transformers: [{count: 6, kva: 50, homes_each: 18}]}]
timeline:
- {at: d1 15:00, do: grid_outage, scope: all, for_min: 180, links_return_after_s: 120}
`, func(minutes protocol.Minute, b *backend.Backend) {
		for _, shown := range listed(t, b) {
			switch minutes {
			case 50:
				ledger, err := b.Ledger(t.Context(), shown.ID, schema.Span{})
				peaks := func(step schema.LedgerForecast) bool {
					return step.From.Equal(shown.PeakAt) && step.LoadKW == shown.PeakKW
				}
				if err != nil || !slices.ContainsFunc(ledger.Forecast, peaks) || len(ledger.NotKept) > 1 || shown.PeakHighKW <= shown.PeakKW {
					t.Errorf("with no event, %+v has the forecast %v and the gaps %v (error: %v)", shown, ledger.Forecast, ledger.NotKept, err)
				}
			case 120:
				if foreseen[shown.ID] = shown.PeakKW; !shown.Dark() || shown.LoadKW != 0 || shown.MeterStale {
					t.Errorf("in the power cut: %+v", shown)
				}
			case 260:
				if compared++; foreseen[shown.ID] < 0.9*shown.LoadKW || foreseen[shown.ID] > 1.7*shown.LoadKW {
					t.Errorf("%s picked up %.1f kW, and %.1f was foreseen", shown.ID, shown.LoadKW, foreseen[shown.ID])
				}
			}
		}
	})
	if compared != 6 {
		t.Errorf("%d transformers were compared", compared)
	}
}

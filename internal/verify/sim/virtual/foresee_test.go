package virtual

import (
	"compress/gzip"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// watchTruly is watch, and returns what each transformer truly carried.
func watchTruly(t *testing.T, text string, look func(protocol.Minute, *backend.Backend)) (truths []*judge.Truth) {
	options := ledger
	options.History = t.TempDir()
	requirePromises(t, watchWith(t, text, options, look))
	for _, path := range must[[]string](t)(filepath.Glob(filepath.Join(options.History, "history", "*.gz"))) {
		file := must[*os.File](t)(os.Open(path))
		t.Cleanup(func() { _ = file.Close() })
		for lines := json.NewDecoder(must[*gzip.Reader](t)(gzip.NewReader(file))); lines.More(); {
			var entry judge.Entry
			if err := lines.Decode(&entry); err != nil {
				t.Fatal(err)
			} else if entry.Truth != nil {
				truths = append(truths, entry.Truth)
			}
		}
	}
	return truths
}

// quarterKW returns the mean of a load in the 15 minutes from one.
func quarterKW(load []protocol.Watts, from int) (mean float64) {
	for _, w := range load[from : from+15] {
		mean += w.KW() / 15
	}
	return mean
}

// Power goes at 17:00, and the engineer asks at 17:20. The servers are then lost, since the forecast counts on no new plan.
func TestWhatAFeederWillPickUpIsForeseen(t *testing.T) {
	const (
		elm       = "grid: {limit_x_nameplate: 1.3, feeders: [{name: elm, home_mix: typical, transformers: [{count: 12, kva: 50, homes_each: 20}]}]}"
		within    = 0.1
		protected = "- {at: d1 16:01, do: protect, operator: day-shift, scope: all}"
	)
	unenrolled := strings.NewReplacer("homes_each: 20", "homes_each: 8", "transformers:", "unenrolled_homes_per_transformer: 12, unenrolled_home_mix: typical, transformers:").Replace(elm)
	for name, c := range map[string]struct {
		grid, order string
		out         int
	}{
		"no order":       {elm, "", 180},
		"protected":      {elm, protected, 180},
		"a short cut":    {elm, "", 30},
		"a second cut":   {elm, "- {at: d1 16:01, do: grid_outage, scope: all, for_min: 44, links_return_after_s: 60}", 25},
		"a long cut":     {elm, protected, 480},
		"tanks and cars": {strings.Replace(withAppliances, "count: 50", "count: 12", 1), "", 180},
		"unenrolled":     {unenrolled, protected, 180},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var supposed, forecast schema.PickupForecast
			truths := watchTruly(t, fmt.Sprintf(`%s
run: {start: d1 16:00, end: d2 07:15}
timeline:
%s
- {at: d1 17:00, do: grid_outage, scope: all, for_min: %d, links_return_after_s: 120}
- {at: d1 17:27, do: kill_servers, which: all, restart_after_s: 172800}
`, c.grid, c.order, c.out), func(minutes protocol.Minute, b *backend.Backend) {
				request := schema.PickupRequest{Scope: schema.Scope{"elm"}, At: (b.Host.Clock.Now().Minute() - minutes + 60 + protocol.Minute(c.out)).Start().Time()}
				switch minutes {
				case 55:
					supposed, _ = b.Pickup(t.Context(), schema.PickupRequest{Scope: request.Scope, OutMin: 120})
				case 50, 80:
					var err error
					if forecast, err = b.Pickup(t.Context(), request); err != nil || forecast.Out != int(minutes/80)*12 {
						t.Errorf("after %d minutes, %d transformers seem to have no power (error: %v)", minutes, forecast.Out, err)
					}
				}
			})
			if supposed.Out != 12 || supposed.Load[1].UncontrolledKW < 1.2*supposed.Load[1].UsualKW {
				t.Errorf("after a supposed outage of two hours: %+v", supposed)
			}
			var peak, worst float64
			for i, step := range forecast.Load {
				var load float64
				for _, truth := range truths {
					load += quarterKW(truth.Load, 60+c.out+15*i)
				}
				peak, worst = max(peak, load), max(worst, math.Abs(step.LoadKW-load))
			}
			t.Logf("the peak was %.0f kW, %.0f was foreseen, and no quarter-hour was more than %.0f out", peak, forecast.PeakKW, worst)
			if peak == 0 || math.Abs(forecast.PeakKW-peak) > within*peak || forecast.PeakKW < 0.94*peak || worst > 0.125*peak {
				t.Fail()
			}
		})
	}
}

// A cut moves the evening's overloads into its recovery, whether or not its plans have been made yet.
func TestTonightsListCountsBookedEvents(t *testing.T) {
	for name, c := range map[string]struct {
		run, call string
		ahead     protocol.Minute
	}{
		"under way":   {"{start: d1 16:30, end: d1 17:20}", "d1 16:50", 30},
		"hours ahead": {"{start: d1 00:00, end: d1 00:50}", "d1 00:10", 17 * 60},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var before, after schema.Overloads
			var start time.Time
			watch(t, fmt.Sprintf(`
run: %s
grid: {limit_x_nameplate: 1.2, feeders: [{name: elm, home_mix: typical, transformers: [{count: 12, kva: 50, homes_each: 20}]}]}
timeline: [{at: %s, do: call_event, event: E1, start: d1 17:00, duration_min: 180, ask_kw_per_home: 0.8}]
`, c.run, c.call), func(minutes protocol.Minute, b *backend.Backend) {
				start = (b.Host.Clock.Now().Minute() - minutes + c.ahead).Start().Time()
				if into := map[protocol.Minute]*schema.Overloads{5: &before, 45: &after}[minutes]; into != nil {
					var err error
					if *into, err = b.Overloads(t.Context(), schema.OverloadRequest{}); err != nil {
						t.Error(err)
					}
				}
			})
			cut := func(o schema.Overload) bool {
				return o.Chance > 0.5 && !o.PeakAt.Before(start) && o.PeakAt.Sub(start) < 3*time.Hour
			}
			if !slices.ContainsFunc(before.List, cut) || slices.ContainsFunc(after.List, cut) || after.ProtectedOverMin > after.OverMin/2 {
				t.Errorf("before the call: %+v\nafter it: %+v", before, after)
			}
		})
	}
}

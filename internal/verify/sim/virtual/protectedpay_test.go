package virtual

import (
	"fmt"
	"math"
	"testing"

	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func TestACutUnderProtectionIsPaidWhatItGaveBeyondThat(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	const outage = "- {at: d1 16:30, do: grid_outage, scope: all, for_min: %d, links_return_after_s: 60}\n"
	for name, c := range map[string]struct {
		limitX float64
		steps  string
		// within is in kWh, for 400 homes.
		within float64
	}{
		"tight":           {1.05, "", 20},
		"after a flicker": {1.1, fmt.Sprintf(outage, 1), 20},
		"after an outage": {1.4, fmt.Sprintf(outage, 60), 50},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var over float64
			for seed := range int64(2) {
				hour := hourAgainstItsTwin(t, 2+seed, c.limitX, "- {at: d1 16:01, do: protect, scope: all}\n"+c.steps)
				t.Logf("seed %d: %+v", 2+seed, hour)
				over += (hour.settled - hour.given) / 2
			}
			if math.Abs(over) > c.within {
				t.Errorf("the pay is %.0f kWh over what was given", over)
			}
		})
	}
}

func TestProtectionThatWouldHoldNobodyTakesNothingOffABaseline(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	baselineKW := func(steps string) (kW float64) {
		options := ledger
		options.Reported = func(r schema.Reduction) { kW = r.BaselineKW }
		simulate(t, parse(t, `
run: {start: d1 17:00, end: d1 18:35}
devices: {temperature_step_c: 0.5}
grid: {limit_x_nameplate: 3, feeders: [{name: elm, home_mix: typical, transformers: [{count: 30, kva: 25, homes_each: 5}]}]}
timeline:
`+steps+"- {at: d1 17:50, do: call_event, event: E1, start: d1 18:00, duration_min: 30, ask_kw_per_home: 1}"), options)
		return kW
	}
	if with, without := baselineKW("- {at: d1 17:30, do: protect, scope: all}\n"), baselineKW(""); math.Abs(with-without) > 0.015*without {
		t.Errorf("the baseline is %.1f kW under protection, and %.1f without", with, without)
	}
}

// cutHour is a cut's energy in kWh. Drawn is the feeder's whole load.
type cutHour struct{ drawn, given, reported, settled float64 }

// hourAgainstItsTwin cuts for an hour. What homes gave is taken from a twin that has the same steps and no call.
func hourAgainstItsTwin(t *testing.T, seed int64, limitX float64, steps string) (hour cutHour) {
	const (
		startsAfter, readAfter = 120, 185
		call                   = "- {at: d1 17:40, do: call_event, event: E1, start: d1 18:00, duration_min: 60, ask_kw_per_home: 0.5}"
	)
	night := fmt.Sprintf(`seed: %d
run: {start: d1 16:00, end: d1 19:10}
grid: {limit_x_nameplate: %g, feeders: [{name: elm, home_mix: typical, transformers: [{count: 20, kva: 50, homes_each: 20}]}]}
timeline:
%s`, seed, limitX, steps)
	drawnKWh := func(text string, look func(protocol.Minute, *backend.Backend)) (kwh float64) {
		for _, truth := range watchTruly(t, text, look) {
			for from := startsAfter; from < startsAfter+60; from += 15 {
				kwh += quarterKW(truth.Load, from) / 4
			}
		}
		return kwh
	}
	twin := drawnKWh(night, func(protocol.Minute, *backend.Backend) {})
	hour.drawn = drawnKWh(night+call, func(minutes protocol.Minute, b *backend.Backend) {
		if minutes != readAfter {
			return
		}
		total, err := b.SettlementTotal(t.Context(), 1)
		if err != nil {
			t.Error(err)
		}
		hour.reported, hour.settled = total.CutKWh, total.SettledKWh
	})
	hour.given = twin - hour.drawn
	return hour
}

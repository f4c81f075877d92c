package virtual

import (
	"fmt"
	"testing"

	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

// This is expected to fail: see journal/bugs/protected_cut_is_overpaid.md.
func TestACutUnderProtectionIsStillOverpaid(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	var given, settled float64
	for seed := range int64(3) {
		hour := hourAgainstItsTwin(t, 2+seed, 1.05, "- {at: d1 16:01, do: protect, scope: all}\n")
		t.Logf("seed %d: %+v", 2+seed, hour)
		given, settled = given+hour.given, settled+hour.settled
	}
	if settled < 1.1*given {
		t.Errorf("%.0f kWh are settled for %.0f: if that holds on other seeds and after an outage, close the bug", settled, given)
	} else if settled > 1.4*given {
		t.Errorf("%.0f kWh are settled for %.0f, which is worse than is known", settled, given)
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

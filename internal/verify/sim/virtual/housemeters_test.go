package virtual

import (
	"math"
	"testing"

	"northmere.example/rebound/schema"
)

const billedTown = `
run: {end: d1 23:00}
weather: {forecast_too_warm_by_c: 0.5}
grid:
  limit_x_nameplate: 1.4
  meters: {pct_of_transformers_without_meter: 100, house_meters: {interval_s: 900, lag_s: 7200}}
  feeders:
  - {name: oak, weather_zone: default, home_mix: typical, split_into_feeders: 2, unenrolled_homes_per_transformer: 3, transformers: [{count: 40, kva: 50, homes_each: 16}]}
timeline:
- {at: d1 16:50, do: call_event, event: E1, operator: ann, scope: all, start: d1 17:00, duration_min: 180, ask_kw_per_home: 1.5}
- {at: d1 20:58, do: kill_servers, which: all, restart_after_s: 300}
`

func TestHouseMetersCheckTheReport(t *testing.T) {
	for flaw, want := range map[string]schema.MeterVerdict{"": schema.MetersAgree, "devices: {power_error_pct: 60}": schema.MetersShowLess} {
		t.Run(string(want), func(t *testing.T) {
			eachSeed(t, 1, func(t *testing.T, seed int64) {
				s, options := parse(t, billedTown+flaw), ledger
				var check schema.MeterCheck
				s.Seed, options.Checked = seed, func(c schema.MeterCheck) { check = c }
				_, result := simulate(t, s, options)
				truth := *result.Events[0].Mean * float64(result.Homes)
				t.Logf("true %.0f kW, reported %.0f, metered %.0f ± %.0f: %s", truth, check.ReportedKW, check.MeteredKW, check.ErrorKW, check.Verdict)
				if check.Verdict != want || check.HomesRead != result.Homes || math.Abs(check.MeteredKW-truth) > check.ErrorKW {
					t.Errorf("%+v", check)
				}
			})
		})
	}
}

package virtual

import (
	"testing"

	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/knownbug"

	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// No fixed division keeps this limit: the cold passes from one feeder to the other during the evening.
const twoPeaksOneLimit = `
run: {start: d1 14:00, end: d2 00:00}
weather:
  outdoor_c_by_zone:
    default: [{at: d1 12:00, c: -15}, {at: d1 18:00, c: -16}, {at: d1 21:00, c: -6}, {at: d2 06:00, c: -5}]
    hills: [{at: d1 12:00, c: -2}, {at: d1 18:00, c: -5}, {at: d1 21:00, c: -19}, {at: d2 06:00, c: -19}]
grid:
  limit_x_nameplate: 2
  feeders:
  - {name: oak, region: mill, weather_zone: default, home_mix: typical, transformers: [{count: 25, kva: 50, homes_each: 20}]}
  - {name: elm, region: mill, weather_zone: hills, home_mix: typical, transformers: [{count: 25, kva: 50, homes_each: 20}]}
timeline:
- {at: d1 14:01, do: protect, operator: ann, scope: mill, limit_kw_per_home: 2.15}
- {at: d1 18:20, do: cut_links, scope: elm, pct_of_devices: 60, for_min: 70}
- {at: d1 18:58, do: kill_servers, which: all, restart_after_s: 300}
`

func TestFeedersThatPeakInTurnKeepOneLimit(t *testing.T) {
	eachSeed(t, 1, func(t *testing.T, seed int64) {
		s := parse(t, twoPeaksOneLimit)
		s.Seed = seed
		requireAsRecorded(t, s, everyGuard...)
	})
}

var scopePeakPct = figure{name: "scope_peak_pct", limit: 106, luck: peakPct.luck, of: func(r *judge.Result) float64 { return *r.ScopePeakPct }}

// The cut has been made, and cannot be repaid under the limit. So that is passed, but evenly and by little.
func TestALimitThatComesDuringACutMakesNoNewPeak(t *testing.T) {
	eachSeed(t, 1, func(t *testing.T, seed int64) {
		s := parse(t, `
run: {start: d1 13:00, end: d2 04:00}
grid:
  limit_x_nameplate: 1.3
  feeders:
  - {name: elm, home_mix: typical, transformers: [{count: 50, kva: 50, homes_each: 20}]}
timeline:
- {at: d1 13:20, do: call_event, event: E1, start: d1 15:00, duration_min: 150, ask_kw_per_home: 0.9}
- {at: d1 16:01, do: protect, limit_kw_per_home: 2.25}
`)
		s.Seed = seed
		result := requireAsRecorded(t, s, append(guardsBut("scope_limit"), scopePeakPct)...)
		if *seeds == 0 {
			knownbug.Expect(t, "limit_in_a_cut_makes_new_peak", *result.ScopePeakPct > 100,
				"the peak is %.1f%% of the limit. If that is kept, try scope_limit on twenty seeds", *result.ScopePeakPct)
		}
	})
}

// Quarter-hours were once given up for such a limit, which doubled the transformers' time over theirs, and raised the feeder's peak by a tenth.
func TestALimitThatCannotBeKeptDoesNoHarm(t *testing.T) {
	for _, limit := range []string{"1.4", "0.3"} {
		t.Run(limit, func(t *testing.T) {
			t.Parallel()
			result := watch(t, `
run: {start: d1 12:00, end: d2 02:00}
grid: {limit_x_nameplate: 1.3, feeders: [{name: elm, home_mix: typical, transformers: [{count: 12, kva: 50, homes_each: 22}]}]}
timeline: [{at: d1 12:03, do: protect, limit_kw_per_home: `+limit+`}]
`, func(minutes protocol.Minute, b *backend.Backend) {
				if minutes%240 != 5 {
					return
				}
				if o, err := b.Overloads(t.Context(), schema.OverloadRequest{}); err != nil || o.Limits[0].ProtectedPeakKW > o.Limits[0].PeakKW {
					t.Errorf("after %d minutes the list has %+v: %v", minutes, o.Limits, err)
				}
			})
			if requirePromises(t, result); *result.WorstFeederReboundPct > 100 || *result.ProtectedColdPct > 5 || *result.OverLimitPct > 20 {
				t.Errorf("it did harm:\n%s", asJSON(result))
			}
		})
	}
}

func TestACallThatFollowsANewLimitAtOnceKeepsToItsShares(t *testing.T) {
	t.Parallel()
	admitted := func(orderAt string) float64 {
		_, result := simulate(t, parse(t, `
run: {start: d1 13:00, end: d1 13:30}
grid:
  limit_x_nameplate: 2
  feeders:
  - {name: oak, region: mill, home_mix: typical, transformers: [{count: 12, kva: 50, homes_each: 20}]}
  - {name: elm, region: mill, home_mix: typical, transformers: [{count: 12, kva: 50, homes_each: 20}]}
timeline:
- {at: `+orderAt+`, do: protect, scope: mill, limit_kw_per_home: 2.25}
- {at: d1 13:20, do: call_event, event: E1, start: d1 15:00, duration_min: 150, ask_kw_per_home: 1.5}
`), ledger)
		return result.Events[0].Admitted
	}
	if later, atOnce := admitted("d1 13:15"), admitted("d1 13:20"); atOnce > 1.1*later || atOnce < 0.8*later {
		t.Errorf("it was admitted %.2f kW a home, and %.2f five minutes after the limit", atOnce, later)
	}
}

// The search for room under the limit once left the planner with none at all, so homes were given turns for the last hour.
func TestALimitThatComesDuringACutLeavesItsPromise(t *testing.T) {
	t.Parallel()
	_, result := simulate(t, parse(t, `
run: {end: d1 20:30}
grid:
  limit_x_nameplate: 1.3
  feeders: [{name: elm, home_mix: typical, transformers: [{count: 25, kva: 50, homes_each: 20}]}]
links: {report_interval_s: 30}
timeline:
- {at: d1 16:50, do: call_event, event: E1, start: d1 17:00, duration_min: 180, ask_kw_per_home: 0.9}
- {at: d1 18:00, do: protect, limit_kw_per_home: 2.3}
`), ledger)
	requirePromises(t, result)
	if e := result.Events[0]; *e.Firm < 0.8*e.Admitted {
		t.Errorf("%.2f kW a home were firm, of %.2f promised", *e.Firm, e.Admitted)
	}
}

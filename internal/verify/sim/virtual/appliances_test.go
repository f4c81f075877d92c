package virtual

import "testing"

// withAppliances is a feeder of 1,000 homes, with tanks and cars as in all-electric.yaml.
const withAppliances = `
name: appliances
seed: 1
home_model:
  water_heater: {pct_of_homes: 50, kw: 4.5, store_kwh: 9.9, loss_kw: 0.07, calls_at_kwh_down: 0.8, floor_pct: 40, shower_kwh: 2.2, pct_in_showers: 65,
    draw_kw_by_hour: {0: 0.09, 3: 0.08, 5: 0.45, 9: 0.6, 15: 0.39, 17: 0.55, 21: 0.62, 24: 0.09}}
  managed_ev: {pct_of_homes: 20, kw: 7.2, pct_of_nights: 70, plugs_in_between: [d1 15:00, d1 21:00], kwh: {uniform: [6, 30]}, full_by: d2 06:00}
grid:
  limit_x_nameplate: 1.3
  feeders: [{name: elm, home_mix: typical, transformers: [{count: 50, kva: 50, homes_each: 20}]}]
`

// Heat and batteries alone are promised about 1.1 kW a home on this evening.
func TestFirstPlansForTanksAndCarsKeepALargerPromiseAlone(t *testing.T) {
	t.Parallel()
	result := requireAsRecorded(t, parse(t, withAppliances+`
run: {start: d1 14:00, end: d2 07:00}
timeline:
- {at: d1 16:50, do: call_event, event: E1, start: d1 17:00, duration_min: 180, ask_kw_per_home: 2.5}
- {at: d1 16:50:20, do: kill_servers, which: all, restart_after_s: 86400}
`), everyGuard...)
	if e := result.Events[0]; e.Admitted < 1.35 || *e.Firm < e.Admitted {
		t.Errorf("%.2f kW a home was admitted and %.2f given, want 1.35 or more of each", e.Admitted, *e.Firm)
	}
}

// Homes that were still held when the cars came would get no turns all evening, and for that the call was refused.
func TestAShortCutBeforeTheCarsComeIsAdmitted(t *testing.T) {
	t.Parallel()
	_, result := simulate(t, parse(t, withAppliances+`
run: {start: d1 14:00, end: d1 15:40}
timeline:
- {at: d1 14:50, do: call_event, event: E1, start: d1 15:00, duration_min: 30, ask_kw_per_home: 0.9}
`), ledger)
	if e := result.Events[0]; e.Admitted < 0.89 || *e.Firm < e.Admitted {
		t.Errorf("%.2f kW a home was admitted and %.2f given, want all of 0.9", e.Admitted, *e.Firm)
	}
}

func TestManyCarsStillAddOverloadWithNoServers(t *testing.T) {
	t.Parallel()
	requireMeansAsRecorded(t, firstSeeds(parse(t, withAppliances+`
run: {start: d1 14:00, end: d2 09:00}
timeline:
- {at: d1 14:50, do: call_event, event: E1, start: d1 15:00, duration_min: 30, ask_kw_per_home: 1}
- {at: d1 14:50:20, do: call_event, event: E2, start: d1 23:00, duration_min: 60, ask_kw_per_home: 0.5}
- {at: d1 14:50:35, do: kill_servers, which: all, restart_after_s: 86400}
`), 3), overloaded.stillOver("cars_add_overload_on_tight_streets", 1))
}

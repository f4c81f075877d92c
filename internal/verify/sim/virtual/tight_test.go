package virtual

import (
	"testing"
)

// With no event these transformers are at their limits all evening, and a few kW under them at night.
func TestTransformersWithNoRoomForTurnsStillGiveInDeepCold(t *testing.T) {
	t.Parallel()
	result := requireAsRecorded(t, parse(t, `
weather: {outdoor_c_by_zone: {default: [{at: d1 12:00, c: -24}]}}
grid:
  limit_x_nameplate: 1.2
  feeders: [{name: oak, home_mix: typical, transformers: [{count: 20, kva: 50, homes_each: 20}]}]
timeline:
- {at: d1 16:50, do: call_event, event: E1, start: d1 17:00, duration_min: 180, ask_kw_per_home: 1.5}
`), everyGuard...)
	e := result.Events[0]
	t.Logf("%.2f kW a home are admitted, and the mean is %.2f", e.Admitted, *e.Mean)
	if e.Admitted < 0.33 || *e.Mean < e.Admitted {
		t.Error("that is too little")
	}
}

func TestASmallCutOnTheNextMorningIsNotPreheatedForAndSparesTheEveningsPeak(t *testing.T) {
	t.Parallel()
	result := requireAsRecorded(t, parse(t, `
seed: 3
run: {start: d1 16:45, end: d2 21:00}
grid:
  limit_x_nameplate: 1.3
  feeders: [{name: valley, home_mix: typical, transformers: [{count: 50, kva: 50, homes_each: 20}]}]
weather: {forecast_too_warm_by_c: 0.5}
timeline:
- {at: d1 16:50, do: call_event, event: E1, start: d2 06:09, duration_min: 90, ask_kw_per_home: 0.57}
`), guard("feeder_rebound"))
	if mean := *result.Events[0].Mean; mean > 0.8 {
		t.Errorf("it gives %.2f kW a home", mean)
	}
}

const morningCut = `
grid:
  limit_x_nameplate: 1.3
  feeders: [{name: valley, home_mix: typical, transformers: [{count: 50, kva: 50, homes_each: 20}]}]
weather: {forecast_too_warm_by_c: 0.5}
timeline:
- {at: d1 16:50, do: call_event, event: E1, start: d2 06:09, duration_min: 90, ask_kw_per_home: 0.57}
`

// Held under the morning's peak, this recovery ended a tenth above the evening's. With room kept in hand all afternoon, it ended 4% above.
func TestACutOnTheNextMorningEndsUnderTheEveningsPeak(t *testing.T) {
	t.Parallel()
	rebound := guard("feeder_rebound")
	rebound.limit = 0.7
	requireAsRecorded(t, parse(t, "seed: 516\nrun: {start: d1 16:45, end: d2 22:00}"+morningCut), rebound)
}

func TestAMorningCutsRecoveryStillPassesThePeakSoFar(t *testing.T) {
	t.Parallel()
	requireAsRecorded(t, parse(t, "seed: 3\nrun: {start: d1 16:45, end: d2 18:00}"+morningCut), guard("feeder_rebound").stillOver("night_cut_reaches_the_evenings_load_early", 0.4))
}

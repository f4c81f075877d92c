package virtual

import (
	"testing"

	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/knownbug"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

// Houses that learned nothing under their turns were taken to be in a wind once the cut began.
func TestAnEventOnTopOfANewOrderPassesItsGuards(t *testing.T) {
	t.Parallel()
	requireAsRecorded(t, parse(t, `
seed: 1
run: {end: d2 00:30}
weather:
  outdoor_c_by_zone: {default: [{at: d1 12:00, c: -11}, {at: d1 18:00, c: -14}, {at: d2 06:00, c: -15}]}
  forecast_too_warm_by_c: 0.5
grid: {limit_x_nameplate: 1.3, feeders: [{name: uplands, home_mix: typical, transformers: [{count: 60, kva: 50, homes_each: 20}]}]}
timeline:
- {at: d1 16:05, do: protect, operator: day-shift, scope: all}
- {at: d1 16:50, do: call_event, event: E1, start: d1 17:00, duration_min: 180, ask_kw_per_home: 1.5}
`), everyGuard...)
}

// Turns keep the load level, and what was left of the heaters' steps had sound meters read as a third of the truth.
func TestTurnsCastNoDoubtOnSoundMeters(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	watch(t, `
run: {start: d1 12:00, end: d1 22:00}
grid: {limit_x_nameplate: 1.3, feeders: [{name: centre, home_mix: electric, transformers: [{count: 12, kva: 50, homes_each: 23}]}]}
timeline: [{at: d1 12:01, do: protect, operator: day-shift, scope: all}]
`, func(minutes protocol.Minute, b *backend.Backend) {
		for _, shown := range listed(t, b) {
			if minutes%60 == 0 && shown.MeterStale {
				t.Errorf("after %d minutes, the meter of %s is %s", minutes, shown.ID, shown.MeterState)
			}
		}
	})
}

// Preheated homes come back in step, which is when they most need their turns.
func TestProtectionGoesOnAfterACancelInPreheating(t *testing.T) {
	t.Parallel()
	_, result := simulate(t, parse(t, `
run: {start: d1 13:00, end: d1 22:00}
grid: {limit_x_nameplate: 1.3, feeders: [{name: elm, home_mix: new_build, transformers: [{count: 16, kva: 50, homes_each: 20}]}]}
timeline:
- {at: d1 13:01, do: protect, operator: day-shift, scope: all}
- {at: d1 13:20, do: call_event, event: E1, start: d1 18:00, duration_min: 180, ask_kw_per_home: 2.5}
- {at: d1 17:30, do: cancel_event, event: E1}
`), ledger)
	if requirePromises(t, result); *result.OverLimitPct > 10 || result.AddedOverloadTransformers > 0 {
		t.Errorf("%.0f%% of the twins' time over the limit, and added overload on %d", *result.OverLimitPct, result.AddedOverloadTransformers)
	}
}

// Turns count on neighbours' plans. Where one went unanswered, a critical alarm stood for hours, and nothing was planned again.
func TestTurnsThatHaveLostTheirRoomArePlannedAgain(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	stood := map[string]int{}
	watch(t, `
seed: 1
run: {start: d1 12:00, end: d1 20:00}
weather: {outdoor_c_by_zone: {default: [{at: d1 12:00, c: -21}, {at: d1 18:00, c: -24}, {at: d2 06:00, c: -25}]}}
grid: {limit_x_nameplate: 1.3, feeders: [{name: uplands, home_mix: typical, transformers: [{count: 20, kva: 50, homes_each: 20}]}]}
timeline: [{at: d1 12:01, do: protect}]
`, func(minutes protocol.Minute, b *backend.Backend) {
		for _, shown := range listed(t, b) {
			if stood[shown.ID] += 5; shown.AtRiskKW == 0 {
				stood[shown.ID] = 0
			} else if stood[shown.ID] == 40 {
				t.Errorf("after %d minutes, %s has been at risk for 40", minutes, shown.ID)
			}
		}
	})
}

// Thermostats come back from a flicker at rest, so the load with no event is low for 45 minutes. There is then less to take off.
func TestAFlickerBeforeACutLeavesItsLoadAsLowAsPromised(t *testing.T) {
	t.Parallel()
	play := func(step string) *judge.Result {
		_, result := simulate(t, parse(t, `
run: {start: d1 15:00, end: d1 18:05}
grid: {limit_x_nameplate: 1.3, feeders: [{name: elm, home_mix: typical, transformers: [{count: 25, kva: 50, homes_each: 20}]}]}
timeline:
- {at: d1 15:01, do: protect}
- {at: d1 16:10, do: call_event, event: E1, start: d1 17:00, duration_min: 180, ask_kw_per_home: 2.5}
`+step), ledger)
		return result
	}
	usual, flickered := play(""), play("- {at: d1 16:45, do: grid_outage, scope: all, for_min: 1, links_return_after_s: 120}")
	for from := 120; from < 180; from += 15 {
		var cut float64
		for m := from; m < from+15; m++ {
			cut += (max(usual.Charts.Twin[m], flickered.Charts.Twin[m]) - flickered.Charts.Load[m]) / 15
		}
		if promised := flickered.Events[0].Admitted; cut < promised {
			t.Errorf("from minute %d homes drew %.2f kW less than with no event, flicker or not, of %.2f promised", from, cut, promised)
		}
	}
	// Delivery against the flickered twins alone is expected to fail.
	var cut float64
	for m := 120; m < 150; m++ {
		cut += (flickered.Charts.Twin[m] - flickered.Charts.Load[m]) / 30
	}
	promised := flickered.Events[0].Admitted
	knownbug.Expect(t, "flicker_before_cut_lowers_delivery", cut < promised, "the first half hour delivered %.2f kW of %.2f", cut, promised)
}

func TestProtectionAddsNoOverloadWithNoMeters(t *testing.T) {
	t.Parallel()
	_, result := simulate(t, parse(t, `
run: {start: d1 12:00, end: d1 23:00}
weather: {outdoor_c_by_zone: {default: [{at: d1 00:00, c: -8}]}}
grid:
  limit_x_nameplate: 0.95
  feeders: [{name: elm, home_mix: street, transformers: [{count: 15, kva: 50, homes_each: 20}]}]
  meters: {pct_of_transformers_without_meter: 100}
home_mixes_pct: {street: {heat_pump: 100}}
timeline: [{at: d1 12:05, do: protect}]
`), ledger)
	if *result.OverLimitPct >= 100 || result.AddedOverloadTransformers > 0 {
		t.Errorf("the time over the limit was %.0f%% of the twins', and %d transformers had added overload", *result.OverLimitPct, result.AddedOverloadTransformers)
	}
}

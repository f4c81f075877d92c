package virtual

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/verify/sim/scenario"
)

// Every link fails for the night as soon as the devices are armed, so nothing is ever replanned, and there are no reports to measure by.
func TestFirstPlansAloneDeliverWhatWasAdmitted(t *testing.T) {
	result := requireAsRecorded(t, parse(t, `
seed: 11
run: {start: d1 17:00, end: d2 05:00}
grid: {feeders: [{name: elm, home_mix: heat_pumps, transformers: [{count: 50, kva: 50, homes_each: 20}]}]}
home_model:
  heat_loss_kw_per_c: {lognormal_median: 0.095, sigma: 0.2}
  base_load_kw: {lognormal_median: 0.55, sigma: 0.4}
timeline:
- {at: d1 17:50, do: call_event, event: E1, start: d1 18:00, duration_min: 120, ask_kw_per_home: 0.7}
- {at: d1 17:50:15, do: cut_links, scope: all, pct_of_devices: 100, for_min: 900}
`), append(guardsBut("reported", "added_overload"), guard("added_overload").stillOver("links_lost_between_waves", 0.5))...)
	if e := result.Events[0]; e.Admitted < 0.69 || e.RecoveryMinutes == nil {
		t.Errorf("admitted %.3f kW a home of 0.7, and delivered %.3f: %q", e.Admitted, *e.Firm, result.Findings)
	}
}

func TestDevicesThatMissedTheCallAreArmedWithinAMinuteOfReturning(t *testing.T) {
	_, result := simulate(t, parse(t, `
run: {start: d1 16:45, end: d1 17:05}
grid: {feeders: [{name: elm, home_mix: typical, transformers: [{count: 60, kva: 50, homes_each: 20}, {count: 40, kva: 25, homes_each: 10}]}]}
timeline:
- {at: d1 16:48, do: cut_links, scope: all, pct_of_devices: 70, for_min: 3.5, return_within_s: 30}
- {at: d1 16:50, do: call_event, event: E1, start: d1 17:00, duration_min: 120, ask_kw_per_home: 0.8}
`), ledger)
	requirePromises(t, result)
	if wait := *result.Events[0].RejoinP99; wait > 60 {
		t.Errorf("one in a hundred waited %.0f s or more", wait)
	}
}

func TestOtherFeedersMakeUpForOneThatLosesItsHomes(t *testing.T) {
	_, result := simulate(t, parse(t, `
run: {start: d1 16:00, end: d1 18:45}
grid:
  limit_x_nameplate: 1.3
  feeders:
  - {name: oak, home_mix: typical, transformers: [{count: 50, kva: 50, homes_each: 20}]}
  - {name: elm, home_mix: typical, transformers: [{count: 20, kva: 50, homes_each: 20}]}
timeline:
- {at: d1 16:50, do: call_event, event: E1, start: d1 17:00, duration_min: 90, ask_kw_per_home: 0.7}
- {at: d1 17:30, do: override_wave, scope: elm, pct_of_homes: 40, within_min: 10}
`), ledger)
	requirePromises(t, result)
	if e := result.Events[0]; e.Admitted < 0.69 || e.FirmByFeeder["elm"] > 0.35 || slices.Contains(result.GuardsFailed, "delivered") {
		t.Errorf("admitted %.3f kW a home of 0.7, and delivered %v: %q", e.Admitted, e.FirmByFeeder, result.Findings)
	}
}

// With no event every heater would run when the power returns, so there is no swing above that to hide in.
func TestHomesAreNotLetGoIntoThePickUpAfterALongPowerCut(t *testing.T) {
	_, result := simulate(t, parse(t, `
run: {start: d1 16:00, end: d2 00:00}
grid:
  limit_x_nameplate: 1.3
  feeders: [{name: oak, home_mix: typical, transformers: [{count: 15, kva: 50, homes_each: 20}]}]
timeline:
- {at: d1 16:50, do: call_event, event: E1, start: d1 17:00, duration_min: 180, ask_kw_per_home: 1.5}
- {at: d1 20:20, do: grid_outage, scope: all, for_min: 90, links_return_after_s: 120}
`), ledger)
	requirePromises(t, result)
	if result.AddedOverloadTransformers > 1 {
		t.Errorf("%d of 15 transformers got added overload", result.AddedOverloadTransformers)
	}
}

// Once most homes behind a derated transformer are free, no turn fits beside them. The last must be let go too.
func TestNoDeviceIsStrandedBehindADeratedTransformer(t *testing.T) {
	_, result := simulate(t, parse(t, `
grid:
  limit_x_nameplate: 1.3
  feeders: [{name: oak, home_mix: typical, transformers: [{count: 10, kva: 50, homes_each: 20}]}]
timeline:
- {at: d1 16:50, do: call_event, event: E1, start: d1 17:00, duration_min: 180, ask_kw_per_home: 1.5}
- {at: d1 18:30, do: derate_transformers, scope: all, most_loaded: 5, limit_pct_of_before: 75}
`), ledger)
	requirePromises(t, result)
	// With half the street derated, homes are let go too slowly to recover in six hours, and their catching up passes the new limits.
	if result.Events[0].RecoveryMinutes == nil || slices.ContainsFunc(result.GuardsFailed, func(guard string) bool { return guard != "recovery" && guard != "over_limit" }) {
		t.Errorf("guards failed: %q", result.Findings)
	}
}

// First plans have hardly a turn to give there. The links are lost, so they alone must keep the promise, and spare the transformers.
// There are no reports to measure by.
func TestInDeepColdMostOfWhatHomesGiveIsAdmitted(t *testing.T) {
	t.Parallel()
	s, err := scenario.Parse([]byte(`
extends: real-homes-cold.yaml
seed: 2
grid: {feeders: [{name: birch, weather_zone: default, home_mix: real, transformers: [{count: 60, kva: 50, homes_each: 20}]}]}
timeline:
- {at: d1 16:50, do: call_event, event: E1, start: d1 17:00, duration_min: 180, ask_kw_per_home: 1.5}
- {at: d1 16:50:15, do: cut_links, scope: all, pct_of_devices: 100, for_min: 900}
`), scenarioFolder, scenario.Options{})
	if err != nil {
		t.Fatal(err)
	}
	result := requireAsRecorded(t, s, guardsBut("reported")...)
	if e := result.Events[0]; e.Admitted < 0.18 || e.Admitted < *e.Firm*2/3 {
		t.Errorf("admitted %.3f kW a home, and delivered %.3f: %q", e.Admitted, *e.Firm, result.Findings)
	}
}

// A small feeder has little room to spare, so the rooms must not take the turns of colder homes.
func TestHeatPumpsBesidePreheatedRoomsRecoverInTime(t *testing.T) {
	t.Parallel()
	requireAsRecorded(t, load(t, "preheated-rooms", scenario.Options{Scale: 0.3}), everyGuard...)
}

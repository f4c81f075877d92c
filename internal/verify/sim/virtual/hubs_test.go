package virtual

import (
	"strings"
	"testing"

	"northmere.example/rebound/internal/verify/sim/scenario"
)

const (
	behindHubs  = "devices: {pct_behind_hubs: 100}\n"
	smallStreet = `
seed: 9301
grid:
  limit_x_nameplate: 1.3
  feeders: [{name: elm, home_mix: typical, transformers: [{count: 12, kva: 50, homes_each: 20}]}]
`
)

// In a pickup's own turns no plan has a hold ahead.
func TestHubsBoostNoHomeAsPowerReturns(t *testing.T) {
	t.Parallel()
	s := must[*scenario.Scenario](t)(scenario.Parse([]byte(scenarioText(t, "pickup")+behindHubs), "", scenario.Options{Scale: 0.1, Seed: new(int64(9302))}))
	_, result := simulate(t, s, ledger)
	requirePromises(t, result)
}

// stillBoostsWrongly requires homes behind hubs to be boosted when they may not be, and every other promise to hold.
func stillBoostsWrongly(t *testing.T, text string, worst float64) {
	t.Helper()
	_, result := simulate(t, must[*scenario.Scenario](t)(scenario.Parse([]byte(smallStreet+behindHubs+text), "", scenario.Options{})), ledger)
	switch got := badness(comfort, result); {
	case got == 0:
		t.Error("no home is boosted wrongly now: try other seeds, close the bug, and take it out of the README")
	case got > worst:
		t.Errorf("%g homes are boosted wrongly, and no more than %g are known", got, worst)
	}
	for _, finding := range result.Findings {
		if !strings.Contains(finding, "boosted") {
			t.Error(finding)
		}
	}
	result.Violations.ComfortBreaches = 0
	requirePromises(t, result)
}

// This is expected to fail: see journal/bugs/hub_leaves_setpoint_too_high.md.
func TestAHubThatDiesInPreheatingLeavesNoBoost(t *testing.T) {
	t.Parallel()
	stillBoostsWrongly(t, `
run: {start: d1 12:00, end: d2 02:00}
timeline:
- {at: d1 12:10, do: call_event, event: E1, start: d1 17:00, duration_min: 180, ask_kw_per_home: 1.5}
- {at: d1 16:30, do: reboot_devices, scope: all, pct_of_devices: 10, down_s: 36000}
`, 12)
}

// This is expected to fail: see journal/bugs/hub_leaves_setpoint_too_high.md.
func TestAHubKeepsASetpointThatIsLoweredToItsHold(t *testing.T) {
	t.Parallel()
	stillBoostsWrongly(t, `
run: {end: d1 22:00}
timeline:
- {at: d1 16:50, do: call_event, event: E1, start: d1 17:00, duration_min: 180, ask_kw_per_home: 1.5}
- {at: d1 19:20, do: change_setpoints, scope: all, pct_of_homes: 40, by_c: -2, for_min: 60}
`, 30)
}

// This is expected to fail: see journal/bugs/rough_night_behind_hubs_misreported.md.
func TestTheReportOfARoughNightBehindHubsIsTrue(t *testing.T) {
	t.Parallel()
	stillFails(t, scenarioText(t, "rough-night")+behindHubs, scenario.Options{Scale: 0.35, Until: "d1 20:10", Seed: new(int64(7001))}, "reported", 0.14)
}

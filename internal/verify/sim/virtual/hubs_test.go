package virtual

import (
	"strings"
	"testing"

	"northmere.example/rebound/internal/verify/knownbug"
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

func keepsPromisesBehindHubs(t *testing.T, text string) {
	t.Helper()
	_, result := simulate(t, must[*scenario.Scenario](t)(scenario.Parse([]byte(smallStreet+behindHubs+text), "", scenario.Options{})), ledger)
	requirePromises(t, result)
}

func TestAHubThatDiesInPreheatingLeavesNoBoost(t *testing.T) {
	t.Parallel()
	keepsPromisesBehindHubs(t, `
run: {start: d1 12:00, end: d2 02:00}
timeline:
- {at: d1 12:10, do: call_event, event: E1, start: d1 17:00, duration_min: 180, ask_kw_per_home: 1.5}
- {at: d1 16:30, do: reboot_devices, scope: all, pct_of_devices: 10, down_s: 36000}
`)
}

const turnedDown = `
run: {end: d1 22:00}
timeline:
- {at: d1 16:50, do: call_event, event: E1, start: d1 17:00, duration_min: 180, ask_kw_per_home: 1.5}
- {at: d1 19:20, do: change_setpoints, scope: all, pct_of_homes: 40, by_c: -2, for_min: 60}
`

func TestAHubKeepsASetpointThatIsLoweredToItsHold(t *testing.T) {
	t.Parallel()
	keepsPromisesBehindHubs(t, turnedDown)
}

// Whether any home meets this bug is down to chance: see journal/bugs/hub_misses_its_own_setpoint.md.
func TestAHubKeepsASetpointThatIsLoweredExactlyToItsHold(t *testing.T) {
	t.Parallel()
	_, result := simulate(t, must[*scenario.Scenario](t)(scenario.Parse([]byte(smallStreet+behindHubs+turnedDown), "", scenario.Options{Seed: new(int64(5))})), ledger)
	if got := result.Violations.ComfortBreaches; got > 6 {
		t.Errorf("%d homes are set too high, and up to 6 are known", got)
	}
}

// This seed's twins swing by 0.06 kW a home by chance: see journal/bugs/small_events_miss_in_one_quarter_hour.md.
func TestHubsThatRebootDoNotUpsetTheReportOfARoughNight(t *testing.T) {
	t.Parallel()
	options := scenario.Options{Scale: 0.35, Until: "d1 20:10", Seed: new(int64(7001))}
	requireAsRecorded(t, must[*scenario.Scenario](t)(scenario.Parse([]byte(scenarioText(t, "rough-night")+behindHubs), "", options)), reportErrorKW)
}

// This seed once added overload to two transformers: see journal/bugs/deep_cold_behind_hubs_adds_overload.md.
func TestDeepColdBehindHubsAddsNoOverload(t *testing.T) {
	t.Parallel()
	if !*kinds {
		t.Skip("it takes over a minute on one core; give -kinds")
	}
	text, options := scenarioText(t, "real-homes-cold")+behindHubs, scenario.Options{Scale: 0.4, Seed: new(int64(41))}
	requireAsRecorded(t, must[*scenario.Scenario](t)(scenario.Parse([]byte(text), scenarioFolder, options)), guard("added_overload"))
}

func TestRealHomesBehindHubsStillGiveUnderHalfAKW(t *testing.T) {
	t.Parallel()
	text, options := scenarioText(t, "real-homes-cold")+behindHubs, scenario.Options{Scale: 0.02, Seed: new(int64(41))}
	_, result := simulate(t, must[*scenario.Scenario](t)(scenario.Parse([]byte(text), scenarioFolder, options)), ledger)
	got := result.Events[0].Admitted
	knownbug.Expect(t, "hubs_give_under_half_a_kw", got < 0.5, "%g kW a home are admitted", got)
}

// With a turn in the first period it is 58%: see journal/strips-behind-a-dead-hub.md.
func TestHeatAtAHubsSetpointStandsForTheFirstTurn(t *testing.T) {
	t.Parallel()
	text := strings.Replace(scenarioText(t, "pickup"), "for_min: 180", "for_min: 60", 1) + behindHubs
	_, result := simulate(t, must[*scenario.Scenario](t)(scenario.Parse([]byte(text), "", scenario.Options{Scale: 0.15, Seed: new(int64(11))})), ledger)
	requirePromises(t, result)
	got := *result.ExcessPickupPct
	knownbug.Expect(t, "strips_behind_hubs_pick_up_together", got >= 35, "the excess pickup is %.1f%% of the twin's", got)
	if got > 53 {
		t.Error("want at most 53")
	}
}

func TestAHeatPumpThatLocksOutBehindAHubStillPassesItsTurn(t *testing.T) {
	t.Parallel()
	const relays = smallStreet + behindHubs + `
run: {end: d1 19:00}
weather: {outdoor_c_by_zone: {default: [{at: d1 17:00, c: -9}, {at: d1 19:00, c: -11}]}}
home_mixes_pct: {typical: {relay: 100}}
timeline: [{at: d1 16:50, do: call_event, event: E1, start: d1 17:00, duration_min: 120, ask_kw_per_home: 0.5}]
home_types: {relay: {heat_pump_kw: 3, backup_strip_kw: 7.5, reports_nameplate: true, lockout_below_c: `
	_, neverLocked := simulate(t, parse(t, relays+"-30}}"), ledger)
	requirePromises(t, neverLocked)
	_, result := simulate(t, parse(t, relays+"{uniform: [-11, -9]}}}"), ledger)
	passed := result.Violations.StalePlanActions
	// Once this is mended, give relays behind hubs their lockouts in drawn nights.
	knownbug.Expect(t, "lockout_behind_hub_passes_its_turn", passed != 0, "%d draws passed their caps: %q", passed, result.Findings)
	if passed > result.Homes {
		t.Error("each home is known to do that once at most")
	}
}

// Untrimmed, these rooms give half as much again for two hours, and then have no heat left.
func TestBaseboardsBehindHubsKeepTheirPromiseToTheEnd(t *testing.T) {
	t.Parallel()
	_, result := simulate(t, must[*scenario.Scenario](t)(scenario.Parse([]byte(`
run: {end: d1 20:01}
devices: {pct_behind_hubs: 100, temperature_step_c: 0.56}
grid: {limit_x_nameplate: 1.5, feeders: [{name: elm, home_mix: rooms, transformers: [{count: 20, kva: 88, homes_each: 20}]}]}
home_mixes_pct: {rooms: {by_room: 100}}
home_types: {by_room: {resistance_heat_kw: {uniform: [8, 12]}, heat_loss_x: 0.75, rooms: 3}}
home_model: {heat_capacity_kwh_per_c: {uniform: [0.9, 2.5]}, mass: {kwh_per_c: {uniform: [3, 7]}, coupling_kw_per_c: {uniform: [1.4, 3.7]}}}
weather: {outdoor_c_by_zone: {default: [{at: d1 12:00, c: -5}]}}
timeline: [{at: d1 16:50, do: call_event, event: E1, start: d1 17:00, duration_min: 180, ask_kw_per_home: 20}]
`), "", scenario.Options{})), ledger)
	e := result.Events[0]
	if requirePromises(t, result); e.Admitted < 0.7 || *e.DeliveredPct < 90 {
		t.Errorf("its worst quarter hour gave %.0f%% of %.2f kW a home", *e.DeliveredPct, e.Admitted)
	}
}

package virtual

import (
	"os"
	"regexp"
	"testing"

	"northmere.example/rebound/internal/verify/sim/scenario"
)

func scenarioText(t *testing.T, name string) string {
	return string(must[[]byte](t)(os.ReadFile(scenarioFolder + name + ".yaml")))
}

const nightCut = `
run: {start: d1 23:00, end: d2 17:00}
grid:
  feeders:
  - {name: ash, home_mix: typical, transformers: [{count: 50, kva: 50, homes_each: 20}, {count: 8, kva: 75, homes_each: 29}]}
timeline:
- {at: d2 00:50, do: call_event, event: E1, operator: night-shift, scope: all, start: d2 01:00, duration_min: 180, ask_kw_per_home: 0.9}
`

func TestANightCutWithTanksAndCarsStillAddsTimeOverTheLimit(t *testing.T) {
	t.Parallel()
	appliances := regexp.MustCompile(`home_model:\n( .*\n)+`).FindString(scenarioText(t, "all-electric"))
	requireMeansAsRecorded(t, firstSeeds(parse(t, nightCut+appliances).Scaled(0.25), 4), overLimitPct.stillOver("night_cut_with_appliances_over_limit", 101))
}

func TestANightCutsRecoveryStaysUnderThePeakSoFar(t *testing.T) {
	t.Parallel()
	peak := peakPct
	peak.limit = 99
	requireMeansAsRecorded(t, firstSeeds(parse(t, nightCut), 5), peak)
}

func TestLinksThatAreLostAMinuteAfterACallStillLeaveAPeak(t *testing.T) {
	t.Parallel()
	s := parse(t, heatPumpStreets+eveningCall+"- {at: d1 16:51, do: cut_links, scope: all, pct_of_devices: 100, for_min: 900}")
	requireMeansAsRecorded(t, firstSeeds(s, 4), peakPct.stillOver("links_lost_between_waves", 100))
}

// For most seeds to pass a guard, they must use well under its allowance.
func TestAnUntidyGridStillComesNearItsGuards(t *testing.T) {
	t.Parallel()
	s := load(t, "untidy", scenario.Options{Scale: 0.005})
	requireMeansAsRecorded(t, firstSeeds(s, 3), append(guardsBut("added_overload"), guard("added_overload").stillOver("some_seeds_fail_guards", 0.4))...)
}

// These are the first 40 transformers of the seed that showed it.
func TestARecoveryFromTimedHoldsStillOverloadsATransformer(t *testing.T) {
	t.Parallel()
	requireAsRecorded(t, parse(t, `
extends: real-homes-timed.yaml
seed: 8812
run: {end: d2 01:00}
grid: {feeders: [{name: birch, home_mix: real, transformers: [{count: 40, kva: 50, homes_each: 20}]}]}
timeline:
- {at: d1 16:50, do: call_event, event: E1, start: d1 17:00, duration_min: 180, ask_kw_per_home: 1.5}
`), overloaded.stillOver("timed_recovery_overloads_a_few_transformers", 0))
}

func TestARecoveryOfInvertersBehindHubsStillRunsAboveTheTruePeak(t *testing.T) {
	t.Parallel()
	s := must[*scenario.Scenario](t)(scenario.Load("testdata/inverters-behind-hubs.yaml", scenario.Options{}))
	requireAsRecorded(t, s, peakPct.stillOver("ceiling_above_the_true_peak", 101))
}

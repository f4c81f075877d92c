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

// meanOverSeeds returns the mean of the figure behind a guard.
func meanOverSeeds(t *testing.T, text string, scale float64, guard string, seeds ...int64) (mean float64) {
	t.Helper()
	for _, seed := range seeds {
		s, err := scenario.Parse([]byte(text), "", scenario.Options{Scale: scale, Seed: &seed})
		if err != nil {
			t.Fatal(err)
		}
		_, result := simulate(t, s, ledger)
		requirePromises(t, result)
		mean += badness(guard, result) / float64(len(seeds))
	}
	t.Logf("%s is %.1f on average", guard, mean)
	return mean
}

// Expected to fail: see journal/bugs/night_cut_with_appliances_over_limit.md.
func TestANightCutWithTanksAndCarsStillAddsTimeOverTheLimit(t *testing.T) {
	t.Parallel()
	appliances := regexp.MustCompile(`home_model:\n( .*\n)+`).FindString(scenarioText(t, "all-electric"))
	pct := meanOverSeeds(t, `
run: {start: d1 23:00, end: d2 17:00}
grid:
  feeders:
  - {name: ash, home_mix: typical, transformers: [{count: 50, kva: 50, homes_each: 20}, {count: 8, kva: 75, homes_each: 29}]}
timeline:
- {at: d2 00:50, do: call_event, event: E1, operator: night-shift, scope: all, start: d2 01:00, duration_min: 180, ask_kw_per_home: 0.9}
`+appliances, 0.25, "over_limit", 1, 2, 143)
	if pct <= 102 {
		t.Error("it is now within chance: close the bug, and take it out of the README")
	} else if pct > 110 {
		t.Errorf("transformers are over their limits for %.1f%% of their twins' time, which is worse than is known", pct)
	}
}

// One seed must pass. The mean of others is expected to fail: see journal/bugs/night_cut_reaches_the_evenings_load_early.md.
func TestANightCutsRecoveryStaysUnderThePeakSoFar(t *testing.T) {
	t.Parallel()
	const night = `
run: {start: d1 23:00, end: d2 17:00}
grid:
  feeders:
  - {name: ash, home_mix: typical, transformers: [{count: 50, kva: 50, homes_each: 20}, {count: 8, kva: 75, homes_each: 29}]}
timeline:
- {at: d2 00:50, do: call_event, event: E1, operator: night-shift, scope: all, start: d2 01:00, duration_min: 180, ask_kw_per_home: 0.9}
`
	if pct := meanOverSeeds(t, night, 1, "feeder_rebound", 7701); pct > 103 {
		t.Errorf("the feeder reaches %.1f%% of its peak", pct)
	}
	if pct := meanOverSeeds(t, night, 1, "feeder_rebound", 71001, 71002, 71003, 71004, 71005); pct <= 100 {
		t.Error("it now passes: try twenty seeds, and close the bug if they do")
	} else if pct > 103 {
		t.Errorf("the feeder reaches %.1f%% of its peak on average, which is worse than is known", pct)
	}
}

// Expected to fail: see journal/bugs/links_lost_between_waves.md.
func TestLinksThatAreLostAMinuteAfterACallStillLeaveAPeakOnOneSeed(t *testing.T) {
	t.Parallel()
	pct := meanOverSeeds(t, heatPumpStreets+eveningCall+"- {at: d1 16:51, do: cut_links, scope: all, pct_of_devices: 100, for_min: 900}", 1, "feeder_rebound", 82004)
	if pct <= 103 || pct > 105 {
		t.Errorf("the feeder reaches %.1f%% of its peak, and 103 to 105%% is known. If it is less, try twenty seeds, and close the bug if they pass", pct)
	}
}

// This is expected to fail: see journal/bugs/some_seeds_fail_guards.md. Once that is mended, assert the opposite.
func TestAnUntidyGridStillFailsAGuardOnSomeSeeds(t *testing.T) {
	t.Parallel()
	_, result := simulate(t, load(t, "untidy", scenario.Options{Scale: 0.005, Seed: new(int64(9805))}), ledger)
	if requirePromises(t, result); len(result.GuardsFailed) == 0 {
		t.Error("this seed passes its guards: sweep others, and close the bug if they do too")
	}
}

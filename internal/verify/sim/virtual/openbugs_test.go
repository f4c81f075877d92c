package virtual

import (
	"os"
	"regexp"
	"slices"
	"testing"

	"northmere.example/rebound/internal/verify/sim/scenario"
)

func scenarioText(t *testing.T, name string) string {
	return string(must[[]byte](t)(os.ReadFile(scenarioFolder + name + ".yaml")))
}

// passesOnItsSeed is for a scenario that has shown an open bug. One seed that passes does not show that the bug is fixed.
func passesOnItsSeed(t *testing.T, text string, options scenario.Options, guard string) {
	t.Helper()
	s, err := scenario.Parse([]byte(text), "", options)
	if err != nil {
		t.Fatal(err)
	}
	_, result := simulate(t, s, ledger)
	if requirePromises(t, result); slices.Contains(result.GuardsFailed, guard) {
		t.Errorf("it fails %s, at %g", guard, badness(guard, result))
	}
}

// See journal/bugs/night_cut_with_appliances_over_limit.md.
func TestANightCutWithTanksAndCarsAddsNoTimeOverTheLimit(t *testing.T) {
	t.Parallel()
	appliances := regexp.MustCompile(`home_model:\n( .*\n)+`).FindString(scenarioText(t, "all-electric"))
	passesOnItsSeed(t, `
run: {start: d1 23:00, end: d2 17:00}
grid:
  feeders:
  - {name: ash, home_mix: typical, transformers: [{count: 50, kva: 50, homes_each: 20}, {count: 8, kva: 75, homes_each: 29}]}
timeline:
- {at: d2 00:50, do: call_event, event: E1, operator: night-shift, scope: all, start: d2 01:00, duration_min: 180, ask_kw_per_home: 0.9}
`+appliances, scenario.Options{Scale: 0.25, Seed: new(int64(1))}, "over_limit")
}

// See journal/bugs/night_cut_reaches_the_evenings_load_early.md.
func TestANightCutsRecoveryStaysUnderThePeakSoFar(t *testing.T) {
	t.Parallel()
	passesOnItsSeed(t, `
seed: 7701
run: {start: d1 23:00, end: d2 17:00}
grid:
  feeders:
  - {name: ash, home_mix: typical, transformers: [{count: 50, kva: 50, homes_each: 20}, {count: 8, kva: 75, homes_each: 29}]}
timeline:
- {at: d2 00:50, do: call_event, event: E1, operator: night-shift, scope: all, start: d2 01:00, duration_min: 180, ask_kw_per_home: 0.9}
`, scenario.Options{}, "feeder_rebound")
}

// Expected to fail: see journal/bugs/morning_cut_raises_the_days_peak.md.
func TestAMorningCutsRecoveryStillPassesThePeakSoFar(t *testing.T) {
	t.Parallel()
	_, result := simulate(t, parse(t, "seed: 3\nrun: {start: d1 16:45, end: d2 18:00}"+morningCut), ledger)
	if requirePromises(t, result); !slices.Contains(result.GuardsFailed, "feeder_rebound") || badness("feeder_rebound", result) > 108 {
		t.Errorf("the feeder reaches %.1f%% of its peak, and 103 to 108%% is known. If it is less, close the bug", badness("feeder_rebound", result))
	}
}

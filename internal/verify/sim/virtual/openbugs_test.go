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

// stillFailsWithAppliances is stillFails on seed 1, with all-electric's tanks and cars.
func stillFailsWithAppliances(t *testing.T, text string, options scenario.Options, guard string, worst float64) {
	t.Helper()
	options.Seed = new(int64(1))
	text += regexp.MustCompile(`home_model:\n( .*\n)+`).FindString(scenarioText(t, "all-electric"))
	stillFails(t, text, options, guard, worst)
}

// stillFails requires a scenario to fail a guard, but no worse than is known.
func stillFails(t *testing.T, text string, options scenario.Options, guard string, worst float64) {
	t.Helper()
	s, err := scenario.Parse([]byte(text), "", options)
	if err != nil {
		t.Fatal(err)
	}
	_, result := simulate(t, s, ledger)
	requirePromises(t, result)
	switch got := badness(guard, result); {
	case !slices.Contains(result.GuardsFailed, guard):
		t.Errorf("it now passes %s, at %g: try other seeds, close the bug, and take it out of the README", guard, got)
	case got > worst:
		t.Errorf("it fails %s at %g, and no more than %g is known", guard, got, worst)
	default:
		t.Logf("it fails %s at %g, as is known", guard, got)
	}
}

// This is expected to fail: see journal/bugs/night_cut_with_appliances_over_limit.md.
func TestANightCutWithTanksAndCarsAddsNoTimeOverTheLimit(t *testing.T) {
	t.Parallel()
	stillFailsWithAppliances(t, `
run: {start: d1 23:00, end: d2 17:00}
grid:
  feeders:
  - {name: ash, home_mix: typical, transformers: [{count: 50, kva: 50, homes_each: 20}, {count: 8, kva: 75, homes_each: 29}]}
timeline:
- {at: d2 00:50, do: call_event, event: E1, operator: night-shift, scope: all, start: d2 01:00, duration_min: 180, ask_kw_per_home: 0.9}
`, scenario.Options{Scale: 0.25}, "over_limit", 116)
}

// One seed does not show that journal/bugs/night_cut_reaches_the_evenings_load_early.md is fixed.
func TestANightCutsRecoveryStaysUnderThePeakSoFar(t *testing.T) {
	t.Parallel()
	s, err := scenario.Parse([]byte(`
seed: 7701
run: {start: d1 23:00, end: d2 17:00}
grid:
  feeders:
  - {name: ash, home_mix: typical, transformers: [{count: 50, kva: 50, homes_each: 20}, {count: 8, kva: 75, homes_each: 29}]}
timeline:
- {at: d2 00:50, do: call_event, event: E1, operator: night-shift, scope: all, start: d2 01:00, duration_min: 180, ask_kw_per_home: 0.9}
`), "", scenario.Options{})
	if err != nil {
		t.Fatal(err)
	}
	_, result := simulate(t, s, ledger)
	if requirePromises(t, result); slices.Contains(result.GuardsFailed, "feeder_rebound") {
		t.Errorf("it fails feeder_rebound, at %g", badness("feeder_rebound", result))
	}
}

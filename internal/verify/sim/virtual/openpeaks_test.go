package virtual

import (
	"testing"

	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/knownbug"
	"northmere.example/rebound/internal/verify/sim/scenario"
)

// These tests are expected to fail: each shows a fault that is still open, over several seeds. Once one is mended, assert the opposite.

// overSeeds plays a file of testdata on the first seeds, and returns the mean and the most of a figure.
func overSeeds(t *testing.T, name string, seeds int64, figure func(*judge.Result) float64) (mean, most float64) {
	t.Helper()
	for seed := range seeds {
		s := must[*scenario.Scenario](t)(scenario.Load("testdata/"+name+".yaml", scenario.Options{Seed: new(seed + 1)}))
		_, result := simulate(t, s, ledger)
		requirePromises(t, result)
		mean, most = mean+figure(result)/float64(seeds), max(most, figure(result))
	}
	t.Logf("the mean is %.3f, and the most %.3f", mean, most)
	return mean, most
}

func feederPeakPct(r *judge.Result) float64 { return *r.WorstFeederReboundPct }

func reportError(r *judge.Result) float64 { return *r.Events[0].ReportError }

// Without turns, about one seed in four passes 115%. Chance alone takes this feeder to 105%.
func TestACancelBetweenTwoCutsMakesNoNewPeak(t *testing.T) {
	t.Parallel()
	if _, most := overSeeds(t, "cancel-between-cuts", 12, feederPeakPct); most > 108 {
		t.Errorf("the feeder reached %.0f%% of its no-event peak", most)
	}
}

func TestOverridesMadeOfflineAreStillMisreported(t *testing.T) {
	t.Parallel()
	mean, _ := overSeeds(t, "offline-overrides", 4, reportError)
	knownbug.Expect(t, "offline_overrides_misreported", mean > 0.1, "the worst quarter hour is %.3f kW a home out", mean)
	if mean > 0.22 {
		t.Error("the worst quarter hour is known to be about 0.16 kW a home out")
	}
}

func TestPreheatedHomesThatReadWholeDegreesAreStillUnderreported(t *testing.T) {
	t.Parallel()
	mean, _ := overSeeds(t, "preheated-whole-degrees", 4, reportError)
	knownbug.Expect(t, "preheated_whole_degree_homes_underreported", mean > 0.12, "the worst quarter hour is %.3f kW a home out", mean)
	if mean > 0.33 {
		t.Error("the worst quarter hour is known to be about 0.23 kW a home out")
	}
}

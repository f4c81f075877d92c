package virtual

import (
	"fmt"
	"slices"
	"testing"

	"northmere.example/rebound/internal/verify/sim/scenario"
)

// It is expected to fail: journal/bugs/deep_cold_report_off_again.md.
func TestTheReportInDeepColdIsTrueOnSeedsThatOnceWereOff(t *testing.T) {
	t.Parallel()
	const wanted, worst = 0.07, 0.12
	var off [3]float64
	t.Cleanup(func() {
		if got := slices.Max(off[:]); got <= wanted && !t.Failed() {
			t.Error("it now passes: close the bug, and take it out of the README")
		}
	})
	for i, seed := range [len(off)]int64{1, 2, 9} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			_, result := simulate(t, load(t, "real-homes-cold", scenario.Options{Scale: 0.4, Seed: &seed, Until: "d1 20:12"}), ledger)
			off[i] = badness("reported", result)
			if t.Logf("the report was off by %.3f kW a home, want at most %g", off[i], wanted); off[i] > worst {
				t.Errorf("that is more than the %g that is known", worst)
			}
		})
	}
}

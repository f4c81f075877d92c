package virtual

import (
	"fmt"
	"testing"

	"northmere.example/rebound/internal/verify/sim/scenario"
)

func TestTheReportInDeepColdIsTrueOnSeedsThatOnceWereOff(t *testing.T) {
	t.Parallel()
	for _, seed := range []int64{1, 2} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			_, result := simulate(t, load(t, "real-homes-cold", scenario.Options{Scale: 0.4, Seed: &seed, Until: "d1 20:12"}), ledger)
			if got := badness("reported", result); got > 0.07 {
				t.Errorf("the report was off by %.3f kW a home, want at most 0.07", got)
			}
		})
	}
}

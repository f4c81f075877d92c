package virtual

import (
	"fmt"
	"testing"

	"northmere.example/rebound/internal/verify/sim/scenario"
)

// See journal/bugs/deep_cold_report_off_again.md.
func TestTheReportInDeepColdIsTrueOnSeedsThatOnceWereOff(t *testing.T) {
	t.Parallel()
	for _, seed := range []int64{1, 2, 9} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			errorKW := reportErrorKW
			if seed == 2 {
				errorKW = errorKW.stillOver("three_reports_are_further_out", 0.07)
			}
			requireAsRecorded(t, load(t, "real-homes-cold", scenario.Options{Scale: 0.4, Seed: &seed, Until: "d1 20:12"}), errorKW)
		})
	}
}

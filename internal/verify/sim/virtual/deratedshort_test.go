package virtual

import (
	"testing"

	"northmere.example/rebound/internal/verify/sim/scenario"
)

// It shows in these two fleets, whatever their luck, and in few others.
func TestADeratingInTheCutStillLeavesItShort(t *testing.T) {
	t.Parallel()
	requireMeansAsRecorded(t, onSeeds(load(t, "derated", scenario.Options{Until: "d1 20:01"}), 9, 12), shortPct.stillOver("derating_leaves_event_short", 5))
}

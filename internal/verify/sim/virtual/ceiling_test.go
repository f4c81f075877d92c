package virtual

import "testing"

// If recovery came before the ceiling, these homes would all fall due together, and take the feeder to about 145%.
func TestLightHousesOnALevelLoadMakeNoNewPeak(t *testing.T) {
	t.Parallel()
	if mean, most := overSeeds(t, "level-load", 4, feederPeakPct); mean > 103 || most > 108 {
		t.Errorf("the feeder reached a mean of %.1f%% of its no-event peak, and %.1f%% at most", mean, most)
	}
}

package virtual

import (
	"testing"

	"northmere.example/rebound/internal/verify/sim/nights"
)

// If recovery came before the ceiling, these homes would all fall due together, and take the feeder to about 145%.
func TestLightHousesOnALevelLoadMakeNoNewPeak(t *testing.T) {
	t.Parallel()
	if mean, most := overSeeds(t, "level-load", 4, feederPeakPct); mean > 103 || most > 108 {
		t.Errorf("the feeder reached a mean of %.1f%% of its no-event peak, and %.1f%% at most", mean, most)
	}
}

// If plans had to end within nine hours of it, batteries would be freed while they were still short, and take the feeder to about 111%.
func TestABriefCutOnALevelLoadMakesNoNewPeak(t *testing.T) {
	t.Parallel()
	if _, most := overSeeds(t, "brief-cut-level-load", 3, feederPeakPct); most > 105 {
		t.Errorf("the feeder reached %.1f%% of its no-event peak", most)
	}
}

// With room kept in hand for as long as homes were warm, all the cars had to run in their last half hour, and took the feeder to 108%.
func TestCarsThatWouldBeLeftForLastAreGivenTheRoom(t *testing.T) {
	t.Parallel()
	s := parse(t, nights.Recipe{Homes: 1300, Mood: nights.Calm}.Draw(51).Scenario)
	s.Grid.Feeders = s.Grid.Feeders[:1]
	requireAsRecorded(t, s, guard("feeder_rebound"))
}

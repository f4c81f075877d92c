package judge

import (
	"testing"

	"northmere.example/rebound/protocol"
)

func TestEachHomeThatOverrodeCountsOnceForItsEvent(t *testing.T) {
	run, tally := goodRun()
	addEvent(run, 200, 260)
	tally.Truths[0].Overrides = []Override{{1, zero + 5}, {2, zero + 10}, {2, zero + 60}, {3, zero + 199}, {2, zero + 200}, {4, zero + 620}}
	tally.Truths[1].Overrides = []Override{{2, zero + 30}}
	events := Conclude(run, tally).Events
	if first, second := *events[0].OverrodePct, *events[1].OverrodePct; first != 0.3 || second != 0.1 {
		t.Errorf("%v%% and %v%% of 1,000 homes overrode, want three homes and one", first, second)
	}
}

func TestFirstArmingLeavesOutOnlyTheHomesThatJoinLater(t *testing.T) {
	armed := func(transformer string, released, committed protocol.Millis) Arming {
		return Arming{Transformer: transformer, Sent: at(0).Add(released), Released: at(0).Add(released), Committed: at(0).Add(committed), Clean: true}
	}
	for name, c := range map[string]struct {
		armings []Arming
		want    float64
	}{
		"a quick joiner":                   {[]Arming{armed("T", 1000, 2000), armed("T", 5000, 6000)}, 2},
		"a transformer that joins":         {[]Arming{armed("T", 1000, 2000), armed("U", 60_000, 61_000)}, 2},
		"a transformer on a slower shard":  {[]Arming{armed("T", 1000, 2000), armed("U", 3000, 4000)}, 4},
		"plans that leave after an outage": {[]Arming{armed("T", 60_000, 61_000), armed("U", 60_000, 62_000), armed("U", 90_000, 91_000)}, 62},
	} {
		run, tally := goodRun()
		tally.Armings[1] = c.armings
		if got := *Conclude(run, tally).Events[0].FirstArmedP99; got != c.want {
			t.Errorf("%s: armed in %v s, want %v", name, got, c.want)
		}
	}
}

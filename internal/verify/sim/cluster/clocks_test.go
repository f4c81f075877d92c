package cluster_test

import (
	"cmp"
	"testing"

	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/internal/verify/sim/cluster"
)

func TestClocks(t *testing.T) {
	short.Skip(t)
	runSeeds(t, cluster.RunClocks, cmp.Or(*seeds, 40))
}

func TestUnwitnessedClocks(t *testing.T) {
	short.Skip(t)
	runSeeds(t, cluster.RunUnwitnessed, cmp.Or(*seeds, 30))
}

func TestSynchronisedClocks(t *testing.T) {
	short.Skip(t)
	runSeeds(t, cluster.RunTimeSources, cmp.Or(*seeds, 20))
}

// See journal/bugs/restarted_server_keeps_clock_past_tolerance.md.
func TestARestartSpreadsNoClockPastTheTolerance(t *testing.T) {
	short.Skip(t)
	if _, err := cluster.RunClocks(63100061, nil); err != nil {
		t.Error(err)
	}
}

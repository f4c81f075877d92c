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

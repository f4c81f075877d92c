package cluster_test

import (
	"cmp"
	"testing"

	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/internal/verify/sim/cluster"
)

func TestRestores(t *testing.T) {
	short.Skip(t)
	runSeeds(t, cluster.RunRestores, cmp.Or(*seeds, 20))
}

func TestLateRestores(t *testing.T) {
	short.Skip(t)
	runSeeds(t, cluster.RunLateRestores, cmp.Or(*seeds, 20))
}

func TestForcedGates(t *testing.T) {
	short.Skip(t)
	runSeeds(t, cluster.RunForcedGates, cmp.Or(*seeds, 30))
}

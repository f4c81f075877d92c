package cluster_test

import (
	"cmp"
	"testing"

	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/internal/verify/sim/cluster"
)

func TestSeason(t *testing.T) {
	short.Skip(t)
	runSeeds(t, cluster.RunSeason, cmp.Or(*seeds, 10))
}

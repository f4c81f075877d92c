package cluster_test

import (
	"cmp"
	"testing"

	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/internal/verify/sim/cluster"
)

func TestRivals(t *testing.T) {
	short.Skip(t)
	runSeeds(t, cluster.RunRivals, cmp.Or(*seeds, 24))
}

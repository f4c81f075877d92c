package cluster_test

import (
	"cmp"
	"testing"

	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/internal/verify/sim/cluster"
)

func TestHoldouts(t *testing.T) {
	short.Skip(t)
	runSeeds(t, cluster.RunHoldouts, cmp.Or(*seeds, 2))
}

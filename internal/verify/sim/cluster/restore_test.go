package cluster_test

import (
	"cmp"
	"testing"

	"northmere.example/rebound/internal/verify/sim/cluster"
)

func TestRestores(t *testing.T) { runSeeds(t, cluster.RunRestores, cmp.Or(*seeds, 20)) }

func TestForcedGates(t *testing.T) { runSeeds(t, cluster.RunForcedGates, cmp.Or(*seeds, 30)) }

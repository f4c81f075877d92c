package cluster_test

import (
	"cmp"
	"testing"

	"northmere.example/rebound/internal/verify/sim/cluster"
)

func TestClocks(t *testing.T) { runSeeds(t, cluster.RunClocks, cmp.Or(*seeds, 40)) }

func TestUnwitnessedClocks(t *testing.T) { runSeeds(t, cluster.RunUnwitnessed, cmp.Or(*seeds, 30)) }

func TestSynchronisedClocks(t *testing.T) { runSeeds(t, cluster.RunTimeSources, cmp.Or(*seeds, 20)) }

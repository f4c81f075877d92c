package cluster_test

import (
	"cmp"
	"strings"
	"testing"

	"northmere.example/rebound/internal/verify/sim/cluster"
)

func TestRestores(t *testing.T) { runSeeds(t, cluster.RunRestores, cmp.Or(*seeds, 20)) }

func TestLateRestores(t *testing.T) { runSeeds(t, cluster.RunLateRestores, cmp.Or(*seeds, 20)) }

func TestForcedGates(t *testing.T) { runSeeds(t, cluster.RunForcedGates, cmp.Or(*seeds, 30)) }

// Expected to fail: a fault that is still open. Once it is mended, assert that the seed passes.
func TestSuspendedEventStillCutsAHomeBesideOneSilentOne(t *testing.T) {
	switch _, err := cluster.RunRestores(197, nil); {
	case err == nil:
		t.Error("the seed passes: if the fault is mended, take it out of the README's known issues, and if not, find a seed that shows it")
	case !strings.Contains(err.Error(), "that nobody has confirmed since the restore"):
		t.Errorf("the seed fails in another way: %v", err)
	}
}

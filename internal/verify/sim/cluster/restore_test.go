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

// These seeds once left a home that was still warm in a suspended cut, with room for a turn and none to be freed.
func TestSuspendedCutsEndInWarmHomes(t *testing.T) {
	short.Skip(t)
	for _, seed := range []uint64{197, 8100681, 9400017} {
		if _, err := cluster.RunRestores(seed, nil); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

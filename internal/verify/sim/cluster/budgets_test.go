package cluster_test

import (
	"cmp"
	"testing"

	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/internal/verify/sim/cluster"
)

func TestBudgets(t *testing.T) {
	short.Skip(t)
	runSeeds(t, cluster.RunBudgets, cmp.Or(*seeds, 20))
}

func TestSharesDoMoveUnderFaults(t *testing.T) {
	short.Skip(t)
	if result, err := cluster.RunBudgets(1, nil); err != nil || result.Counts["share raised"] < 3 {
		t.Errorf("shares were raised %d times: %v", result.Counts["share raised"], err)
	}
}

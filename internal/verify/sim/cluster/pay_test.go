package cluster_test

import (
	"cmp"
	"testing"

	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/internal/verify/sim/cluster"
)

func TestPay(t *testing.T) {
	short.Skip(t)
	runSeeds(t, cluster.RunPay, cmp.Or(*seeds, 6))
}

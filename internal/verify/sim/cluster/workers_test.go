package cluster_test

import (
	"cmp"
	"testing"

	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/internal/verify/sim/cluster"
)

func withWorkers(run runner) runner {
	return func(seed uint64, options *cluster.Options) (cluster.Result, error) {
		with := *cmp.Or(options, new(cluster.Options))
		with.Workers = true
		return run(seed, &with)
	}
}

func TestWorkers(t *testing.T) {
	short.Skip(t)
	for _, kind := range []struct {
		name  string
		run   runner
		seeds uint64
	}{
		{"Storms", func(seed uint64, options *cluster.Options) (cluster.Result, error) {
			return cluster.Run(4*seed, options)
		}, 8},
		{"Orders", cluster.RunOrders, 8},
		{"Upgrades", cluster.RunUpgrades, 4},
		{"Protection", cluster.RunProtection, 4},
		{"Budgets", cluster.RunBudgets, 2},
		{"Restores", cluster.RunRestores, 6},
		{"ForcedGates", cluster.RunForcedGates, 6},
		{"Clocks", cluster.RunClocks, 6},
		{"UnwitnessedClocks", cluster.RunUnwitnessed, 4},
		{"SynchronisedClocks", cluster.RunTimeSources, 4},
	} {
		t.Run(kind.name, func(t *testing.T) { runSeeds(t, withWorkers(kind.run), cmp.Or(*seeds, kind.seeds)) })
	}
}

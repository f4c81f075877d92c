package cluster_test

import (
	"cmp"
	"flag"
	"maps"
	"os"
	"runtime"
	"slices"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"

	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/internal/verify/sim/cluster"
)

var (
	seeds  = flag.Uint64("seeds", 0, "how many seeds to run, if not a few")
	first  = flag.Uint64("first", 1, "the first seed")
	replay = flag.Uint64("replay", 0, "a seed to run alone, with a trace")
	keep   = flag.String("keep", "", "a `file` for the script of that seed")
	enough = flag.Int("enough", 5, "how many failures end a run")
)

func TestSeeds(t *testing.T) {
	short.Skip(t)
	runSeeds(t, cluster.Run, cmp.Or(*seeds, 100))
}

func TestMoves(t *testing.T) {
	short.Skip(t)
	runSeeds(t, cluster.RunMoves, cmp.Or(*seeds, 60))
}

func TestForks(t *testing.T) {
	short.Skip(t)
	runSeeds(t, cluster.RunForks, cmp.Or(*seeds, 60))
}

func TestOrders(t *testing.T) {
	short.Skip(t)
	runSeeds(t, cluster.RunOrders, cmp.Or(*seeds, 70))
}

func TestUpgrades(t *testing.T) {
	short.Skip(t)
	runSeeds(t, cluster.RunUpgrades, cmp.Or(*seeds, 12))
}

func TestProtection(t *testing.T) {
	short.Skip(t)
	runSeeds(t, cluster.RunProtection, cmp.Or(*seeds, 16))
}

func TestSpoiled(t *testing.T) {
	short.Skip(t)
	runSeeds(t, cluster.RunSpoiled, cmp.Or(*seeds, 60))
}

func TestOvertakenOrders(t *testing.T) {
	short.Skip(t)
	runSeeds(t, cluster.RunOvertakenOrders, cmp.Or(*seeds, 20))
}

func TestRushedOrders(t *testing.T) {
	short.Skip(t)
	runSeeds(t, cluster.RunRushedOrders, cmp.Or(*seeds, 20))
}

func TestEveryServerIsLentTheOwnersModels(t *testing.T) {
	short.Skip(t)
	for seed := range uint64(10) {
		if result, err := cluster.RunOrders(seed+1, nil); err != nil {
			t.Fatal(err)
		} else if result.Counts["lent to all"] > 0 {
			return
		}
	}
	t.Error("in no run did all servers end with the same loans")
}

func runSeeds(t *testing.T, run runner, count uint64) {
	if *replay != 0 {
		script := new(cluster.Script)
		if _, err := run(*replay, &cluster.Options{Trace: os.Stdout, Keep: script}); err != nil {
			t.Error(err)
		}
		if *keep != "" {
			if err := os.WriteFile(*keep, []byte(script.String()), 0o600); err != nil {
				t.Error(err)
			}
		}
		return
	}
	var mu sync.Mutex
	totals, failures := map[string]int{}, 0
	var runs errgroup.Group
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for seed, going := *first, true; seed < *first+count && going; seed++ {
		runs.Go(func() error {
			result, err := run(seed, nil)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				failures++
				t.Errorf("%v\nreplay it: go test ./internal/verify/sim/cluster -run %s -replay %d", err, t.Name(), seed)
			}
			for kind, n := range result.Counts {
				totals[kind] += n
			}
			return nil
		})
		mu.Lock()
		going = failures < *enough
		mu.Unlock()
	}
	if err := runs.Wait(); err != nil {
		t.Fatal(err)
	}
	for _, kind := range slices.Sorted(maps.Keys(totals)) {
		t.Logf("%-16s %d", kind, totals[kind])
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	short.Skip(t)
	for seed := range uint64(12) {
		run := cluster.Run
		if seed >= 8 {
			run = cluster.RunOrders
		}
		once, err := run(seed, nil)
		if err != nil {
			t.Fatal(err)
		}
		if again, _ := run(seed, nil); once.Digest != again.Digest || !maps.Equal(once.Counts, again.Counts) {
			t.Errorf("seed %d ran differently the second time", seed)
		}
	}
}

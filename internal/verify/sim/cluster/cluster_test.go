package cluster_test

import (
	"cmp"
	"flag"
	"fmt"
	"io"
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

// See journal/bugs/few_homes_admitted_more_than_they_have.md.
func TestAFewHomesAreAdmittedNoMoreThanTheyHave(t *testing.T) {
	short.Skip(t)
	for _, seed := range []uint64{169, 383, 474, 692} {
		if _, err := cluster.RunRushedOrders(seed, nil); err != nil {
			t.Error(err)
		}
	}
	if _, err := cluster.RunOrders(77120115, nil); err != nil {
		t.Error(err)
	}
}

// These seeds once left a home held against a confirmed change, or admitted too much.
func TestOrdersThatOnceFailed(t *testing.T) {
	short.Skip(t)
	for _, seed := range []uint64{76, 380, 727, 731, 963, 1054, 1120, 1234, 1434, 1713, 2017, 2366, 4657, 4796, 5969, 7201, 7690, 8427, 9142, 21000349, 21000840, 22001514, 22003016, 23001122, 26000237, 42002134, 77110493} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if _, err := cluster.RunOrders(seed, nil); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestProtectionThatOnceFailed(t *testing.T) {
	short.Skip(t)
	for _, seed := range []uint64{126, 178, 205, 239, 295, 304, 471, 1087, 1133} {
		if _, err := cluster.RunProtection(seed, nil); err != nil {
			t.Error(err)
		}
	}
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

func runSeeds(t *testing.T, run func(uint64, io.Writer) (cluster.Result, error), count uint64) {
	if *replay != 0 {
		if _, err := run(*replay, os.Stdout); err != nil {
			t.Fatal(err)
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

// In this seed a server's replacement joins while the leader still takes the old one to be running, and is then lost too.
func TestAQuickReplacementDoesNotVoteBesideTheDeadServer(t *testing.T) {
	if _, err := cluster.Run(8003890, nil); err != nil {
		t.Fatal(err)
	}
}

func TestRestoreThatOnceFailed(t *testing.T) {
	short.Skip(t)
	for _, seed := range []uint64{601960, 9801265, 20000893} {
		if _, err := cluster.RunRestores(seed, nil); err != nil {
			t.Error(err)
		}
	}
}

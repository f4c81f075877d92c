package oracle_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/oracle"
	"northmere.example/rebound/internal/verify/oracle/replay"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/internal/verify/sim/cluster"
)

var (
	first  = flag.Uint64("first", 1, "the first seed")
	seeds  = flag.Uint64("seeds", 4, "how many seeds of the simulation to compare")
	varied = flag.Uint64("varied", 5_000, "how many random cases to compare")
)

const advice = "A released entry must not change its meaning. Keep the old rule, and take the new one only at a later level: see docs/messages.md."

// These have the verdicts of 982751f3, 046e874a and 5446114d, whose logs are still replayed at their own levels.
const (
	format4Cases = "testdata/format4-cases.gob.gz"
	format5Cases = "testdata/format5-cases.gob.gz"
	format6Cases = "testdata/format6-cases.gob.gz"
)

func stored(t *testing.T, file string) []*replay.Case {
	cases, err := oracle.Load(file)
	if err != nil || len(cases) < 500 {
		t.Fatalf("there are %d cases: %v", len(cases), err)
	}
	return cases
}

func release(t *testing.T) *oracle.Release {
	if os.Getenv(oracle.ReleasesDir) == "" {
		t.Skipf("set %s to a directory of the released programs", oracle.ReleasesDir)
	}
	t.Parallel()
	r, err := oracle.StartRelease()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { r.Close() })
	return r
}

// reporter returns a function that reports an error, and ends the test after a few.
func reporter(t *testing.T) func(where any, err error) {
	failures := 0
	return func(where any, err error) {
		if t.Helper(); err == nil {
			return
		}
		t.Errorf("%v: %v\n%s", where, err, advice)
		if failures++; failures == 5 {
			t.FailNow()
		}
	}
}

func TestStoredCasesGiveWhatTheReleaseGave(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	var today replay.Replayer
	report := reporter(t)
	for i, c := range slices.Concat(stored(t, oracle.StoredCases), stored(t, format6Cases), stored(t, format5Cases), stored(t, format4Cases)) {
		if today.Run(c).Digest == c.Digest {
			report(i, oracle.Leak(&today, c))
			continue
		}
		departure := fmt.Errorf("the state or the rows differ after %s\nWith %s set, this says how", oracle.Describe(c), oracle.ReleasesDir)
		if r, err := oracle.StartRelease(); err == nil {
			departure = fmt.Errorf("the state or the rows differ: %w", r.Compare(&today, c))
			r.Close()
		}
		report(i, departure)
	}
}

func TestRandomEntriesAreAppliedAsTheReleaseAppliesThem(t *testing.T) {
	var today replay.Replayer
	r, cases, report, compared := release(t), stored(t, oracle.StoredCases), reporter(t), uint64(0)
	for seed := *first; seed < *first+*varied; seed++ {
		c := oracle.Vary(rand.New(rand.NewPCG(seed, 0)), cases)
		ruling, err := r.Rule(c)
		if err == nil && ruling.Outcome.Crash == "" {
			compared++
			err = r.Compare(&today, &ruling.Case)
		}
		report(fmt.Sprint("seed ", seed), err)
	}
	if compared < *varied*8/10 {
		t.Errorf("the release got through only %d of %d cases", compared, *varied)
	}
}

func TestTheReleaseAppliesWhatTodaysServersLogAsTheyDo(t *testing.T) {
	var today replay.Replayer
	r, report := release(t), reporter(t)
	for seed := *first; seed < *first+*seeds; seed++ {
		result, err := cluster.RunUpgrades(seed, nil)
		if err != nil {
			t.Fatal(err)
		}
		for group, log := range result.Logs {
			raised := slices.IndexFunc(log, func(e replica.Entry) bool { return wire.FormatOf(e.Data) > uint64(oracle.Level) })
			if raised < 1 {
				t.Fatalf("seed %d: group %d has no entry of the release's format, or no later one", seed, group)
			}
			c := &replay.Case{Control: group == 0, State: emptyState(group, len(result.Logs)-1), Entries: log[:raised]}
			report(fmt.Sprintf("seed %d, group %d", seed, group), r.Compare(&today, c))
		}
	}
}

func emptyState(group, shards int) []byte {
	if group == 0 {
		state := control.New(shards)
		state.Level = oracle.Level
		return wire.Append(nil, state)
	}
	return wire.Append(nil, &shard.State{Level: oracle.Level})
}

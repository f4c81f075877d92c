package ledger_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// An excluded home's excess begins at minute zero, and walking to it from 1970 once stalled a shard.
func TestMapCostsItsStepsHoweverWideTheRange(t *testing.T) {
	const first, last protocol.Minute = 30_000_000, 30_000_100
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		var s protocol.Schedule
		for m := first + 5; m < last-20; m += 1 + protocol.Minute(random.IntN(15)) {
			s = s.Then(m, protocol.Watts(random.IntN(4)-1))
		}
		s = s.Then(last-5, protocol.Free)
		from, until := first+protocol.Minute(random.IntN(100)), first+protocol.Minute(random.IntN(100))
		if from >= until {
			from, until = 0, ledger.Never
		}
		calls := 0
		got := ledger.Map(s, from, until, func(w protocol.Watts) protocol.Watts { calls++; return min(w, 1) })
		want := ledger.Rewrite(s, max(from, first), min(until, last), func(_ protocol.Minute, w protocol.Watts) protocol.Watts { return min(w, 1) })
		if !slices.Equal(got, want) || calls > len(s)+1 {
			t.Fatalf("%v from %d until %d: got %v in %d calls, want %v", s, from, until, got, calls, want)
		}
	}
}

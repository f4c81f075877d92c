package timed

import (
	"math/rand/v2"
	"slices"
	"testing"

	"northmere.example/rebound/protocol"
)

func TestQueueAgreesWithAStableSort(t *testing.T) {
	type item struct {
		at     protocol.Instant
		number int
	}
	random := rand.New(rand.NewPCG(1, 2))
	var queue Queue[item]
	var sorted []item
	for number := 0; number < 3000 || len(sorted) > 0; number++ {
		if number < 3000 && (len(sorted) == 0 || random.IntN(5) < 3) {
			added := item{protocol.Instant(random.IntN(50)), number}
			queue.Add(added.at, added)
			sorted = append(sorted, added)
			slices.SortStableFunc(sorted, func(a, b item) int { return int(a.at - b.at) })
			continue
		}
		if next, got := queue.Next(), queue.Take(); got != sorted[0] || next != got.at {
			t.Fatalf("took %v, due at %v; want %v", got, next, sorted[0])
		}
		sorted = sorted[1:]
	}
	if queue.Next() != Never {
		t.Error("the queue should be empty")
	}
}

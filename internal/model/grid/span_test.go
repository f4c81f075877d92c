package grid_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

func TestSpansAgreeWithASetOfMinutes(t *testing.T) {
	const minutes = 60
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		var spans grid.Spans
		var covered [minutes]bool
		for range 6 {
			from := protocol.Minute(random.IntN(minutes - 8))
			added := grid.Span{From: from, Until: from + protocol.Minute(random.IntN(8))}
			shared, before := spans, slices.Clone(spans)
			if spans = spans.With(added); !slices.Equal(shared, before) {
				t.Fatalf("adding %v changed %v in place", added, before)
			}
			for m := added.From; m < added.Until; m++ {
				covered[m] = true
			}
		}
		for i, span := range spans {
			if span.From >= span.Until || i > 0 && spans[i-1].Until > span.From {
				t.Fatalf("%v are not in order", spans)
			}
		}
		for from := range protocol.Minute(minutes - 4) {
			for until := from; until < from+4; until++ {
				if got := spans.Overlaps(from, until); got != slices.Contains(covered[from:until], true) {
					t.Fatalf("%v overlap %d to %d: %t", spans, from, until, got)
				}
			}
		}
	}
}

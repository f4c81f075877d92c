package owner_test

import (
	"testing"

	"northmere.example/rebound/internal/state/shard"
)

func TestCancelsInAFreezeKeepUnderTheLowestOfTheirCeilings(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	r.setLimit(100_000)
	r.run(120)
	first, second := r.order(1), r.order(2)
	for _, order := range []*shard.Order{&first, &second} {
		order.Start, order.End, order.AskPerHome = r.minute(35), r.minute(155), 450
		r.reserve(*order)
		r.change(&shard.Verdict{Stage: shard.Admitted, Order: *order})
	}
	noEvent := r.peakQuarterHour(30)
	r.run(70)
	r.change(&shard.Freeze{Frozen: true})
	second.CeilingPct = 100
	r.endCut(second)
	r.endCut(first)
	if peak := r.peakQuarterHour(45); peak > noEvent+4*pump || peak < noEvent/2 {
		t.Errorf("the homes drew %d W, and %d W before the events", peak, noEvent)
	}
}

package owner_test

import (
	"testing"

	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

// cutInAMinute lets one pass, and returns how much less than usual a town has drawn in it.
func (r *rig) cutInAMinute() protocol.Watts {
	var wattHours float64
	r.each(func(h *home) { wattHours -= h.drawn })
	r.run(1)
	r.each(func(h *home) { wattHours += h.drawn })
	return townDraw - protocol.Watts(60*wattHours)
}

func TestACancelDoesNotFirstDeepenTheCut(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	frozenOrNot(t, func(t *testing.T, r *rig, obstruct func()) {
		order := r.admit(1, 10, 150, 500, func(o *shard.Order) { o.CeilingPct = 100 })
		r.run(64)
		obstruct()
		var before, after protocol.Watts
		for range 10 {
			before = max(before, r.cutInAMinute())
		}
		r.endCut(order)
		for range 12 {
			after = max(after, r.cutInAMinute())
		}
		if last := r.cutInAMinute(); after > before*105/100 || last > before/4 {
			t.Errorf("a cut of up to %d W reached %d W after its cancel, and was %d W in the 13th minute", before, after, last)
		}
	})
}

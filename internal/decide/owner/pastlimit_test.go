package owner_test

import (
	"testing"

	"northmere.example/rebound/protocol"
)

// derateToOneHeater freezes a small street during a cut, and leaves it a limit that one heater fills.
// It returns in how many minutes the turns that are still to come pass that limit.
func derateToOneHeater(t *testing.T, length protocol.Minute) (minutes int) {
	const limit, other = 5000, 2000
	r := newRig(t, 1, 4)
	r.addBatteries(r.homes[:2])
	r.setLimit(18_000)
	r.metered(120, other)
	r.admit(1, 15, length, 800)
	r.metered(40, other)
	r.freeze()
	r.run(2)
	r.setLimit(limit)
	r.metered(16, other)
	for m := r.minute(4); m < r.minute(protocol.Horizon); m++ {
		var turns protocol.Watts
		r.each(func(h *home) {
			if plan := h.heater.Plan(); plan != nil {
				turns += max(0, plan.Caps.At(m))
			}
		})
		if turns > limit {
			minutes++
		}
	}
	return minutes
}

func TestNoTurnStaysPastTheLimitInAFreeze(t *testing.T) {
	t.Parallel()
	for _, length := range []protocol.Minute{90, 150} {
		if minutes := derateToOneHeater(t, length); minutes > 0 {
			t.Errorf("after a cut of %d minutes, turns pass the limit in %d", length, minutes)
		}
	}
}

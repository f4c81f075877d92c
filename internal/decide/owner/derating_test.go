package owner_test

import (
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

// Such a transformer passes its limit with no event, so no turn can repay its homes. They must
// be let go all the same, with nothing granted past the headroom, and without restarting together.
func TestHomesAreLetGoInTurnBehindATransformerDeratedBelowTheirNormalDraw(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	usual := newRig(t, 1, 20).peakQuarterHour(12 * 60)
	r := newRig(t, 1, 20)
	r.run(120)
	order := r.call(1)
	r.run(30)
	r.setLimit(25_000)
	r.run(int(order.End - r.minute(0)))
	if peak := r.peakQuarterHour(3 * 60); peak > usual+pump {
		t.Errorf("the homes drew %d W as they were let go, and at most %d W with no event", peak, usual)
	}
	if r.run(12 * 60); r.armed() > 0 || len(r.refused) > 0 {
		t.Errorf("%d homes are still held, and the ledger refused %v", r.armed(), r.refused)
	}
}

// peakQuarterHour lets some minutes pass, and returns the homes' highest mean draw in a quarter of an hour.
func (r *rig) peakQuarterHour(minutes int) (peak protocol.Watts) {
	for range minutes / 15 {
		var wattHours float64
		r.each(func(h *home) { wattHours -= h.drawn })
		r.run(15)
		r.each(func(h *home) { wattHours += h.drawn })
		peak = max(peak, protocol.Watts(4*wattHours))
	}
	return peak
}

// The rig has no history and no meters, so it sees little room at any hour.
func TestShortCutOnTheFirstDayIsOverWithinSixHours(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for limit := protocol.Watts(60_000); limit <= 66_000; limit += 2000 {
		r := newRig(t, 1, 20)
		r.setLimit(limit)
		order := r.order(1)
		order.End, order.CeilingPct = order.Start+20, 0
		r.ask(owner.Request{Reserve: &order})
		r.change(&shard.Verdict{Stage: shard.Admitted, Order: order})
		if r.run(int(order.End + 6*60 - r.minute(0))); r.armed() > 0 {
			t.Errorf("under a limit of %d W, %d homes are still held", limit, r.armed())
		}
	}
}

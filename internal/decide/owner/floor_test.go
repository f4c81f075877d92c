package owner_test

import (
	"testing"

	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

// atFloor lets some minutes pass, and counts the homes that ran at their floors.
func (r *rig) atFloor(minutes int) int {
	ran := map[*home]bool{}
	for range minutes {
		r.run(1)
		r.each(func(h *home) {
			if h.heater.Mode() == protocol.ModeFloor {
				ran[h] = true
			}
		})
	}
	return len(ran)
}

func TestFirstPlansAloneTakeNoHomeToItsFloor(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for limit := protocol.Watts(62_000); limit <= 68_000; limit += 1000 {
		r := newRig(t, 1, 20)
		r.setLimit(limit)
		r.run(8 * 60)
		order := r.order(1)
		order.End, order.AskPerHome = order.Start+180, 1500
		r.decide(order)
		r.each(func(h *home) { h.mute, h.deaf = true, true })
		if n := r.atFloor(22 * 60); n > 0 {
			t.Errorf("under a limit of %d W, %d homes ran at their floors", limit, n)
		}
	}
}

func TestDeratingBelowTheNormalDrawTakesNoHomeToItsFloor(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, c := range []struct {
		after int
		limit protocol.Watts
	}{{70, 38_000}, {110, 44_000}, {110, 50_000}, {150, 44_000}} {
		r := newRig(t, 1, 20)
		r.run(8 * 60)
		r.admit(1, 8, 120, 1500)
		r.run(c.after)
		r.setLimit(c.limit)
		if n := r.atFloor(9 * 60); n > 0 {
			t.Errorf("derated to %d W after %d minutes, %d homes ran at their floors", c.limit, c.after, n)
		}
	}
}

func TestNoPlanIsIssuedWithAFloorUnderTwelveDegrees(t *testing.T) {
	t.Parallel()
	r, order := newStreet(t, 100_000)
	r.run(70)
	r.freeze()
	r.each(func(h *home) { h.turnedDown = 800 })
	r.run(2)
	clear(r.sent)
	if r.endCut(order); len(r.sent) == 0 {
		t.Fatal("no plan was sent")
	}
	for device, plans := range r.sent {
		if plan := plans[len(plans)-1]; plan.FloorBelow > 100 {
			t.Errorf("%s is set to 13 °C, and was sent %v", device, plan)
		}
	}
}

func TestSecondPlansOnATightTransformerKeepHomesWarm(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	const setpoint, deepest = 21, 1.95
	for limit := protocol.Watts(66_000); limit <= 72_000; limit += 2000 {
		r := newRig(t, 1, 20)
		r.setLimit(limit)
		r.run(8 * 60)
		order := r.order(1)
		order.End, order.AskPerHome = order.Start+120, 1000
		r.decide(order)
		r.run(8)
		armed := r.armed()
		r.each(func(h *home) { h.mute, h.deaf = true, true })
		coldest := float64(setpoint)
		for range 17 * 60 {
			r.run(1)
			r.each(func(h *home) { coldest = min(coldest, h.indoor) })
		}
		if armed == 0 || coldest < setpoint-deepest {
			t.Errorf("under a limit of %d W, %d homes have plans, and the coldest fell to %.2f °C", limit, armed, coldest)
		}
	}
}

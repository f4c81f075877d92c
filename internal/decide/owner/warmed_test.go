package owner_test

import (
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/state/shard"
)

func TestAnAmendedEventsHomesAreStillPreheated(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	r.run(120)
	order := r.admit(1, 180, 120, 1500)
	r.run(120)
	order.Event, order.Replaces, order.Start, order.End = 2, 1, order.Start+30, order.End+30
	r.ask(owner.Request{Reserve: &order})
	r.change(&shard.Verdict{Stage: shard.Admitted, Order: order})
	r.run(2)
	if first, next := r.state.Event(1).WarmedFrom, r.state.Event(2).WarmedFrom; first == 0 || next != first {
		t.Errorf("it preheated from minute %d, and once amended from %d", first, next)
	}
}

package owner_test

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

func TestAnOfferBeginsThoughAWaveIsAlwaysDue(t *testing.T) {
	for rank, shed := range map[owner.Rank]string{owner.Emergency: "t2", owner.Call: ""} {
		r := newRig(t, 3, 10)
		r.call(1)
		r.run(20)
		slow := r.holdErrands(owner.Emergency, owner.Call)
		order := shard.Order{Event: 2, Revision: 1, Start: r.minute(2), End: r.minute(32), AskPerHome: 100, Shed: shed, Transformers: []string{"t2"}}
		r.owner.Request(r.now, &owner.Request{ID: 1 << 20, Reserve: &order})
		for range 30 {
			r.now = r.now.Add(100)
			r.owner.ListTransformer(0)
			r.owner.Tick(r.now)
		}
		if !slices.ContainsFunc(slow.held, func(e *owner.Errand) bool {
			purpose, _ := e.Purpose()
			return purpose == "offer" && e.Rank() == rank
		}) {
			t.Errorf("no offer of rank %d began in 3 s", rank)
		}
	}
}

func TestAShedsLostPlanIsRepeatedAfterASecond(t *testing.T) {
	r := newRig(t, 2, 10)
	r.each(func(h *home) { h.deaf = true })
	order := shard.Order{Event: 1, Revision: 1, Start: r.minute(2), End: r.minute(32), Shed: "t0"}
	r.reserve(order)
	r.change(&shard.Verdict{Stage: shard.Admitted, Order: order})
	r.each(func(h *home) { h.deaf = false })
	r.now = r.now.Add(protocol.Second)
	if r.settle(); r.armed() == 0 || r.armed() != len(r.sent) {
		t.Errorf("%d of %d homes have their plans", r.armed(), len(r.sent))
	}
}

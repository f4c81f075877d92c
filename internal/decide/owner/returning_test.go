package owner_test

import (
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

func TestAHomeThatWasSilentAtACancelKeepsNoneOfTheCutWhereThereIsRoom(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		obstacle   string
		ceilingPct int32
	}{{"healthy", 300}, {"frozen", 300}, {"frozen", 100}} {
		r := newRig(t, 1, 8)
		roomy := r.state.Transformers[0].Transformer
		roomy.Limit = 80_000
		r.change(&shard.Enrol{Fleet: grid.Fleet{Transformers: []grid.Transformer{roomy}}})
		r.run(20)
		order := r.admit(1, 10, 120, 1000, func(o *shard.Order) { o.CeilingPct = c.ceilingPct })
		r.run(39)
		away := r.homes[:3]
		for _, h := range away {
			h.deaf, h.mute = true, true
		}
		r.run(1)
		obstacles[c.obstacle](r)
		r.endCut(order)
		r.run(1)
		// The others have been given long turns, and then the sun warms them.
		for _, h := range r.homes[len(away):] {
			h.indoor = 21.6
		}
		r.run(19)
		r.each(func(h *home) { h.deaf, h.mute = false, false })
		r.run(12)
		cold := map[string]protocol.Minute{}
		for ; r.minute(0) < order.End; r.run(1) {
			for _, h := range away {
				if h.indoor < 20.5 {
					cold[h.id] += h.heldOff(r.minute(0), r.minute(1))
				}
			}
		}
		for id, minutes := range cold {
			if minutes > 15 {
				t.Errorf("%+v: %s is held for %d minutes of the cancelled cut while it calls for heat", c, id, minutes)
			}
		}
	}
}

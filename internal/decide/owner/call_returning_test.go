package owner_test

import (
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/shard"
)

func TestAnExtensionIsPromisedItsWattsOnceSilentDevicesReturn(t *testing.T) {
	t.Parallel()
	for name, disturb := range map[string]func(*rig){
		"links down": func(*rig) {},
		"a failover": func(r *rig) { r.failOver() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// promised returns what a call has, and what its extension has at first and in the end.
			promised := func(extendedInSilence bool) (called, first, last commitment.Watts) {
				r := newRig(t, 1, 20)
				order := r.call(1)
				r.run(15)
				at := func(o shard.Order) commitment.Watts {
					return r.view(owner.Query{Balance: 1}).Balance.Committed.At(o.End - 1)
				}
				longer := order
				longer.Revision, longer.End = order.Revision+1, order.End+30
				extend := func() {
					r.change(&shard.Verdict{Stage: shard.Admitted, Order: longer})
					first = at(longer)
				}
				called = at(order)
				r.each(func(h *home) { h.deaf, h.mute = true, true })
				if r.run(3); extendedInSilence {
					extend()
				}
				disturb(r)
				for i, h := range r.homes {
					if h.deaf, h.mute = false, false; i%7 == 2 {
						r.run(1)
					}
				}
				if r.run(1); !extendedInSilence {
					extend()
				}
				if r.run(3); at(order) != called {
					t.Errorf("the call's own minutes had %d W, and have %d", called, at(order))
				}
				r.checkReplicas()
				return called, first, at(longer)
			}
			_, _, want := promised(false)
			if called, first, last := promised(true); want == 0 || first != 0 || last < want*9/10 || last > want*11/10 {
				t.Errorf("a call of %d W is extended with %d and then %d, or with %d if the devices are back first", called, first, last, want)
			}
		})
	}
}

package owner_test

import (
	"testing"

	"northmere.example/rebound/internal/verify/short"
)

func TestAPromiseInAProtectedEchoComesOnTopOfProtection(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	var drawn [2]float64
	var firm float64
	for i := range drawn {
		r := newKnownStreet(t, bookedStreetLimit)
		r.each(r.upgrade)
		r.protect(r.standingOrder())
		r.metered(30, streetOther)
		r.cutPower(1, r.homes...)
		r.metered(20, streetOther)
		order := r.order(1)
		if order.Start, order.End, order.AskPerHome = r.minute(22), r.minute(82), 1000; i == 0 {
			firm = float64(r.decide(order))
		}
		r.meteredUntil(order.Start)
		r.each(func(h *home) { drawn[i] -= h.drawn })
		r.meteredUntil(order.End)
		r.each(func(h *home) { drawn[i] += h.drawn })
	}
	given := drawn[1] - drawn[0]
	if t.Logf("%.0f W were promised, and %.0f given", firm, given); given < firm || firm < 0.8*given {
		t.Fail()
	}
}

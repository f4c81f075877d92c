package owner_test

import (
	"testing"

	"northmere.example/rebound/internal/state/permit"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/knownbug"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// newPickingStreet is protected, and has just had its power back.
func newPickingStreet(t *testing.T, outage int) *rig {
	r := newKnownStreet(t, bookedStreetLimit)
	r.each(r.upgrade)
	r.protect(r.standingOrder())
	r.metered(30, streetOther)
	r.cutPower(outage, r.homes...)
	return r
}

func TestACutThatIsCalledInAPickupIsPromisedAndMade(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, c := range []struct {
		outage, after int
		ahead         protocol.Minute
		ended, shed   bool
		// overloads marks an expected failure.
		overloads bool
	}{
		{outage: 30, after: 30, ahead: 1440},
		{outage: 30, after: 30, ahead: 360},
		{outage: 30, after: 10, ahead: 300, ended: true},
		{outage: 1, after: 4, ahead: 120, ended: true, overloads: true},
		{outage: 1, after: 4, ahead: 2, shed: true},
		{outage: 1, after: 40, ahead: 2, ended: true, shed: true},
	} {
		r, uncalled := newPickingStreet(t, c.outage), newPickingStreet(t, c.outage)
		for _, r := range []*rig{r, uncalled} {
			if r.metered(2, streetOther); c.ended {
				r.protect()
			}
			r.metered(c.after-2, streetOther)
		}
		order := r.order(1)
		if order.Start, order.End, order.AskPerHome = r.minute(c.ahead), r.minute(c.ahead+60), 1000; c.shed {
			order.Shed = r.state.Transformers[0].ID
		}
		firm := r.decide(order)
		drawn := func(r *rig) (wattHours float64) {
			r.meteredUntil(order.Start)
			r.each(func(h *home) { wattHours -= h.drawn })
			r.meteredUntil(order.End)
			r.each(func(h *home) { wattHours += h.drawn })
			return wattHours
		}
		before, given, after := r.meteredUntil(order.Start), drawn(uncalled)-drawn(r), r.meteredUntil(order.End+240)
		over := max(before, after) - bookedStreetLimit
		if c.overloads {
			knownbug.Expect(t, "call_after_a_flicker_passes_the_limit", over > 0, "%+v: the limit is passed by %d W", c, over)
		}
		if firm < 5000 || given < float64(firm) || over > 0 && !c.overloads || over > 1000 || len(r.refused) > 0 {
			t.Errorf("%+v: %d W were promised and %.0f given, the load reached %d W before the cut and %d after, and the ledger refused %v", c, firm, given, before, after, r.refused)
		}
	}
}

func TestACallForTwoHoursIntoAPickupIsStillOfferedNothing(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newPickingStreet(t, 30)
	r.metered(10, streetOther)
	order := r.order(1)
	order.Start, order.End, order.AskPerHome = r.minute(120), r.minute(180), 1000
	firm := r.decide(order)
	knownbug.Expect(t, "pickup_refuses_tomorrows_call", firm < 5000, "%d W are promised", firm)
}

// cancelInPickup cancels a cut ten minutes after an hour's outage, which came early in its preheating.
func cancelInPickup(t *testing.T) (*rig, shard.Order) {
	r := newKnownStreet(t, bookedStreetLimit)
	r.each(r.upgrade)
	r.protect(r.standingOrder())
	r.metered(15, streetOther)
	order := r.admit(1, 165, 60, 1000)
	r.metered(25, streetOther)
	r.cutPower(60, r.homes...)
	r.metered(10, streetOther)
	r.endCut(order)
	return r, order
}

// keepingTheCut counts the homes whose plans hold them off for all of a cut.
func (r *rig) keepingTheCut(order shard.Order) (kept int) {
	r.each(func(h *home) {
		caps, m := h.store.Memory.Plan.Caps, order.Start
		for m < order.End && caps.At(m) == 0 {
			m++
		}
		if m == order.End {
			kept++
		}
	})
	return kept
}

func TestPlansTakeOverFromAPickupInTimeAndWithoutACancelledCut(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r, order := cancelInPickup(t)
	r.metered(65, streetOther)
	if kept, left := r.keepingTheCut(order), r.outstanding(schema.OutstandingQuery{}); kept > 0 || r.pickingUp() > 0 || !left.InForce() {
		t.Errorf("%d plans keep the cut, %d homes follow their schedules, and %+v is outstanding", kept, r.pickingUp(), left)
	}
}

func TestACancelInAPickupTakesTheCutOutOfMostPlans(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r, order := cancelInPickup(t)
	r.metered(12, streetOther)
	kept := r.keepingTheCut(order)
	r.each(func(h *home) {
		if p := r.state.Permit(r.slot(h), r.minute(0)); p.Has(permit.Leaving) {
			t.Errorf("%s counts as preheated, so its wait would raise no alarm", h.id)
		}
	})
	if left := r.outstanding(schema.OutstandingQuery{}); left.Reachable < kept {
		t.Errorf("%d plans have no room to lose the cut yet, and %+v is outstanding", kept, left)
	}
	if peak := r.meteredUntil(order.End + 240); kept >= len(r.homes)/2 || peak > bookedStreetLimit || len(r.refused) > 0 {
		t.Errorf("%d plans kept the cut, the load reached %d W, and the ledger refused %v", kept, peak, r.refused)
	}
}

func TestAFlickerAfterAnOutageLeavesColdHomesToTheirSchedules(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, ended := range []bool{false, true} {
		r := newPickingStreet(t, 120)
		if r.metered(12, streetOther); ended {
			r.protect()
		}
		for flickers := range 2 {
			r.metered(3, streetOther)
			r.cutPower(1, r.homes...)
			if r.metered(20, streetOther); r.pickingUp() < len(r.homes) {
				t.Errorf("order ended %v: %d homes follow their schedules after %d flickers", ended, r.pickingUp(), flickers+1)
			}
		}
	}
}

func TestAPromiseInAPickupNeedsNeitherTheOrderNorAtShortNoticeTheLinks(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, c := range [][2]int{{30, 115}, {30, 150}, {10, 240}, {10, 295}, {30, 330}} {
		after, ahead := c[0], protocol.Minute(c[1])
		var firm float64
		var drawn [2]float64
		for i := range drawn {
			r := newPickingStreet(t, 30)
			r.metered(after, streetOther)
			order := r.order(1)
			if order.Start, order.End, order.AskPerHome = r.minute(ahead), r.minute(ahead+60), 1000; i == 0 {
				firm = float64(r.decide(order))
			}
			if r.metered(3, streetOther); ahead > 120 {
				r.protect()
			} else {
				r.each(func(h *home) { h.deaf, h.mute = true, true })
			}
			r.meteredUntil(order.Start)
			r.each(func(h *home) { drawn[i] -= h.drawn })
			r.meteredUntil(order.End)
			r.each(func(h *home) { drawn[i] += h.drawn })
		}
		given := drawn[1] - drawn[0]
		if t.Logf("%d minutes ahead: %.0f W were promised, and %.0f given", ahead, firm, given); given < firm {
			t.Error("the promise is broken")
		}
	}
}

func TestAPickupStillRefusesACallForTheNextHours(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, c := range []struct {
		outage, after int
		ahead         protocol.Minute
	}{{30, 30, 115}, {120, 10, 240}} {
		r := newPickingStreet(t, c.outage)
		r.metered(c.after, streetOther)
		order := r.order(1)
		order.Start, order.End, order.AskPerHome = r.minute(c.ahead), r.minute(c.ahead+60), 1000
		firm := r.decide(order)
		knownbug.Expect(t, "pickup_refuses_tomorrows_call", firm < 5000, "%+v is promised %d W", c, firm)
	}
}

func TestAShedJustAfterAFlickerIsStillOfferedNothing(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newPickingStreet(t, 1)
	r.metered(1, streetOther)
	order := r.order(1)
	order.Start, order.End, order.AskPerHome, order.Shed = r.minute(2), r.minute(62), 1000, r.state.Transformers[0].ID
	firm := r.decide(order)
	knownbug.Expect(t, "flicker_refuses_emergency_cut", firm <= 0, "the shed is promised %d W", firm)
}

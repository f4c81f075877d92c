package owner_test

import (
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/protocol"
)

func TestFirmwareThatIsRolledBackTakesNoTurns(t *testing.T) {
	t.Parallel()
	r := newStandingStreet(t)
	takingTurns := func() int {
		q := owner.PickupQuery{Order: r.standingOrder(), Outage: planner.Outage{Lost: r.minute(0), Back: r.minute(60)}}
		return r.view(owner.Query{Pickup: &q}).Pickup.TakingTurns
	}
	if takingTurns() == 0 {
		t.Fatal("none takes turns before")
	}
	r.each(func(h *home) { h.misreport = func(report *protocol.Report) { report.Abilities = 0 } })
	if r.run(20); takingTurns() != 0 {
		t.Errorf("%d are counted on", takingTurns())
	}
}

func TestFirmwareThatIsRolledBackGetsNoEpisodes(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	r.each(r.upgrade)
	r.run(2)
	// callIn returns how many devices then hold that cut as a later episode.
	callIn := func(event protocol.EventID, minutes protocol.Minute) (n int) {
		order := r.order(event)
		order.Start, order.End = order.Start+minutes, order.End+minutes
		r.decide(order)
		r.run(20)
		r.each(func(h *home) {
			if plan := h.heater.Plan(); plan != nil && len(plan.Earlier) > 0 && plan.CutEnd > order.Start {
				n++
			}
		})
		return n
	}
	if r.call(1); callIn(2, 315) == 0 {
		t.Fatal("none gets episodes before")
	}
	r.each(func(h *home) { h.misreport = func(report *protocol.Report) { report.Abilities = 0 } })
	r.run(5)
	if n := callIn(3, 620); n > 0 {
		t.Errorf("%d get another", n)
	}
}

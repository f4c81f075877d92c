package owner_test

import (
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/protocol"
)

func TestFirmwareThatIsRolledBackTakesNoTurns(t *testing.T) {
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

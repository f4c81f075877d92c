package owner_test

import (
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
)

// Lost plans count at rated power throughout, so the ledger has no room for a home whose own plan it knows.
func TestAnExcludedHomeIsLetGoAmongLostPlans(t *testing.T) {
	r := newRig(t, 1, 20)
	r.each(func(h *home) { h.keepsPlanToItself = true })
	first := r.order(1)
	first.AskPerHome /= 2
	r.reserve(first)
	r.change(&shard.Verdict{Stage: shard.Admitted, Order: first})
	r.run(15)
	known, backup := r.held(), roundTrip(t, r.state)
	known.deaf = true
	r.call(2)
	r.run(15)
	r.restoreTo(backup)
	known.deaf = false
	if r.run(2); !r.alarmed("restore_pending", "t0") || known.heldOff(r.minute(10), r.minute(600)) == 0 {
		t.Fatal("want a home that is still to be held, among lost plans")
	}
	r.edit(known, func(row *grid.Home) { row.Medical = true })
	if r.run(5); known.heldOff(r.minute(0), r.minute(600)) > 0 || len(r.refused) > 0 {
		t.Errorf("the medical home holds %v, and the ledger refused %v", known.heater.Plan(), r.refused)
	}
}

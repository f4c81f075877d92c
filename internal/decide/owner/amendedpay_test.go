package owner_test

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/schema"
)

func TestASilentHomeIsPaidForTheCutThatAnAmendmentKeeps(t *testing.T) {
	for _, failover := range []bool{false, true} {
		r := newOneFeeder(t, 2)
		old := r.admit(1, 30, 60, 1200)
		r.run(8)
		silent := slices.DeleteFunc(slices.Clone(r.homes), func(h *home) bool { return !r.state.Event(1).Armed.Has(r.slot(h)) })[:5]
		for _, h := range silent {
			h.deaf, h.mute = true, true
		}
		r.run(6)
		order := r.admit(2, 16, 60, 100, replacing(1))
		r.endCut(old)
		if r.run(40); failover {
			r.failOver()
		}
		r.run(45)
		r.each(func(h *home) { h.deaf, h.mute = false, false })
		r.run(15)
		rows, held := r.view(owner.Query{Settlement: 2}).Settlement, 0
		r.each(func(h *home) {
			i := slices.IndexFunc(rows, func(row schema.Settlement) bool { return row.Home == h.id })
			if !slices.Contains(silent, h) {
				if i >= 0 && !r.state.Event(2).Armed.Has(r.slot(h)) {
					t.Errorf("failover %t: %s was let go in time, and has the row %+v", failover, h.id, rows[i])
				}
			} else if h.heldOff(order.Start, order.End) >= 45 {
				if held++; i < 0 || rows[i].ReductionKWh < 0.5 {
					t.Errorf("failover %t: %s made the cut, and is not paid", failover, h.id)
				}
			}
		})
		if held == 0 {
			t.Errorf("failover %t: no silent home made the cut", failover)
		}
	}
}

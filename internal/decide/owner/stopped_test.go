package owner_test

import (
	"fmt"
	"slices"
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/state/shard"
)

func TestAHeaterThatHadStoppedBeforeTheCutIsNotPaid(t *testing.T) {
	for _, minutesBefore := range []int{5, 60, 180} {
		t.Run(fmt.Sprint(minutesBefore), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 1, 20)
			r.run(6 * 60)
			for i, h := range r.homes[:6] {
				h.offAtUnit, h.burnsGas = i%2 == 0, i%2 == 1
			}
			r.run(minutesBefore)
			order := r.order(1)
			order.AskPerHome = 1400
			r.reserve(order)
			r.change(&shard.Verdict{Stage: shard.Admitted, Order: order})
			r.run(11 * 60)
			var paid int
			for _, row := range r.view(owner.Query{Settlement: 1}).Settlement {
				h := r.homes[slices.IndexFunc(r.homes, func(h *home) bool { return h.id == row.Home })]
				if stopped := h.offAtUnit || h.burnsGas; stopped && row.ReductionKWh != 0 {
					t.Errorf("%s is paid for %.2f kWh, and burns gas is %v", h.id, row.ReductionKWh, h.burnsGas)
				} else if row.ReductionKWh > 0 {
					paid++
				}
			}
			if paid < 14 {
				t.Errorf("%d of the 14 sound homes are paid", paid)
			}
		})
	}
}

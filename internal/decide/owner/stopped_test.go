package owner_test

import (
	"fmt"
	"slices"
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

func TestAHeaterThatHadStoppedBeforeTheCutIsNotPaid(t *testing.T) {
	short.Skip(t)
	t.Parallel()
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

func TestHeatersThatAreSwitchedOffInACutLeaveTheirTurnsToNeighbours(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for name, c := range map[string]struct {
		before, within int
		highest        protocol.Watts
	}{
		"seen running": {6 * 60, 90, pump + pump/10},
		"never seen":   {0, 150, 2 * pump},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newSilentRig(t, 1, 20)
			row := r.state.Transformers[0].Transformer
			row.Limit = 75_000
			r.change(&shard.Enrol{Fleet: grid.Fleet{Transformers: []grid.Transformer{row}}})
			off, others := r.homes[:4], r.homes[4:]
			switchOff := func(is bool) {
				for _, h := range off {
					h.offAtUnit = is
				}
			}
			switchOff(c.before == 0)
			r.run(c.before + 2)
			r.admit(1, 10, 120, 1200, func(o *shard.Order) { o.CeilingPct = 150 })
			r.run(35)
			switchOff(true)
			var highest protocol.Watts
			coldest, lastTurn := 21.0, 0
			for minute := -95; minute < 4*60; minute++ {
				r.run(1)
				for _, h := range off {
					if plan := h.heater.Plan(); plan != nil && plan.Caps.At(r.minute(0)) > 0 {
						highest, lastTurn = max(highest, plan.Caps.At(r.minute(0))), minute
					}
				}
				for _, h := range others {
					coldest = min(coldest, h.indoor)
				}
			}
			if highest == 0 || highest > c.highest || lastTurn > c.within || coldest < 19.05 {
				t.Errorf("they had turns of up to %d W until %d minutes after the cut, and a neighbour fell to %.2f °C", highest, lastTurn, coldest)
			}
			switchOff(false)
			r.run(10)
			for _, h := range off {
				if h.power == 0 {
					t.Errorf("%s gets no heat at %.2f °C once it is switched on again", h.id, h.indoor)
				}
			}
		})
	}
}

func TestAStoppedHeaterIsLetGoAndNotPaidWhereTurnsAreScarce(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, limit := range []protocol.Watts{65_000, 68_000, 72_000} {
		for _, ranBefore := range []int{0, 30, 6 * 60} {
			t.Run(fmt.Sprint(limit, " W, after ", ranBefore), func(t *testing.T) {
				t.Parallel()
				r := newRig(t, 1, 20)
				r.setLimit(limit)
				r.run(ranBefore)
				stopped := r.homes[:6]
				for _, h := range stopped {
					h.offAtUnit = true
				}
				r.run(8)
				r.admit(1, 12, 120, 1500)
				r.run(6 * 60)
				for _, h := range stopped {
					if plan := h.heater.Plan(); plan != nil && plan.End() > r.minute(0) {
						t.Errorf("%s is still held four hours after the cut", h.id)
					}
				}
				r.run(5 * 60)
				rows := r.view(owner.Query{Settlement: 1}).Settlement
				if len(rows) < 10 {
					t.Fatalf("%d homes took part", len(rows))
				}
				for _, row := range rows {
					if row.ReductionKWh != 0 && slices.ContainsFunc(stopped, func(h *home) bool { return h.id == row.Home }) {
						t.Errorf("%s is paid for %.2f kWh", row.Home, row.ReductionKWh)
					}
				}
			})
		}
	}
}

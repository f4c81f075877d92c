package owner_test

import (
	"testing"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/schema"
)

// The batteries have turns between two cuts, and the room for an earlier restart slot is held by heaters that are out of reach.
func TestAnExcludedBatteryStopsSupplyingThoughItsSlotCannotMove(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		after   int
		exclude func(*rig, *home, shard.Order)
	}{
		"opted out between the cuts": {100, func(r *rig, h *home, order shard.Order) {
			r.edit(h, func(row *grid.Home) { row.OptOuts = grid.Spans{{From: order.Start, Until: order.End}} })
		}},
		"unenrolled in the first cut": {45, func(r *rig, h *home, _ shard.Order) { r.change(&shard.Unenrol{Home: h.id}) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 1, 20)
			r.addBatteriesOf(r.homes[:6], device.BatterySpec{Rated: 5000})
			r.setLimit(70_000)
			r.run(120)
			r.admit(1, 10, 45, 1500)
			second := r.admit(2, 190, 60, 2000)
			r.run(c.after)
			cutOff(r.homes, true)
			r.run(5)
			for _, b := range r.batteries {
				if b.Plan().Discharge.At(second.Start) <= 0 {
					t.Fatalf("the battery of %s is not in the second cut", b.home.id)
				}
				c.exclude(r, b.home, second)
			}
			r.run(1)
			for _, b := range r.batteries {
				if plan := b.Plan(); plan != nil && plan.Discharge.End() > r.minute(shard.Notice) {
					t.Errorf("the battery of %s is still to supply %v", b.home.id, plan.Discharge)
				}
			}
			if len(r.refused) > 0 {
				t.Errorf("the ledger refused %v", r.refused)
			}
			if r.outstanding(schema.OutstandingQuery{}).Reachable == 0 {
				t.Error("no battery waits for room to charge")
			}
		})
	}
}

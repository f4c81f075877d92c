package owner_test

import (
	"fmt"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// promiseTanks admits a cut, an hour ahead, that needs every home's tank.
func promiseTanks(t *testing.T, ask protocol.Watts) (*rig, shard.Order) {
	r := newSilentRig(t, 1, 12, func(f *grid.Fleet) { f.Transformers[0].Limit, f.Transformers[0].Nameplate = 150_000, 150_000 })
	r.each(r.upgrade)
	r.addAppliances(grid.WaterHeater, r.homes)
	r.run(135)
	order := r.admit(1, 60, 60, ask)
	r.run(2)
	if free := r.freeTanks(order.Start + 5); free > 0 {
		t.Fatalf("the first plans leave %d tanks free", free)
	}
	return r, order
}

// freeTanks counts those whose plans leave them free in a minute.
func (r *rig) freeTanks(m protocol.Minute) (n int) {
	for _, a := range r.appliances {
		if plan := a.Plan(); plan == nil || plan.Caps.At(m) == protocol.Free {
			n++
		}
	}
	return n
}

func TestAStandInKeepsTheTanksThatAPromiseRestsOn(t *testing.T) {
	t.Parallel()
	for _, ahead := range []protocol.Minute{50, 25, 14, 7, -5} {
		t.Run(fmt.Sprint(ahead), func(t *testing.T) {
			t.Parallel()
			r, order := promiseTanks(t, 800) // which heaters alone would seem to give
			r.run(int(order.Start - ahead - r.minute(0)))
			r.standIn()
			for r.run(int(ahead)); r.minute(0) < order.End; r.run(1) {
				if free := r.freeTanks(r.minute(0)); free > 0 {
					t.Fatalf("%d tanks are free %d minutes into the cut", free, r.minute(0)-order.Start)
				}
			}
		})
	}
}

func TestAStandInStillChangesTheTanksPlansForAnOperator(t *testing.T) {
	t.Parallel()
	begin := func(t *testing.T) (*rig, shard.Order) {
		t.Parallel()
		r, order := promiseTanks(t, 3000)
		r.run(int(order.Start - 25 - r.minute(0)))
		r.standIn()
		r.run(1)
		return r, order
	}
	t.Run("a cancel", func(t *testing.T) {
		r, order := begin(t)
		r.endCut(order)
		r.run(15)
		if free := r.freeTanks(order.Start + 30); free != len(r.appliances) {
			t.Errorf("only %d tanks are free", free)
		}
	})
	t.Run("an exclusion", func(t *testing.T) {
		r, order := begin(t)
		r.flagMedical(r.homes[0])
		r.run(5)
		if free, plan := r.freeTanks(order.Start+30), r.appliances[0].Plan(); free != 1 || plan != nil && plan.Caps.At(order.Start+30) != protocol.Free {
			t.Errorf("%d tanks are free, and the excluded one has %+v", free, plan)
		}
	})
	t.Run("a derating", func(t *testing.T) {
		const limit = 45_000
		r, order := begin(t)
		turns := func() (peak protocol.Watts) {
			for m := r.minute(5); m < order.End+120; m++ {
				var sum protocol.Watts
				for _, a := range r.appliances {
					if plan := a.Plan(); plan != nil {
						sum += max(0, plan.Caps.At(m))
					}
				}
				peak = max(peak, sum)
			}
			return peak
		}
		before := turns()
		r.setLimit(limit)
		r.run(10)
		if after := turns(); before <= limit || after > limit {
			t.Errorf("the tanks' turns came to %d W, and then to %d W", before, after)
		}
	})
}

func TestTanksStayInACutThatAStandInMustPlanAgain(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*rig, shard.Order){
		"a derating": func(r *rig, _ shard.Order) { r.setLimit(70_000) },
		"protection": func(r *rig, _ shard.Order) { r.protect(r.standingOrder()) },
		"a shortening": func(r *rig, order shard.Order) {
			order.Revision, order.End = order.Revision+1, order.End-15
			r.change(&shard.Verdict{Stage: shard.Admitted, Order: order})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, order := promiseTanks(t, 800)
			r.run(int(order.Start - 50 - r.minute(0)))
			r.standIn()
			r.run(1)
			change(r, order)
			for r.run(49); r.minute(0) < order.End-15; r.run(1) {
				if free := r.freeTanks(r.minute(0)); free > 0 {
					t.Fatalf("%d tanks are free %d minutes into the cut", free, r.minute(0)-order.Start)
				}
			}
		})
	}
}

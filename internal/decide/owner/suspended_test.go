package owner_test

import (
	"fmt"
	"testing"

	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// suspendWhole takes back the whole of some events' cuts, as a restore does.
func (r *rig) suspendWhole(orders ...shard.Order) {
	overrule := &shard.Overrule{Generation: 1}
	for _, order := range orders {
		order.End, order.Revision = order.Start, order.Revision+1
		overrule.Verdicts = append(overrule.Verdicts, shard.Verdict{Order: order, Stage: shard.Admitted})
	}
	r.change(overrule)
}

// These streets have no room to free every home at once, but have room for turns.
func TestASuspensionReachesWarmHomesThatAreWellIntoTheCut(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, limit := range []protocol.Watts{66_000, 72_000, 80_000} {
		for _, into := range []int{20, 50} {
			t.Run(fmt.Sprint(limit, " ", into), func(t *testing.T) {
				t.Parallel()
				r := newRig(t, 1, 20)
				r.setLimit(limit)
				r.run(120)
				order := r.admit(1, 10, 120, 1000)
				r.run(10 + into - 2)
				r.each(func(h *home) { h.indoor = 21.3 })
				r.run(2)
				r.freeze()
				r.suspendWhole(order)
				r.change(new(shard.DateDoubt))
				r.run(2)
				if left := r.outstanding(schema.OutstandingQuery{}); left != (schema.Outstanding{}) {
					t.Errorf("%+v is outstanding", left)
				}
			})
		}
	}
}

// The homes return in the first cut, when no whole withdrawal fits, and the plan that has the second cut is not being sent.
func TestAPlanThatIsHeldBackIsRuledOutThoughNoWithdrawalFits(t *testing.T) {
	t.Parallel()
	for _, limit := range []protocol.Watts{66_000, 70_000, 80_000} {
		t.Run(fmt.Sprint(limit), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 1, 20)
			r.setLimit(limit)
			r.run(120)
			first := r.admit(1, 260, 60, 500)
			r.run(1)
			r.each(func(h *home) { h.deaf = true })
			second := r.admit(2, 320, 60, 500)
			r.run(1)
			cutOff(r.homes, true)
			r.suspendWhole(first, second)
			r.failOver()
			r.run(280)
			cutOff(r.homes, false)
			r.run(10)
			for _, h := range r.homes {
				for _, plan := range r.state.Account(r.slot(h)).Plans {
					if plan.CutEnd > first.End {
						t.Fatalf("%s is still charged for plan %d, which has the second cut", h.id, plan.Version)
					}
				}
			}
		})
	}
}

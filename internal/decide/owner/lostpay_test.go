package owner_test

import (
	"maps"
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/state/shard"
)

// backUp returns what restores the shard to its present state and record.
func (r *rig) backUp() (restore func()) {
	backup, rows := roundTrip(r, r.follower), maps.Clone(r.record)
	return func() {
		backup.Apply(&shard.Command{At: r.now, Level: backup.Level, Change: &shard.Overrule{Generation: 1, Verdicts: []shard.Verdict{{Stage: shard.Admitted, Order: backup.Event(1).Order}}}}, 0, 0)
		r.state, r.follower, r.record = backup, backup, rows
		clear(r.loans)
		r.failOver()
		r.run(10)
	}
}

func (r *rig) settledKWh() (sum float64) {
	for _, row := range r.view(owner.Query{Settlement: 1}).Settlement {
		sum += row.ReductionKWh
	}
	return sum
}

func TestACutThatWasCancelledAfterTheBackupIsNotPaid(t *testing.T) {
	r := newRig(t, 1, 20)
	r.run(60)
	order := r.admit(1, 20, 120, 1000)
	r.run(3)
	restore := r.backUp()
	order.End, order.Revision = order.Start, order.Revision+1
	r.change(&shard.Verdict{Stage: shard.Admitted, Order: order})
	r.run(150)
	if restore(); len(r.view(owner.Query{Settlement: 1}).Settlement) == 0 || r.settledKWh() > 4 {
		t.Errorf("no home was held, and %.1f kWh is paid for", r.settledKWh())
	}
}

func TestACutWhosePlansCameAfterTheBackupIsPaid(t *testing.T) {
	for _, after := range []int{30, 600} {
		r := newRig(t, 1, 20)
		r.run(60)
		order := r.admit(1, 12*60, 120, 1000)
		r.run(3)
		restore := r.backUp()
		r.run(14*60 + after)
		gave, promised := r.settledKWh(), 2*float64(r.state.Event(1).Promised(0).At(order.Start))/1000
		if restore(); promised < 30 || r.settledKWh() < 0.9*promised || r.settledKWh() > gave {
			t.Errorf("the homes gave %.1f kWh of %.1f promised, and a restore %d minutes later pays for %.1f", gave, promised, after, r.settledKWh())
		}
	}
}

func TestACutIsPaidIfTheRestoredClusterIsSlowToAskForPlans(t *testing.T) {
	for _, doubt := range []int{10, 90} {
		r := newRig(t, 1, 20)
		r.run(60)
		r.admit(1, 12*60, 120, 1000)
		r.run(3)
		restore := r.backUp()
		r.run(14*60 + 30)
		gave := r.settledKWh()
		r.each(func(h *home) { h.mute = true })
		restore()
		r.each(func(h *home) { h.mute = false })
		r.owner.TrustClock(false)
		r.run(doubt)
		r.owner.TrustClock(true)
		if r.run(10); r.settledKWh() < gave/2 {
			t.Errorf("the homes gave %.1f kWh, and after %d minutes with no sure time %.1f is paid for", gave, doubt, r.settledKWh())
		}
	}
}

package shard_test

import (
	"testing"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/state/shard"
)

func TestAPlanThatIsSentBackJoinsAnEventOnOtherTransformersOnlyAtFormat6(t *testing.T) {
	for level, joins := range map[wire.Level]bool{wire.Format6: true, wire.Format7: false} {
		r := newReplicaAt(t, level)
		r.must(&shard.Verdict{Stage: shard.Admitted, Order: shard.Order{Event: 1, Revision: 1, Start: now + 10, End: turn, Shed: "u"}})
		plan, slot := r.booking("a", turn).Parts[0].Booking.Grants[0].Plan, r.account("a").Slot
		r.must(&shard.Restore{Generation: 1})
		r.must(&shard.Reports{Statements: []shard.Statement{{Slot: slot, Held: plan.Version, Plan: plan}}})
		if got := r.Event(1).Planned.Has(slot); got != joins {
			t.Errorf("at level %d, it is on the roll: %v", level, got)
		}
	}
}

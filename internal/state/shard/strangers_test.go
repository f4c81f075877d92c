package shard_test

import (
	"testing"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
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

// A plan that is full may serve events which it has no room to name. Format 6 counts only those whose scope has its device.
func TestAtFormat6AFullReservedPlanDoesNotRestOnAnEventOnOtherTransformers(t *testing.T) {
	r := newReplicaAt(t, wire.Format6)
	var orders []shard.Order
	for id := range protocol.EventID(protocol.MaxEvents + 1) {
		orders = append(orders, shard.Order{Event: id + 1, Revision: 1, Start: now + 10, End: now + 40})
	}
	elsewhere, late, called := &orders[0], &orders[1], orders[protocol.MaxEvents]
	elsewhere.Shed, elsewhere.End, late.End = "u", now+90, now+90
	for _, order := range orders[:protocol.MaxEvents] {
		r.must(&shard.Verdict{Stage: shard.Admitted, Order: order})
	}
	r.must(r.holding(orders[:1], orders[:1]))
	r.acknowledge("a")

	book := r.holding(orders[1:2], orders[1:2])
	book.Promise = &shard.Promise{Order: called, Firm: 1000, Reserve: true}
	plan := book.Parts[0].Booking.Grants[0].Plan
	for _, order := range orders[2:] {
		plan.Events = append(plan.Events, order.Event)
	}
	r.must(book)
	r.cancel(*late)
	r.must(&shard.Verdict{Stage: shard.Admitted, Order: called})
	if r.account("a").Plan(plan.Version) != nil {
		t.Error("the plan was issued, though it holds the home past its own cuts")
	}
}

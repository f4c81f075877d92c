package owner_test

import (
	"testing"

	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// holdPastItsSlot has four homes, of which only the first is in touch and is cut. Its plan has no turn, and keeps the slot of the one before.
func holdPastItsSlot(t *testing.T, limit protocol.Watts) (*rig, *home, shard.Order) {
	r := newRig(t, 1, 4)
	r.setLimit(limit)
	r.run(120)
	for _, neighbour := range r.homes[1:] {
		neighbour.deaf, neighbour.mute = true, true
	}
	r.run(15)
	h, order, slot := r.homes[0], r.admit(1, 10, 120, 200), r.minute(3)
	for _, plan := range []*protocol.Plan{
		{CutEnd: slot, Caps: protocol.Schedule{}.Then(slot, pump).Then(order.Start+15, protocol.Free)},
		{CutEnd: order.End, Caps: protocol.Schedule{}.Then(slot, 0).Then(order.End, protocol.Free)},
	} {
		account := r.state.Account(r.slot(h))
		plan.Version, plan.Events, plan.Restart, plan.FloorBelow = account.Issued+1, []protocol.EventID{1}, slot, 250
		plan.AdoptBy = min(slot, account.AdoptBy(plan, r.minute(0)))
		part := shard.Part{Basis: r.state.Transformers[0].Basis, Booking: ledger.Booking{Grants: []ledger.Grant{{Plan: plan}}}}
		book := &shard.Book{Basis: r.state.Sections[0].Basis, Events: plan.Events, Parts: []shard.Part{part}}
		r.log = append(r.log, &shard.Command{Epoch: r.term, At: r.now, Change: book})
		if r.settle(); h.heater.Plan().Version != plan.Version {
			t.Fatalf("the ledger refused %v", r.refused)
		}
	}
	r.freeze()
	return r, h, order
}

func TestCancelEndsTheCutOfAHomeWithNoTurnWhoseSlotHasPassed(t *testing.T) {
	t.Parallel()
	for name, limit := range map[string]protocol.Watts{"room for one turn": 20_000, "room for two": 23_000} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, h, order := holdPastItsSlot(t, limit)
			r.run(35)
			r.endCut(order)
			r.run(5)
			if plan := h.heater.Plan(); plan.CutEnd > r.minute(0) || h.heldOff(r.minute(0), r.minute(10)) > 0 {
				t.Errorf("in minute %d it holds %v", r.minute(0), plan)
			}
			if len(r.refused) > 0 {
				t.Errorf("the ledger refused %v", r.refused)
			}
		})
	}
}

package owner_test

import (
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func TestARestoreOvertakesOneThatWasMadeOnAClockThatWasAhead(t *testing.T) {
	r := newRig(t, 1, 20)
	backup := roundTrip(t, r.state)
	r.change(&shard.Restore{Generation: 1000})
	r.run(1)
	r.call(1)
	r.run(20)
	r.restoreTo(backup)
	r.run(2)
	if r.state.Generation != 1001 || r.alarmed("restore_pending", "t0") {
		t.Errorf("the generation is %d", r.state.Generation)
	}
}

func TestNoCallIsBookedBesidePlansOnAnUnprovenTimeUntilADeviceSpeaks(t *testing.T) {
	r := newRig(t, 1, 20)
	r.call(1)
	r.run(20)
	r.failOver()
	r.owner.SetUnproven(8 * protocol.OneMinute)
	r.owner.SetWary(true)
	order := r.order(2)
	order.Start, order.End = r.minute(240), r.minute(300)
	id := r.send(owner.Request{Reserve: &order})
	if r.settle(); r.replies[id].Err == nil || r.replies[id].Err.Code != schema.Unavailable || r.state.Event(2) != nil {
		t.Errorf("got %+v", r.replies[id].Offer)
	}
	r.run(1)
	r.reserve(order)
}

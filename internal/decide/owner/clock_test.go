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
	r.owner.SetWary(false)
	r.reserve(order)
}

// restartAhead puts the shard under an owner whose clock is ahead, with no device to speak for it. It returns what corrects the clock.
func (r *rig) restartAhead(by protocol.Millis) (correct func()) {
	r.now = r.now.Add(by)
	r.failOver()
	r.owner.SetUnproven(by + 10*protocol.OneMinute)
	r.owner.SetWary(true)
	return func() {
		r.now = r.now.Add(-by)
		r.failOver()
	}
}

func TestOneReportLetsNoWithdrawalBeBookedOnAnUnwitnessedTime(t *testing.T) {
	r := newRig(t, 1, 20)
	order := r.call(1)
	r.run(20)
	before := r.plansSent()
	r.restartAhead(30 * protocol.OneMinute)
	r.owner.Report(r.now, 0, &protocol.Report{At: r.now.Add(-30 * protocol.OneMinute), Held: r.state.Account(0).Held})
	if r.endCut(order); r.plansSent() != before {
		t.Errorf("%d plans were sent", r.plansSent()-before)
	}
}

func TestAReleaseOnAnUnwitnessedTimeFindsThePlan(t *testing.T) {
	r := newRig(t, 1, 20)
	r.call(1)
	r.run(20)
	h := r.held()
	correct := r.restartAhead(12 * protocol.Hour)
	r.change(&shard.FreeHome{Home: h.id, Force: true})
	correct()
	r.run(1)
	r.requireUncapped(h)
}

func TestAnExclusionOnAnUnwitnessedTimeIsOutstanding(t *testing.T) {
	r := newRig(t, 1, 20)
	r.call(1)
	r.run(20)
	h := r.held()
	r.restartAhead(12 * protocol.Hour)
	h.deaf = true
	r.flagMedical(h)
	if got := r.outstanding(schema.OutstandingQuery{Home: h.id}); got.Silent+got.Reachable != 1 {
		t.Errorf("got %+v", got)
	}
}

func TestAMedicalHomeIsFreedThoughTheTimeIsUnsure(t *testing.T) {
	r := newRig(t, 1, 20)
	r.call(1)
	r.run(20)
	h := r.held()
	r.owner.TrustClock(false)
	r.flagMedical(h)
	r.run(2)
	r.requireUncapped(h)
}

func TestAFirstCallOnAnUnwitnessedTimeIsBookedInEverySection(t *testing.T) {
	r := newRig(t, 2, 20)
	r.restartAhead(0)
	r.run(1)
	order := r.order(1)
	r.stalled = true
	id := r.send(owner.Request{Reserve: &order})
	for len(r.log) > 0 {
		r.commit()
		r.owner.SetWary(true)
		r.settle()
	}
	if reply := r.replies[id]; reply.Err != nil || len(r.state.Event(1).Commitments) != 2 {
		t.Errorf("got %v", reply.Err)
	}
}

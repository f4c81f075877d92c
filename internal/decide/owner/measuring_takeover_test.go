package owner_test

import (
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/knownbug"
)

func TestACallIsAdmittedJustAfterAFailoverInAShardsFirstMinute(t *testing.T) {
	t.Parallel()
	r := newSilentRig(t, 1, 20)
	order := r.order(1)
	if offer := r.ask(owner.Request{Preview: &order}).Offer; offer.Firm != 0 {
		t.Fatalf("%d W were offered before any device had reported", offer.Firm)
	}
	r.each(func(h *home) {
		h.live(r.timer())
		r.report(h)
	})
	r.settle()
	r.failOver()
	r.reserve(order)
	r.change(&shard.Verdict{Stage: shard.Admitted, Order: order})
	if r.run(1); r.armed() == 0 {
		t.Error("no home is armed")
	}
}

func TestNewOwnerDoesNotCountOnDevicesThatWereLongSilent(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	gone := r.homes[:5]
	for _, h := range gone {
		h.deaf, h.mute = true, true
	}
	r.run(45)
	r.failOver()
	r.call(1)
	for _, h := range gone {
		if len(r.sent[h.device]) > 0 {
			t.Errorf("%s was sent a plan", h.id)
		}
	}
	if r.armed() == 0 {
		t.Error("no home is armed")
	}
}

func TestANewOwnerStillOffersLittleOfDevicesThatFirstReportedSinceTheLastSave(t *testing.T) {
	t.Parallel()
	r := newSilentRig(t, 1, 20)
	r.each(func(h *home) {
		h.live(r.timer())
		r.report(h)
		r.settle()
	})
	order := r.order(1)
	offered := func() commitment.Watts { return r.ask(owner.Request{Preview: &order}).Offer.Firm }
	before := offered()
	r.failOver()
	after := offered()
	knownbug.Expect(t, "first_reports_are_lost_with_their_owner", after < before/2, "%d W were offered before the failover, and %d W after it", before, after)
	r.run(1)
	if later := offered(); later < before*9/10 {
		t.Errorf("%d W were offered once the devices had reported again, and %d W at first", later, before)
	}
}

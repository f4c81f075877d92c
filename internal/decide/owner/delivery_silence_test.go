package owner_test

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func cutOff(homes []*home, off bool) {
	for _, h := range homes {
		h.deaf, h.mute = off, off
	}
}

// available returns what a preview offers on one feeder.
func (r *rig) available(feeder string) commitment.Watts {
	order := r.order(0)
	order.Feeders = []string{feeder}
	return r.ask(owner.Request{Preview: &order}).Offer.Firm
}

func TestASurgeOfReturnsHidesNoSilence(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 150)
	cutOff(r.homes, true)
	r.run(5)
	cutOff(r.homes[:150], false)
	r.each(r.report)
	if elm, oak := r.available("elm"), r.available("oak"); elm == 0 || oak != 0 {
		t.Errorf("%d W are offered on the feeder that has returned, and %d W on the silent one", elm, oak)
	}
}

func TestEveryTransformerInASurgeOfReturnsIsArmed(t *testing.T) {
	t.Parallel()
	r := newRig(t, 12, 20)
	cutOff(r.homes[40:], true)
	r.run(2)
	order := r.order(1)
	order.Start, order.End, order.AskPerHome = r.minute(25), r.minute(85), 1300
	r.decide(order)
	r.run(3)
	cutOff(r.homes, false)
	if r.run(1); r.armed() < 220 {
		t.Errorf("a minute after they returned, %d of 240 homes are armed", r.armed())
	}
}

func TestDevicesThatReportSlowlyAreNotSilent(t *testing.T) {
	t.Parallel()
	r := newSilentRig(t, 1, 40)
	for range 6 {
		r.each(r.report)
		cutOff(r.homes, true)
		r.run(2)
		cutOff(r.homes, false)
	}
	if r.available("elm") == 0 {
		t.Error("nothing is offered on devices that report every two minutes")
	}
}

func TestNothingIsExpectedOfPlansThatGoUnanswered(t *testing.T) {
	t.Parallel()
	for _, mute := range []bool{false, true} {
		r := newRig(t, 1, 20)
		r.each(func(h *home) { h.deaf, h.mute = true, mute })
		order := r.order(1)
		order.Start, order.End, order.AskPerHome = r.minute(90), r.minute(150), 500
		promised := r.decide(order)
		r.run(15)
		balance := r.view(owner.Query{Balance: 1}).Balance
		if expected := balance.Expected.At(order.Start + 30); promised == 0 || expected > promised/2 || len(balance.Causes) != 1 || balance.Causes[0] != schema.CauseUnavailable {
			t.Errorf("mute %v: %d of %d W are expected, because of %v", mute, expected, promised, balance.Causes)
		}
		if booked := r.view(owner.Query{EventStatus: 1}).EventStatus.BookedKW; booked != 0 {
			t.Errorf("mute %v: %.1f kW are booked", mute, booked)
		}
		if order.Event = 2; r.decide(order) != 0 {
			t.Errorf("mute %v: a second call is promised something", mute)
		}
	}
}

func TestModelsSurviveARenameAndAFailover(t *testing.T) {
	t.Parallel()
	for wait := range 17 {
		r := newRig(t, 1, 20)
		r.run(20)
		r.rename("birch")
		r.run(wait)
		r.failOver()
		if last := r.view(owner.Query{Home: "h0"}).Home.Devices[0].LastReport; last.Before(r.now.Add(-16 * protocol.OneMinute).Time()) {
			t.Fatalf("%d minutes after the rename, a new owner last heard of a device at %v", wait, last)
		}
	}
}

// rename gives every transformer another feeder.
func (r *rig) rename(feeder string) {
	var enrol shard.Enrol
	for _, t := range r.state.Transformers {
		row := t.Transformer
		row.Feeder = feeder
		enrol.Fleet.Transformers = append(enrol.Fleet.Transformers, row)
	}
	r.change(&enrol)
}

func TestADeviceThatTakesNoPlanIsNotPromisedAgainUntilItAnswersOne(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newRig(t, 1, 20)
	r.run(120)
	offered := func() commitment.Watts {
		order := r.order(0)
		order.AskPerHome = 10_000
		return r.ask(owner.Request{Preview: &order}).Offer.Firm
	}
	whole, deaf := offered(), r.homes[:10]
	for _, h := range deaf {
		h.deaf = true
	}
	r.admit(1, 10, 60, 10_000)
	for range 2 {
		r.run(24 * 60)
		r.failOver()
		if r.run(10); offered() > whole*2/3 || !slices.ContainsFunc(r.view(owner.Query{Alarms: true}).Alarms, func(a schema.Alarm) bool { return a.Code == "device_takes_no_plan" }) {
			t.Fatalf("%d W of %d are offered, with half of the devices deaf, or no alarm names them", offered(), whole)
		}
	}
	for _, h := range deaf {
		h.deaf = false
	}
	if r.run(5); offered() < whole*4/5 {
		t.Errorf("%d W of %d are offered once they answer", offered(), whole)
	}
}

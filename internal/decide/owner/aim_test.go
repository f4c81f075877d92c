package owner_test

import (
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// meanHeldOff returns how many of some homes their plans hold off in the mean minute of a cut.
func meanHeldOff(homes []*home, order shard.Order) (mean float64) {
	for _, h := range homes {
		mean += float64(h.heldOff(order.Start, order.End)) / float64(order.End-order.Start)
	}
	return mean
}

func TestAFeederThatReturnsIsNotAskedTheRaisedAsk(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 100)
	r.run(180)
	oak := r.homes[100:]
	cutOff(oak, true)
	r.run(3)
	order := r.order(1)
	order.AskPerHome, order.OwnAsk = 800, 400
	offer := r.reserve(order)
	if offer.Firm != 80_000 || offer.Lacking != 40_000 {
		t.Fatalf("%+v", offer)
	}
	order.SparedPct = 75
	r.change(&shard.Verdict{Stage: shard.Admitted, Order: order})
	cutOff(oak, false)
	// Each home that is held off gives 1.36 kW, and 10 kW are left to this feeder.
	if r.run(15); meanHeldOff(oak, order) == 0 || meanHeldOff(oak, order) > 30 {
		t.Errorf("%.0f of its 100 homes are held off", meanHeldOff(oak, order))
	}
}

func TestAFeederThatReturnsIsArmedForEveryEventThatItMissed(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 20)
	oak := r.homes[20:]
	cutOff(oak, true)
	r.run(3)
	r.admit(1, 40, 10, 300)
	second := r.admit(2, 140, 30, 1000)
	cutOff(oak, false)
	if r.run(130); meanHeldOff(oak, second) < 10 {
		t.Errorf("%.0f of its 20 homes are held off in the second event", meanHeldOff(oak, second))
	}
}

func TestNewHomesDoNotStopASectionMakingUp(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	r.admit(1, 5, 60, 300)
	r.change(&shard.Enrol{Fleet: grid.Fleet{Homes: []grid.Home{{ID: "new", Transformer: "t0", FloorBelow: 250}}}})
	if r.run(12); r.view(owner.Query{Balance: 1}).Balance.RoomyHomes != 21 {
		t.Errorf("%+v", r.view(owner.Query{Balance: 1}).Balance)
	}
}

func TestANewOwnerPromisesNothingOnHomesThatTheLastFoundSilent(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 20)
	cutOff(r.homes[20:], true)
	r.run(2)
	if r.failOver(); r.available("elm") == 0 || r.available("oak") != 0 {
		t.Errorf("%d W are offered on the feeder in touch, and %d W on the silent one", r.available("elm"), r.available("oak"))
	}
	cutOff(r.homes, false)
	r.run(1)
	if r.failOver(); r.available("oak") == 0 {
		t.Error("nothing is offered on a feeder that has returned")
	}
}

func TestAPreviewNamesAnEventOfItsFeedersOldName(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	order := r.admit(1, 30, 60, 600, onElm)
	r.rename("birch")
	order.Event, order.Feeders = 0, []string{"birch"}
	if beside := r.ask(owner.Request{Preview: &order}).Offer.Beside; len(beside) != 1 || beside[0] != 1 {
		t.Errorf("it comes on top of %v", beside)
	}
}

func TestAHomeTakesItsPromiseToARenamedFeeder(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 20)
	order := r.admit(1, 30, 60, 3000, func(order *shard.Order) { order.Feeders = []string{"elm", "oak"} })
	row := r.state.Transformers[1].Transformer
	row.Feeder, row.Limit = "birch", 200_000
	r.change(&shard.Enrol{Fleet: grid.Fleet{Transformers: []grid.Transformer{row}}})
	promised := func() int64 { return int64(r.state.Event(1).Promised(r.state.Transformers[1].Section).At(order.Start)) }
	before := promised()
	for _, h := range r.homes[:10] {
		r.edit(h, func(home *grid.Home) { home.Transformer = "t1" })
	}
	if promised() < before*14/10 {
		t.Errorf("its 20 homes had promised %d W, and with ten more it has %d W", before, promised())
	}
}

func TestMinutesThatWereGivenUpAreAskedForAfresh(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	order := r.admit(1, 30, 60, 500)
	r.freeze() // so that the section answers neither change
	for _, by := range []protocol.Minute{-30, 30} {
		order.Revision, order.End = order.Revision+1, order.End+by
		r.change(&shard.Verdict{Stage: shard.Admitted, Order: order})
	}
	if promised := r.state.Event(1).Promised(0).At(order.End - 1); promised != 0 {
		t.Errorf("%d W came back unchecked", promised)
	}
}

package coordinator

import (
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// steerBy gives a new coordinator the same balance some times, half an hour into a cut of 10 MW by 10,000 homes.
// It returns the last as it was corrected.
func steerBy(times int, b owner.Balance) (*Coordinator, *owner.Balance) {
	const start protocol.Minute = 30_000_000
	k, order := New(control.New(1), nil), shard.Order{Event: 1, Start: start, End: start + 120, AskPerHome: 1000}
	k.watch.courses, k.watch.changes = map[protocol.EventID]course{}, map[protocol.EventID]makeUpChange{}
	task := &control.Task{Order: order, Round: control.Round{Homes: 10_000}, Promised: commitment.Flat(order.Cut(), 10e6)}
	var last *owner.Balance
	for step := range times {
		k.now = (start + 30).Start().Add(protocol.Millis(step) * watchEvery)
		last = k.steer(task, new(b), k.now)
	}
	return k, last
}

func TestAHoldoutNeverLightensACut(t *testing.T) {
	kept := &owner.Steer{Blend: 260, Latest: 260, Balances: 30}
	k, reported := steerBy(3, owner.Balance{Promised: 10e6, Measured: 8e6, Stuck: 2e6, CommonError: 1e5, Kept: kept})
	if lean := k.watch.courses[1].steer.Lean; lean < 0.2 {
		t.Errorf("the model has the cut a fifth short, and the lean is %.2f", lean)
	}
	if reported.Measured < 10e6 {
		t.Errorf("shortfalls go by %d W, which leaves out the holdout", reported.Measured)
	}
}

func TestAHoldoutDeepensACutAtOnce(t *testing.T) {
	if by := (owner.Steer{Blend: 260, Latest: -70}).Deepening(); by != -70 {
		t.Errorf("steering adds %g W a home", by)
	}
}

func TestANewCoordinatorGoesOnFromTheOwnersNewestSteer(t *testing.T) {
	newest := owner.Steer{Lean: 0.3, Blend: -200, Doubt: 10, Balances: 40}
	sum := owner.Balance{Promised: 10e6, Measured: 12.6e6, CommonError: 1e5}
	for _, kept := range []*owner.Steer{nil, &newest, {Balances: 12}} {
		sum.Add(&owner.Balance{Kept: kept})
	}
	k, _ := steerBy(1, sum)
	if got := k.watch.courses[1].steer; got.Lean < 0.28 || got.Lean > 0.3 || got.Blend > -190 || got.Balances != 41 {
		t.Errorf("it goes on with %+v", got)
	}
}

func TestABalanceThatIsNotWholeMovesNothing(t *testing.T) {
	kept := owner.Steer{Lean: -0.25, Blend: -50, Latest: -60, Doubt: 10, Balances: 40}
	k, _ := steerBy(20, owner.Balance{Promised: 10e6, Measured: 5e6, Stuck: 5e6, RoomyHomes: 5000, CommonError: 1e5, Unmeasured: true, Kept: &kept})
	if got := k.watch.courses[1].steer; got != kept || len(k.effects.Proposals) > 0 {
		t.Errorf("the steer became %+v, with %d proposals", got, len(k.effects.Proposals))
	}
}

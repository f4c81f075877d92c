package shard_test

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/protection"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// newReplicaAt returns one whose cluster has yet to be upgraded.
func newReplicaAt(t *testing.T, level wire.Level) *replica {
	r := newReplica(t)
	r.Level, r.RatedAlike, r.log, r.snapshots = level, false, nil, nil
	return r
}

// cutFor admits events of half an hour each, and has device a acknowledge a plan that holds it in all their cuts.
func (r *replica) cutFor(starts ...protocol.Minute) (orders []shard.Order) {
	for i, start := range starts {
		orders = append(orders, shard.Order{Event: protocol.EventID(i + 1), Revision: 1, Start: start, End: start + 30})
		r.must(&shard.Verdict{Stage: shard.Admitted, Order: orders[i]})
	}
	r.must(r.holding(orders, orders))
	r.acknowledge("a")
	return orders
}

// holding returns a booking whose plan names some events, and holds device a in the cuts of some.
func (r *replica) holding(named, cuts []shard.Order) *shard.Book {
	end := named[len(named)-1].End
	book := r.booking("a", end)
	plan := book.Parts[0].Booking.Grants[0].Plan
	plan.Events, plan.Caps, plan.CutEnd = nil, nil, end
	for _, order := range named {
		plan.Events = append(plan.Events, order.Event)
	}
	for _, cut := range cuts {
		plan.Caps = plan.Caps.Then(cut.Start, 0).Then(cut.End, pump).Then(cut.End+10, protocol.Free)
	}
	plan.AdoptBy = min(r.account("a").AdoptBy(plan, r.at), r.at+1)
	return book
}

func (r *replica) cancel(order shard.Order) {
	order.Revision, order.End = order.Revision+1, order.Start
	r.must(&shard.Verdict{Stage: shard.Admitted, Order: order})
}

func TestReplicasRefuseAPlanThatBringsACancelledCutBack(t *testing.T) {
	r := newReplica(t)
	orders := r.cutFor(now+10, now+200)
	r.cancel(orders[0])
	withdrawal := r.holding(orders[1:], orders[1:])
	withdrawal.Withdrawal = true
	r.must(withdrawal)
	r.acknowledge("a")
	if len(r.try(r.holding(orders[1:], orders)).Refused) != 1 {
		t.Error("a plan for the later event may hold the home in the cancelled cut")
	}
	r.must(r.holding(orders[1:], orders[1:]))
}

func TestALaterCancelLeavesAnEarlierOneUnmet(t *testing.T) {
	r := newReplica(t)
	orders := r.cutFor(now+10, now+80, now+150, now+220)
	r.cancel(orders[0])
	r.cancel(orders[2])
	if got := r.Unmet(r.account("a").Slot, r.at).Events; !slices.Equal(slices.Sorted(slices.Values(got)), []protocol.EventID{1, 3}) {
		t.Errorf("the cancels of %v are unmet", got)
	}
}

func TestAWithdrawalThatGoesOnCuttingMeetsNoCancel(t *testing.T) {
	r := newReplica(t)
	order := shard.Order{Event: 1, Revision: 1, Start: now + 10, End: now + 250}
	r.must(&shard.Verdict{Stage: shard.Admitted, Order: order})
	r.must(r.holding([]shard.Order{order}, []shard.Order{order}))
	r.acknowledge("a")
	r.at = now + 40
	order.Revision, order.End = 2, r.at
	r.must(&shard.Verdict{Stage: shard.Admitted, Order: order})
	for _, c := range []struct {
		waits protocol.Minute
		unmet bool
	}{{150, true}, {20, false}} {
		withdrawal := r.holding([]shard.Order{order}, []shard.Order{{Start: order.Start, End: r.at + c.waits}})
		withdrawal.Withdrawal, withdrawal.Parts[0].Booking.Grants[0].Plan.Restart = true, r.at+c.waits
		r.must(withdrawal)
		if r.acknowledge("a"); r.Unmet(r.account("a").Slot, r.at).Any() != c.unmet {
			t.Errorf("with a turn in %d minutes, unmet: %+v", c.waits, r.Unmet(r.account("a").Slot, r.at))
		}
	}
}

func TestACancelReachesBackToLongPreheatingOnlyFromFormat5(t *testing.T) {
	r := newReplicaAt(t, wire.Format5)
	order, warming := shard.Order{Event: 1, Revision: 1, Start: now + 200, End: now + 230}, []shard.Order{{Event: 1, Start: now + 20, End: now + 40}}
	r.must(&shard.Verdict{Stage: shard.Admitted, Order: order})
	r.must(r.holding(warming, append(warming, order)))
	r.acknowledge("a")
	r.cancel(order)
	for level, reaches := range map[wire.Level]bool{wire.Format4: false, wire.Format5: true} {
		state := new(shard.State)
		if err := wire.Decode(wire.Append(nil, r.State), state); err != nil {
			t.Fatal(err)
		}
		state.Level = level
		withdrawal := r.holding(warming, warming)
		withdrawal.Withdrawal = true
		result := state.Apply(&shard.Command{Level: level, Epoch: term, At: r.at.Start(), Change: withdrawal}, term, 100)
		if result.Err != nil || len(result.Refused) > 0 {
			t.Fatalf("at level %v: %v %v", level, result.Err, result.Refused)
		}
		slot := r.account("a").Slot
		if unmet := state.Devices[slot].Recalls()[0].Through == state.Account(slot).Issued; unmet != reaches {
			t.Errorf("at level %v, a hold three hours before the cancelled cut is still to be withdrawn: %v", level, unmet)
		}
	}
}

func TestAProtectedHomeMayBeHeldInACancelledCutOnlyFromFormat6(t *testing.T) {
	for _, level := range []wire.Level{wire.Format5, wire.Format6, wire.Format7} {
		r := newReplicaAt(t, level)
		orders := r.cutFor(now+10, now+200)
		r.cancel(orders[0])
		withdrawal := r.holding(orders[1:], orders[1:])
		withdrawal.Withdrawal = true
		r.must(withdrawal)
		r.acknowledge("a")
		r.must(&shard.Update{Version: 1, Settings: &shard.Settings{Protections: []protection.Order{{ID: 1, From: now, Until: protection.Standing}}}})
		if result := r.try(r.holding(orders[1:], orders)); result.Err != nil || (len(result.Refused) == 0) != level.Has(wire.Format6) {
			t.Errorf("at level %v: %v %v", level, result.Err, result.Refused)
		}
	}
}

// The plan's own CutEnd is the later event's throughout, and its home is cold, so only its booking says what it was made for.
func TestEachShorteningOfAnEarlierCutOutdatesThePlansBeforeIt(t *testing.T) {
	for _, level := range []wire.Level{wire.Format6, wire.Format7} {
		r := newReplicaAt(t, level)
		orders := []shard.Order{{Event: 1, Revision: 1, Start: now + 10, End: now + 120}, {Event: 2, Revision: 1, Start: now + 200, End: now + 230}}
		for _, order := range orders {
			r.must(&shard.Verdict{Stage: shard.Admitted, Order: order})
		}
		r.must(r.holding(orders, orders))
		r.acknowledge("a")
		for r.at = now + 30; orders[0].End > now+60; {
			orders[0].Revision, orders[0].End = orders[0].Revision+1, orders[0].End-30
			r.must(&shard.Verdict{Stage: shard.Admitted, Order: orders[0]})
			if unmet := r.Unmet(r.account("a").Slot, r.at); !slices.Equal(unmet.Events, []protocol.EventID{1}) {
				t.Errorf("at level %v, %+v is unmet after revision %d", level, unmet, orders[0].Revision)
			}
			waiting := orders[0] // a planner may keep a home waiting for its turn
			waiting.End += 20
			r.must(r.holding(orders, []shard.Order{waiting, orders[1]}))
			if r.acknowledge("a"); r.Unmet(r.account("a").Slot, r.at).Any() {
				t.Errorf("at level %v, the planner's answer to revision %d is still outside its permit", level, orders[0].Revision)
			}
		}
	}
}

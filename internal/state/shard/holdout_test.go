package shard_test

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/state/shard"
)

// leavingOut reserves an event whose holdout is home a.
func leavingOut(t *testing.T) (*replica, shard.Order) {
	r, order := newReplica(t), hourFrom(1, now+10)
	order.Seed = 7
	book := r.bookingFor("b", turn, 1)
	book.Promise = &shard.Promise{Order: order, Firm: 1000, Reserve: true, Draw: &shard.Draw{Seed: 7, Homes: []string{"a"}}}
	r.must(book)
	return r, order
}

func TestNoReplicaTakesAPlanThatCutsAHomeInTheHoldout(t *testing.T) {
	r, order := leavingOut(t)
	r.must(&shard.Verdict{Order: order, Stage: shard.Admitted})
	for name, book := range map[string]*shard.Book{"on the roll": r.bookingFor("a", turn+120, 1), "off it": r.bookingFor("a", turn+120)} {
		if result := r.try(book); len(result.Refused) != 1 || r.account("a").Issued != 0 {
			t.Errorf("a booking %s gave %+v", name, result)
		}
	}
	e := r.Event(1)
	if a, b := r.line(1, "a"), r.line(1, "b"); a.Place != shard.LeftOut || b.Place != shard.Booked || e.Draw(0).Seed != 7 || e.ActsFrom == 0 || e.ActsFrom > e.Start {
		t.Errorf("the lines are %+v and %+v, in %+v", a, b, e)
	}
}

func TestAnOfferThatIsTakenBackTakesItsDrawAlong(t *testing.T) {
	r, order := leavingOut(t)
	order.AskPerHome++
	if r.must(&shard.Verdict{Order: order, Stage: shard.Reserving}); r.Event(1).LeavesOut("a") || r.Event(1).Draw(0) != nil {
		t.Errorf("it still has %+v", r.Event(1).Draws)
	}
}

func TestAPromiseThatNeedsTheRoomTakesAllButTheCoreBack(t *testing.T) {
	r, order := newReplica(t), hourFrom(1, now+10)
	draw := &shard.Draw{Seed: 7, Homes: []string{"a", "b"}, Core: &shard.Core{Homes: []string{"a"}}}
	r.must(&shard.Book{Promise: &shard.Promise{Order: order, Reserve: true, Draw: draw}, Basis: r.Sections[0].Basis})
	r.must(&shard.Verdict{Order: order, Stage: shard.Admitted})
	order.Revision, order.End = 2, order.End+30
	r.must(&shard.Verdict{Order: order, Stage: shard.Admitted})
	book := r.bookingFor("b", turn, 1)
	book.Promise = &shard.Promise{Order: order, Narrows: true}
	if r.must(book); r.line(1, "a").Place != shard.LeftOut || r.line(1, "b").Place != shard.Booked || !r.Event(1).Draw(0).Narrowed {
		t.Errorf("the event is %+v", r.Event(1))
	}
}

func TestNarrowingADrawTwiceLeavesItsCore(t *testing.T) {
	r, order := newReplica(t), hourFrom(1, now+10)
	r.must(&shard.Book{Promise: &shard.Promise{Order: order, Reserve: true, Draw: &shard.Draw{Homes: []string{"a", "b"}, Core: &shard.Core{Homes: []string{"b"}}}}, Basis: r.Sections[0].Basis})
	for range 2 {
		if r.must(&shard.Narrow{Event: 1}); !slices.Equal(r.Event(1).LeftOut, []string{"b"}) {
			t.Errorf("it leaves out %v", r.Event(1).LeftOut)
		}
	}
}

func TestAHomeStaysInTheHoldoutWhenItMovesToAnotherShard(t *testing.T) {
	from, order := leavingOut(t)
	from.must(&shard.Verdict{Order: order, Stage: shard.Admitted})
	to := newReplica(t)
	to.letGo(1)
	to.must(arrivalAt("t", from.letGo(2), 3))
	if !slices.Equal(to.Event(1).LeftOut, []string{"a"}) || to.line(1, "a").Place != shard.LeftOut {
		t.Errorf("it arrives in %+v", to.Event(1))
	}
}

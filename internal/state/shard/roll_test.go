package shard_test

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// bookingFor is a booking whose plan names event 1, and which puts its device on the rolls of some events.
func (r *replica) bookingFor(device string, slot protocol.Minute, events ...protocol.EventID) *shard.Book {
	book := r.booking(device, slot)
	book.Parts[0].Rolls = new(shard.Rolls)
	for _, id := range events {
		book.Parts[0].Rolls.Add(id, r.account(device).Slot)
	}
	return book
}

func (r *replica) line(event protocol.EventID, device string) shard.Line {
	return r.Line(r.Event(event), r.account(device).Slot)
}

func TestARollHasThoseWhomBookingsNameWhateverTheirPlansSay(t *testing.T) {
	r := newReplica(t)
	r.admit(hourFrom(1, now+10), 100)
	r.admit(hourFrom(2, now+10), 100, 1)
	r.must(r.bookingFor("a", turn, 2))
	r.acknowledge("a")
	if first, second := r.line(1, "a"), r.line(2, "a"); first != (shard.Line{}) || second != (shard.Line{Place: shard.Booked, Armed: true}) {
		t.Errorf("its lines are %+v and %+v", first, second)
	}
	if served := r.EventsOf(r.account("a").Slot, r.account("a").Held); !slices.Equal(served, []protocol.EventID{2}) {
		t.Errorf("its plan is recorded under %v", served)
	}
}

func TestAReservationWritesItsRollOnlyIfItIsAdmitted(t *testing.T) {
	for stage, want := range map[shard.Stage]shard.Place{shard.Admitted: shard.Booked, shard.Refused: shard.NotOnRoll} {
		r, order := newReplica(t), hourFrom(1, now+10)
		book := r.bookingFor("a", turn, 1)
		book.Promise = &shard.Promise{Order: order, Firm: 1000, Reserve: true}
		r.must(book)
		before := r.line(1, "a").Place
		r.must(&shard.Verdict{Order: order, Stage: stage})
		if after := r.line(1, "a").Place; before != shard.NotOnRoll || after != want || r.line(1, "b").Place != shard.NotOnRoll {
			t.Errorf("stage %d: its place is %d, and then %d", stage, before, after)
		}
	}
}

func TestReplicasRefuseARollThatCannotBe(t *testing.T) {
	elsewhere := hourFrom(2, now+10)
	elsewhere.Feeders, elsewhere.Transformers = nil, []string{"u"}
	for name, event := range map[string]protocol.EventID{"out of scope": 2, "unknown": 3, "refused": 4} {
		r := newReplica(t)
		r.admit(elsewhere, 0)
		r.must(&shard.Verdict{Order: hourFrom(4, now+10), Stage: shard.Refused})
		if result := r.try(r.bookingFor("a", turn, event)); len(result.Refused) != 1 || r.account("a").Issued != 0 {
			t.Errorf("a booking for an event that is %s gave %+v", name, result)
		}
	}
}

// amended books both homes for event 1, and amends that to event 2, which starts some minutes later. Only a has acknowledged its plan.
func amended(t *testing.T, level wire.Level, later protocol.Minute) *replica {
	r, old, next := newReplicaAt(t, level), hourFrom(1, now+10), hourFrom(2, now+10+later)
	r.admit(old, 100)
	for i, device := range []string{"a", "b"} {
		r.must(r.bookingFor(device, turn+120*protocol.Minute(i), 1))
	}
	r.acknowledge("a")
	next.Replaces, old.Revision, old.End = 1, 2, old.Start
	r.admit(next, 100, 1)
	r.must(&shard.Verdict{Order: old, Stage: shard.Admitted})
	return r
}

func (r *replica) withdrawPlan(device string) {
	r.Helper()
	book := r.booking(device, turn)
	plan := book.Parts[0].Booking.Grants[0].Plan
	book.Withdrawal, *plan = true, protocol.Plan{Version: plan.Version, AdoptBy: r.at + 5}
	r.must(book)
	r.acknowledge(device)
}

func TestAnAmendmentInheritsAHomeUntilItHearsOfIt(t *testing.T) {
	r := amended(t, wire.CurrentFormat, 15)
	if a, b := r.line(2, "a"), r.line(2, "b"); a != (shard.Line{Place: shard.Inherited, Armed: true}) || b != (shard.Line{Place: shard.Inherited}) {
		t.Errorf("the lines are %+v and %+v", a, b)
	}
	if r.acknowledge("b"); r.line(2, "b") != (shard.Line{Place: shard.Inherited, Armed: true}) {
		t.Errorf("one that takes the old plan late has %+v", r.line(2, "b"))
	}
	if r.withdrawPlan("a"); r.line(2, "a") != (shard.Line{}) {
		t.Errorf("one that was let go in time has %+v", r.line(2, "a"))
	}
	r.at = now + 40
	r.must(&shard.FreeHome{Home: "b", Force: true})
	r.acknowledge("b")
	if r.line(2, "b").Place != shard.Inherited {
		t.Error("one that made some of the cut has lost its place")
	}
}

func TestAnAmendmentToOtherMinutesInheritsNobody(t *testing.T) {
	if r := amended(t, wire.CurrentFormat, 60); r.Event(2).Inherited.Len() > 0 {
		t.Errorf("it has %d", r.Event(2).Inherited.Len())
	}
}

func TestAnAmendmentKeepsItsHomesThroughTheRiseToLevel7(t *testing.T) {
	r := amended(t, wire.Format6, 15)
	before := r.line(2, "a")
	r.apply(&shard.Command{Level: wire.Format7, Epoch: term, At: now.Start(), Change: new(shard.Sweep)})
	if after := r.line(2, "a"); before != (shard.Line{Place: shard.Inherited, Armed: true}) || after != before {
		t.Errorf("its line was %+v, and is %+v", before, after)
	}
	if r.withdrawPlan("a"); r.Event(2).OnRoll(grid.Slot(0)) {
		t.Error("it stays on the roll when it is let go in time")
	}
}

func TestAReservationFromLevel6IsPutOnItsRollAtLevel7(t *testing.T) {
	r, order := newReplicaAt(t, wire.Format6), hourFrom(1, now+10)
	book := r.bookingFor("a", turn, 1)
	book.Promise = &shard.Promise{Order: order, Firm: 1000, Reserve: true}
	r.must(book)
	r.apply(&shard.Command{Level: wire.Format7, Epoch: term, At: now.Start(), Change: &shard.Verdict{Order: order, Stage: shard.Admitted}})
	if r.line(1, "a").Place != shard.Booked {
		t.Errorf("its line is %+v", r.line(1, "a"))
	}
}

package shard_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// hourFrom returns the order for an hour's cut of the feeder elm.
func hourFrom(event protocol.EventID, start protocol.Minute) shard.Order {
	return shard.Order{Event: event, Revision: 1, Start: start, End: start + 60, Feeders: []string{"elm"}, AskPerHome: 1000}
}

// promising returns a booking with a promise and no plans.
func (r *replica) promising(promise shard.Promise) *shard.Book {
	book := r.booking("a", turn)
	book.Promise, book.Parts = &promise, nil
	return book
}

func (r *replica) admit(order shard.Order, firm protocol.Watts, beside ...protocol.EventID) {
	r.Helper()
	r.must(r.promising(shard.Promise{Order: order, Firm: firm, Beside: beside, Reserve: true}))
	r.must(&shard.Verdict{Order: order, Stage: shard.Admitted})
}

func TestPromiseMustBePlannedWithEveryCommitmentThatItTouches(t *testing.T) {
	r := newReplica(t)
	r.admit(hourFrom(1, now+120), 1000)
	later := shard.Promise{Order: hourFrom(2, now+360), Firm: 1000, Reserve: true}
	if r.try(r.promising(later)).Err == nil {
		t.Error("a cut three hours after another was promised without it")
	}
	r.admit(later.Order, 1000, 1)
	r.admit(hourFrom(3, now+23*60), 1000)
}

func TestPromisesNeverPassTheDevicesRatings(t *testing.T) {
	r := newReplica(t)
	r.admit(hourFrom(1, now+120), pump+1)
	if r.try(r.promising(shard.Promise{Order: hourFrom(2, now+179), Firm: pump, Beside: []protocol.EventID{1}, Reserve: true})).Err == nil {
		t.Error("two heat pumps promised more than they are rated at")
	}
	r.admit(hourFrom(2, now+180), 2*pump, 1)
}

func TestRevisionKeepsWhatWasPromisedForEarlierMinutes(t *testing.T) {
	r := newReplica(t)
	order := hourFrom(1, now+100)
	r.admit(order, 900)
	for _, step := range []struct {
		end     protocol.Minute
		offered protocol.Watts
	}{{220, 500}, {260, 200}, {190, 1}, {240, 100}} {
		order.Revision, order.End = order.Revision+1, now+step.end
		r.must(&shard.Verdict{Order: order, Stage: shard.Admitted})
		r.must(r.promising(shard.Promise{Order: order, Firm: step.offered}))
		if err := r.try(r.promising(shard.Promise{Order: order, Firm: step.offered})).Err; !errors.Is(err, shard.ErrStale) {
			t.Errorf("revision %d was answered twice: %v", order.Revision, err)
		}
	}
	want := commitment.Profile{{From: now + 100, Watts: 900}, {From: now + 160, Watts: 500}, {From: now + 190, Watts: 100}, {From: now + 240}}
	if got := r.Event(1).Promised(0); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestVerdictsInAnyOrderLeaveTheLatest(t *testing.T) {
	order := hourFrom(1, now+10)
	var verdicts []shard.Verdict
	for i, change := range []func(){
		func() { order.Raises, order.AskPerHome = 1, 1500 },
		func() {},
		func() { order.Raises, order.MakeUp = 2, 300 },
		func() { order.Revision, order.End = 2, order.End+30 },
		func() { order.Raises, order.MakeUp = 3, 100 },
	} {
		change()
		verdicts = append(verdicts, shard.Verdict{Order: order, Stage: min(shard.Stage(i), shard.Admitted)})
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 50 {
		r := newReplica(t)
		for _, i := range random.Perm(2 * len(verdicts)) {
			r.must(&verdicts[i/2])
		}
		if e := r.Event(1); e.Stage != shard.Admitted || e.End != order.End || e.MakeUp != order.MakeUp || e.AskPerHome != order.AskPerHome {
			t.Fatalf("got %+v, want %+v", e.Order, order)
		}
	}
}

func TestPlansReservedForAnEventThatArrivesCancelledAreNeverSent(t *testing.T) {
	r := newReplica(t)
	order, book := hourFrom(1, now+10), r.booking("a", turn)
	book.Promise = &shard.Promise{Order: order, Firm: 1000, Reserve: true}
	r.must(book)
	order.Revision, order.End = 2, order.Start
	if result := r.must(&shard.Verdict{Order: order, Stage: shard.Admitted}); len(result.Devices) > 0 || r.granted("t", turn) != 0 {
		t.Errorf("devices %v got plans, and %d W are granted", result.Devices, r.granted("t", turn))
	}
}

func TestRecordHasAPlanInEveryEventThatItServes(t *testing.T) {
	r := newReplica(t)
	var all []protocol.EventID
	for event := range protocol.EventID(protocol.MaxEvents + 2) {
		r.admit(hourFrom(event+1, now+10), 100, all...)
		all = append(all, event+1)
	}
	if got := r.must(r.booking("a", turn)).Record.Blocks[0].Entries[0].Events; !slices.Equal(got, all) {
		t.Errorf("the plan is recorded in events %v, want %v", got, all)
	}
	if r.acknowledge("a"); !r.Event(all[len(all)-1]).Armed.Has(r.account("a").Slot) {
		t.Error("the device is not armed for an event that its plan has no room to name")
	}
}

func TestPromiseFollowsItsTransformersThroughARename(t *testing.T) {
	r := newReplica(t)
	order := hourFrom(1, now+10)
	r.admit(order, 1001)
	for i, id := range []string{"t", "u"} {
		r.must(&shard.Enrol{Fleet: grid.Fleet{Transformers: []grid.Transformer{{ID: id, Feeder: "ash", Limit: pump}}}})
		old, renamed := r.Event(1).Promised(0).At(order.Start), r.Event(1).Promised(1).At(order.Start)
		if old+renamed != 1001 || old != []commitment.Watts{501, 0}[i] || !r.InScope(&order, int32(i)) || !r.Covers(&order, 1) {
			t.Errorf("with %s renamed, elm has promised %d W and ash %d W", id, old, renamed)
		}
	}
	again := shard.Promise{Order: shard.Order{Event: 2, Revision: 1, Start: order.Start, End: order.End}, Firm: 1000, Reserve: true}
	if r.try(r.promising(again)).Err == nil {
		t.Error("the renamed feeder promised the same homes as if they were free")
	}
}

func TestShardDropsOnlyWhatItIsToldToAndEachEventWhole(t *testing.T) {
	r := newReplica(t)
	first := record.DayOf(now.Start())
	r.admit(hourFrom(1, now+10), 1000)
	r.at += protocol.Horizon
	r.admit(hourFrom(2, r.at+10), 1000)
	r.at += 1000 * protocol.Horizon
	if r.must(&shard.Sweep{}); r.must(&shard.Sweep{}).Record.KeepFrom != 0 || len(r.Events) != 2 {
		t.Fatal("the shard dropped something by itself")
	}
	if kept := r.must(&shard.Retain{FirstEvent: 2, FirstDay: first + 5}).Record.KeepFrom; kept != first+1 || r.Event(1) != nil || r.Event(2) == nil {
		t.Errorf("the record is kept from day %d, and event 2 began on day %d", kept, first+1)
	}
	r.must(&shard.Retain{})
	if r.must(&shard.Verdict{Order: hourFrom(1, now+10), Stage: shard.Admitted}); r.Event(1) != nil {
		t.Error("late changes brought a dropped event back")
	}
}

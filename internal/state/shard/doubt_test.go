package shard_test

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

func (r *replica) unsure(transformer string) bool {
	i, _ := r.FindTransformer(transformer)
	return r.Unsure(r.Transformers[i], r.at)
}

// newFarReplica is another shard, with only the transformer v.
func newFarReplica(t *testing.T) *replica {
	r := &replica{T: t, State: shard.New(), at: now}
	t.Cleanup(r.checkSnapshotsEqualReplay)
	r.must(&shard.Enrol{Fleet: grid.Fleet{Transformers: []grid.Transformer{{ID: "v", Feeder: "oak", Limit: limit}}}})
	return r
}

// newRestored has only the device a in doubt.
func newRestored(t *testing.T) *replica {
	r := newReplica(t)
	r.must(&shard.Restore{Generation: 1})
	r.acknowledge("b")
	return r
}

func TestUnenrolledDeviceStaysUntilItHasSaidWhatItHolds(t *testing.T) {
	r := newRestored(t)
	r.must(&shard.Unenrol{Home: "a"})
	r.must(new(shard.Sweep))
	slot, _, connects := r.Lookup("a")
	if !connects || !r.unsure("t") || !r.Unmet(slot, r.at).Excluded {
		t.Fatalf("it may connect: %v; its transformer is in doubt: %v", connects, r.unsure("t"))
	}
	r.acknowledge("a")
	if r.must(new(shard.Sweep)); r.unsure("t") || r.Account(slot) != nil {
		t.Error("it stays though it holds nothing")
	}
}

func TestDeviceThatWasOutAtTheBackupIsDoubtedOnItsReturn(t *testing.T) {
	r := newReplica(t)
	r.must(&shard.Unenrol{Home: "a"})
	r.must(&shard.Restore{Generation: 1})
	r.acknowledge("b")
	if r.must(&shard.Update{Version: 1, Homes: []shard.HomeUpdate{homeUpdate("a", "t")}}); !r.unsure("t") {
		t.Error("it is not in doubt")
	}
}

func TestDeviceThatWasMovingAtTheBackupIsDoubtedOnArrival(t *testing.T) {
	from, to := newReplica(t), newFarReplica(t)
	handover := from.letGo(1)
	to.must(&shard.Restore{Generation: 1})
	if to.must(arrivalAt("v", handover, 2)); !to.unsure("v") {
		t.Error("it is not in doubt")
	}
}

func TestBothTransformersAllowForADoubtedHomeThatMoves(t *testing.T) {
	r := newRestored(t)
	r.must(&shard.Enrol{Fleet: grid.Fleet{Homes: []grid.Home{{ID: "a", Transformer: "u"}}}})
	if r.must(new(shard.Sweep)); !r.unsure("t") || !r.unsure("u") {
		t.Errorf("in doubt: the old one %v, the new one %v", r.unsure("t"), r.unsure("u"))
	}
	if r.acknowledge("a"); r.unsure("t") || r.unsure("u") {
		t.Error("the doubt outlasts its report")
	}
}

func TestDoubtAboutAHomeThatLeftTheShardEndsWithItsAnswer(t *testing.T) {
	from, to := newRestored(t), newFarReplica(t)
	to.must(&shard.Restore{Generation: 1})
	to.must(arrivalAt("v", from.letGo(1), 2))
	ask := func() {
		from.must(&shard.Update{Answered: to.Answered(from.Emigrants(nil, from.Transformers[0], from.at))})
	}
	if ask(); !from.unsure("t") {
		t.Fatal("its old transformer is not in doubt")
	}
	lost := &protocol.Plan{Version: 7, AdoptBy: now, CutEnd: turn, Restart: turn, Caps: protocol.Schedule{}.Then(now, 0).Then(turn, pump).Then(turn+60, protocol.Free)}
	to.must(&shard.Reports{Statements: []shard.Statement{{Slot: to.account("a").Slot, Held: lost.Version, Plan: lost}}})
	if ask(); from.unsure("t") || from.granted("t", turn) != pump {
		t.Errorf("in doubt: %v; %d W are granted", from.unsure("t"), from.granted("t", turn))
	}
}

func TestCancelReachesAHomeThatWasBetweenShards(t *testing.T) {
	from, to := newReplica(t), newFarReplica(t)
	first, second := shard.Order{Event: 1, Revision: 1, Start: now + 10, End: now + 40}, shard.Order{Event: 2, Revision: 1, Start: now + 60, End: turn}
	from.must(&shard.Update{Verdicts: []shard.Verdict{{Stage: shard.Admitted, Order: first}, {Stage: shard.Admitted, Order: second}}})
	book := from.booking("a", turn)
	book.Parts[0].Booking.Grants[0].Plan.Events = []protocol.EventID{1, 2}
	from.must(book)
	handover := from.letGo(1)
	first.Revision, first.End = 2, first.Start
	to.must(&shard.Verdict{Stage: shard.Admitted, Order: first})
	to.must(arrivalAt("v", handover, 2))
	if unmet := to.Unmet(to.account("a").Slot, to.at); len(unmet.Events) != 1 || unmet.Events[0] != 1 {
		t.Errorf("unmet: %+v", unmet)
	}
}

func TestDeratingSqueezesPlansThatNoBookingHereMade(t *testing.T) {
	r := newReplica(t)
	r.must(r.booking("a", turn))
	state := shard.New()
	if err := wire.Decode(wire.Append(nil, r.State), state); err != nil {
		t.Fatal(err)
	}
	state.Transformers[0].BookedLimit = 0 // as in the data of earlier releases
	derating := &shard.Enrol{Fleet: grid.Fleet{Transformers: []grid.Transformer{{ID: "t", Feeder: "elm", Limit: limit / 2}}}}
	if state.Apply(&shard.Command{Epoch: term, At: now.Start(), Change: derating}, term, 9); !state.Squeezed(state.Transformers[0], now) {
		t.Error("it is not squeezed")
	}
}

func TestAPlanThatComesBackAfterAForcingIsAcknowledgedOnce(t *testing.T) {
	for name, moved := range map[string]bool{"in place": false, "after a move and a later plan": true} {
		r := newReplica(t)
		first := r.booking("a", turn)
		r.must(first)
		if moved {
			r.must(&shard.Enrol{Fleet: grid.Fleet{Homes: []grid.Home{{ID: "a", Transformer: "u"}}}})
			r.must(r.booking("a", turn))
		}
		r.must(&shard.Overrule{Generation: 1, Torn: true, Forced: true})
		plan := first.Parts[0].Booking.Grants[0].Plan
		var kinds []record.Kind
		for _, block := range r.must(&shard.Reports{Statements: []shard.Statement{{Slot: r.account("a").Slot, Held: plan.Version, Plan: plan}}}).Record.Blocks {
			for _, e := range block.Entries {
				kinds = append(kinds, e.Kind)
			}
		}
		if a := r.account("a"); !slices.Equal(kinds, []record.Kind{record.Acknowledged}) || a.Held != plan.Version || r.UnsureUntil(a) != 0 {
			t.Errorf("%s: the record gains %v, and the account is %+v", name, kinds, a)
		}
	}
}

func TestAKnownPlanThatComesBackAsEndedIsNotRecordedAgain(t *testing.T) {
	r := newReplica(t)
	booking := r.booking("a", turn)
	r.must(booking)
	r.must(&shard.Overrule{Generation: 1, Torn: true, Forced: true})
	ended := &protocol.Plan{Version: booking.Parts[0].Booking.Grants[0].Plan.Version, AdoptBy: 1}
	var kinds []record.Kind
	for _, block := range r.must(&shard.Reports{Statements: []shard.Statement{{Slot: r.account("a").Slot, Held: ended.Version, Plan: ended}}}).Record.Blocks {
		for _, e := range block.Entries {
			kinds = append(kinds, e.Kind)
		}
	}
	if a := r.account("a"); !slices.Equal(kinds, []record.Kind{record.Acknowledged}) || a.Held != ended.Version || r.UnsureUntil(a) != 0 {
		t.Errorf("the record gains %v, and the account is %+v", kinds, a)
	}
}

func TestRunningMinuteKeepsItsHeadroomBesideADoubtedDevice(t *testing.T) {
	r := newReplica(t)
	r.holdNextPlan()
	r.must(&shard.Overrule{Generation: 1, Torn: true, Forced: true})
	r.acknowledge("a")
	r.at = turn
	r.must(&shard.FreeHome{Home: "a", Force: true})
	r.acknowledge("a")
	forecast := r.booking("b", turn)
	forecast.Parts[0].Booking.Grants = nil
	committed := r.must(forecast).Record.Blocks[0].Headroom.Committed
	if committed.At(turn) != 2*pump || committed.At(turn+1) >= 2*pump {
		t.Errorf("it commits %v, want %d W in the running minute", committed, 2*pump)
	}
}

func TestAProtectingPlanThatComesBackKeepsItsSupplyUnderLostTurns(t *testing.T) {
	r := newRestored(t)
	plan := &protocol.Plan{Version: 1, AdoptBy: now, Caps: protocol.Schedule{}.Then(now, 0).Then(now+60, protocol.Free)}
	plan.Discharge = protocol.Schedule{}.Then(now, 1000).Then(now+60, protocol.Free)
	said := &shard.Reports{Statements: []shard.Statement{{Slot: r.account("a").Slot, Held: plan.Version, Plan: plan}}}
	r.apply(&shard.Command{Level: wire.Format6, Epoch: term, At: now.Start(), Change: said})
	if until := r.Transformers[0].Ledger.SuppliedUntil; until != now+60 {
		t.Errorf("turns may rest on its supply for %d minutes of 60", until-now)
	}
}

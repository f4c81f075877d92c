package shard_test

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

func TestADiaryKeepsEveryPowerCut(t *testing.T) {
	r := newReplica(t)
	slot, serial, _ := r.Lookup("a")
	want := []grid.Episode{{Kind: grid.PowerCut, From: now - 50, By: now - 50, Until: now - 45}, {Kind: grid.PowerCut, From: now - 40, By: now - 40, Until: now - 5}}
	for i, cut := range want {
		note := protocol.Note{Number: uint32(i + 1), Kind: protocol.NotePowerCut, At: cut.From.Start(), Until: cut.Until}
		r.must(&shard.Reports{Statements: []shard.Statement{{Slot: slot, Serial: serial, Notes: []protocol.Note{note}}}})
	}
	if got := r.Devices[slot].Episodes(); !slices.Equal(got, want) {
		t.Errorf("it has %+v", got)
	}
}

func TestAPlanThatEndedUnansweredIsKeptForSettlement(t *testing.T) {
	r := newReplica(t)
	r.admit(hourFrom(1, now+10), 1000)
	r.must(r.booking("a", turn))
	sent := r.account("a").Newest()
	r.at = turn + 10*60
	r.must(new(shard.Sweep))
	r.must(new(shard.Sweep)) // it goes by the earlier of two times
	if got := r.NeverAnswered(r.account("a")); len(r.account("a").Plans) > 0 || !slices.Equal(got, []*protocol.Plan{sent}) {
		t.Errorf("the ledger has %v, and settlement is given %v", r.account("a").Plans, got)
	}
}

func TestAFeederThatTakesOverATransformerSettlesItsEventsHoweverLate(t *testing.T) {
	for _, hours := range []protocol.Minute{2, 14, 30} {
		r := newReplica(t)
		r.admit(hourFrom(1, now+10), 1000)
		r.at += 60 * hours
		r.must(&shard.Enrol{Fleet: grid.Fleet{Transformers: []grid.Transformer{{ID: "t", Feeder: "oak", Limit: limit}}}})
		if !r.Event(1).Unsettled(r.Transformers[0].Section) {
			t.Errorf("after %d hours, the new feeder has nothing to settle", hours)
		}
	}
}

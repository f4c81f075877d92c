package shard_test

import (
	"testing"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

func TestRunningMinuteKeepsWhatWasFreedWhileTheTimeWasInDoubt(t *testing.T) {
	const forecast = limit - 1000 - pump/4
	// Below level 8 the entries must do what they always did.
	for level, want := range map[wire.Level]protocol.Watts{wire.Format7: forecast, wire.Format8: pump} {
		r := newReplicaAt(t, level)
		r.must(r.booking("a", turn))
		r.acknowledge("a")
		book := r.booking("b", turn)
		book.Parts[0].Booking.Grants = nil
		book.Parts[0].Booking.Normal[0] = 1000

		// All servers were down from before the turn until it began.
		inDoubt := func(change shard.Change) {
			if err := r.apply(&shard.Command{Level: level, Epoch: term, At: (turn - 12).Start(), ByClocks: turn.Start(), Change: change}).Err; err != nil {
				t.Fatal(err)
			}
		}
		inDoubt(&shard.FreeHome{Home: "a", Force: true})
		a := r.account("a")
		inDoubt(&shard.Reports{Statements: []shard.Statement{{Slot: a.Slot, Serial: r.Devices[a.Slot].Serial, Held: a.Issued}}})

		r.at = turn
		book.Basis, book.Parts[0].Basis = r.Sections[book.Section].Basis, r.Transformers[0].Basis
		committed := r.must(book).Record.Blocks[0].Headroom.Committed
		if committed.At(turn) != want || committed.At(turn+1) != forecast {
			t.Errorf("level %d commits %v, want %d W in the running minute and %d W after it", level, committed, want, forecast)
		}
	}
}

package shard_test

import (
	"testing"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func TestAReleaseIsChargedWhatItsHomeIsKnownToDraw(t *testing.T) {
	for running, want := range map[protocol.Watts]schema.Code{0: "", 3 * pump: schema.Conflict} {
		r := newReplica(t)
		r.must(&shard.Enrol{Fleet: grid.Fleet{Transformers: []grid.Transformer{{ID: "t", Feeder: "elm", Limit: 5 * pump / 2}}}})
		r.must(r.booking("a", turn))
		r.acknowledge("a")
		r.at = now + 40
		forecast := r.booking("a", turn).Parts[0].Booking
		forecast.Grants, forecast.Running = nil, []protocol.Watts{running, 0}
		if err := r.try(&shard.FreeHome{Home: "a", Forecast: forecast}).Err; schema.CodeOf(err) != want {
			t.Errorf("running at %d W, it got %v", running, err)
		}
	}
}

func TestAReleaseOnAnUnknownTimeIsReadWithItsTrueDate(t *testing.T) {
	truth := (now + 20).Start()
	for _, byClocks := range []protocol.Instant{0, truth.Add(72 * protocol.Hour), truth.Add(protocol.Second)} {
		r, made := newReplica(t), shard.Timer{Run: 1, Elapsed: 1}
		r.holdNextPlan()
		release := r.apply(&shard.Command{Level: wire.Format5, Epoch: term, At: r.at.Start(), ByClocks: byClocks, Undated: &made, Change: &shard.FreeHome{Home: "a", Force: true}})
		r.at += 30
		r.must(&shard.Date{Dates: []shard.Dated{{Made: made, At: truth}}})
		want := truth
		if byClocks.Minute() == truth.Minute() { // a row that was right stays as it was read
			want = byClocks
		}
		var got protocol.Instant
		selection := r.Select(0, "a", "")
		if err := selection.Expand(&release.Record.Blocks[0], func(e schema.Entry) error {
			if e.Kind == schema.EntryAction {
				got = protocol.InstantOf(e.At)
			}
			return nil
		}); err != nil || got != want {
			t.Errorf("released at %v, it is recorded at %v: %v", want.Time(), got.Time(), err)
		}
	}
}

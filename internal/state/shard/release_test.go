package shard_test

import (
	"testing"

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

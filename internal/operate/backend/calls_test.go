package backend

import (
	"testing"
	"testing/synctest"
	"time"

	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func (*byHand) Postpone([]replica.GroupID, time.Duration, replica.Pressing) {}

func TestAShardThatLacksACallHoldsUpOnlyItsReadersAndNotForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newByHand(t)
		for id := protocol.EventID(1); id <= 2; id++ {
			c.deliver()
			c.apply(&control.Call{Call: schema.Call{Start: c.Now().Time().Add(time.Hour), DurationMin: 30, AskKWPerHome: 1}})
			c.apply(&control.Decide{Event: id, Offer: commitment.Offer{Firm: 2000}})
		}
		began := time.Now()
		if err := c.backend.syncEvent(t.Context(), 2, []grid.Shard{1, 2}); schema.CodeOf(err) != schema.Unavailable || time.Since(began) < arrivalPatience {
			t.Errorf("the first reader of the call got %v after %v of simulated time, while slow shards could still take it", err, time.Since(began))
		}
		began = time.Now()
		if err := c.backend.Record(t.Context(), schema.RecordQuery{Event: 2}, nil); schema.CodeOf(err) != schema.Unavailable || time.Since(began) > 4*time.Second {
			t.Errorf("the record of the event that is lacking got %v after %v of simulated time, and a client waits 10 s", err, time.Since(began))
		}
		began = time.Now()
		if err := c.backend.syncEvent(t.Context(), 1, []grid.Shard{1, 2}); err != nil || time.Since(began) > 0 {
			t.Errorf("a reader of the earlier event got %v after %v of simulated time", err, time.Since(began))
		}
	})
}

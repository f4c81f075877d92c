package backend

import (
	"context"
	"log/slog"
	"testing"

	"northmere.example/rebound/internal/base/sched"
	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/host"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/cluster/replica/core"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// byHand is the only server of a cluster of two shards, whose changes a test applies and delivers itself.
type byHand struct {
	host.Replica
	backend *Backend
	shards  [2]*shard.State
}

func (*byHand) ID() replica.ServerID                    { return 1 }
func (*byHand) Leader(replica.GroupID) replica.ServerID { return 1 }
func (*byHand) Astray() bool                            { return false }
func (*byHand) Changed() <-chan struct{}                { return nil }
func (*byHand) Now() protocol.Instant                   { return 1 << 40 }
func (*byHand) Trusted() bool                           { return true }
func (*byHand) Put(_, _ []byte)                         {}
func (*byHand) DeleteRange(_, _ []byte)                 {}

func (*byHand) Status() replica.Status {
	return replica.Status{
		Self: 1, Ready: true, Groups: []replica.GroupStatus{{Leader: 1, Voters: []replica.ServerID{1}}}, Hearing: core.Hearing{1: {1}},
		Members: []replica.MemberStatus{{MemberStatus: core.MemberStatus{Member: core.Member{ID: 1, Name: "only"}, Ready: true}}},
	}
}

func (*byHand) Barrier(context.Context, replica.GroupID) error { return nil }

func (c *byHand) apply(change control.Change) {
	c.backend.Host.ApplyControl(&control.Command{Level: wire.CurrentFormat, At: c.Now(), By: "ana", Change: change}, c)
}

// deliver brings the shards all that they are owed.
func (c *byHand) deliver() {
	for range 3 {
		for i, state := range c.shards {
			for lane := range control.Lanes {
				var batch control.Batch
				var update *shard.Update
				if c.backend.Host.PeekControl(func(s *control.State) { batch, update = s.Update(grid.Shard(i+1), lane) }); update != nil {
					c.apply(&control.Delivered{Batch: batch, Receipt: state.Apply(&shard.Command{Epoch: 1, At: c.Now(), Change: update}, 1, 1).Receipt})
				}
			}
		}
	}
}

func newByHand(t *testing.T) *byHand {
	c := &byHand{shards: [2]*shard.State{shard.New(), shard.New()}}
	h := host.New(host.Surroundings{
		Shards: 2, Scheduler: sched.Machine{}, Clock: c, Log: slog.New(slog.DiscardHandler), ShardClock: func(grid.Shard) host.Clock { return c },
	})
	h.Attach(c)
	c.backend = &Backend{Host: h}
	c.apply(&control.Found{TimeZone: "UTC"})
	fleet := grid.Fleet{Homes: []grid.Home{{ID: "h", Transformer: "elm"}, {ID: "other", Transformer: "oak"}}}
	for _, name := range []string{"elm", "oak"} {
		fleet.Transformers = append(fleet.Transformers, grid.Transformer{ID: name, Feeder: name, WeatherZone: "z", Nameplate: 50_000, Limit: 50_000})
	}
	c.apply(&control.Import{Rows: fleet.Rows()})
	c.deliver()
	go h.Run(t.Context())
	if err := h.AwaitReady(t.Context()); err != nil {
		t.Fatal(err)
	}
	return c
}

func TestAHomeIsUnknownOnlyToAShardThatHadIt(t *testing.T) {
	for moves := range 5 {
		c, asked := newByHand(t), 0
		err := c.backend.atHolder(t.Context(), "h", func(holder grid.Shard) error {
			if asked++; asked <= moves {
				c.apply(&control.MoveHome{Home: "h", Transformer: []string{"elm", "oak"}[asked%2]})
				c.deliver()
			}
			if home := c.shards[holder-1].FindHome("h"); home == nil || home.Standing == shard.Gone {
				return schema.Errorf(schema.NotFound, "it is not here")
			}
			return nil
		})
		if err != nil || asked != moves+1 {
			t.Errorf("of a home that left %d times just as it was asked for: %v, after %d tries", moves, err, asked)
		}
	}
	err := newByHand(t).backend.atHolder(t.Context(), "h", func(grid.Shard) error { return schema.Errorf(schema.NotFound, "it has no such device") })
	if schema.CodeOf(err) != schema.NotFound {
		t.Errorf("a true refusal became %v", err)
	}
	if err := newByHand(t).backend.atHolder(t.Context(), "nobody's", nil); schema.CodeOf(err) != schema.NotFound {
		t.Errorf("a home that was never enrolled got %v", err)
	}
}

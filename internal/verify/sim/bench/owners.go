package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"northmere.example/rebound/client"
	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/cluster/local"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/schema"
)

const (
	moves           = 5
	questionsAtOnce = 16
	processPoll     = 2 * time.Millisecond
	clusterPoll     = 100 * time.Millisecond
)

// findWitnesses asks side by side. One question after another can outlast the time that is left for the fleet at rest.
func (b *bench) findWitnesses(ctx context.Context) error {
	b.witnesses = map[int]string{}
	var questions errgroup.Group
	questions.SetLimit(questionsAtOnce)
	for _, feeder := range b.world.Feeders {
		// A large feeder's transformers are dealt in turn to a few shards.
		for t := feeder.First; t < min(feeder.First+4, feeder.End); t++ {
			questions.Go(func() error {
				ledger, err := b.admin.Ledger(ctx, world.TransformerID(t), schema.Span{})
				b.mu.Lock()
				defer b.mu.Unlock()
				if len(ledger.Devices) > 0 {
					b.witnesses[ledger.Transformer.Shard] = ledger.Devices[0].Home
				}
				return err
			})
		}
	}
	return questions.Wait()
}

// askOwner asks about a home. The answer takes an owner that has rebuilt its state and still has a majority.
func askOwner(ctx context.Context, api *client.Client, id string) error {
	home, err := api.Home(ctx, id)
	if err == nil && (home.ID != id || len(home.Devices) == 0) {
		err = fmt.Errorf("asked for home %s, and got %q with %d devices", id, home.ID, len(home.Devices))
	}
	return err
}

// timeMoves moves a few shards, one at a time.
func (b *bench) timeMoves(ctx context.Context) error {
	// Evening them out again would take a drill's preview with it.
	if b.world.Run.Servers == 1 || b.drilled() {
		return nil
	}
	for _, shard := range slices.Sorted(maps.Keys(b.witnesses))[:min(moves, len(b.witnesses))] {
		if err := b.timeMove(ctx, shard); err != nil {
			return err
		}
	}
	return nil
}

// timeMove asks a shard one question after another while it moves, and records the longest wait.
func (b *bench) timeMove(ctx context.Context, shard int) error {
	before, err := b.admin.Cluster(ctx)
	if err != nil {
		return err
	}
	moved := make(chan error, 1)
	go func() { moved <- b.admin.MoveShards(ctx, schema.ShardMove{Shards: []int{shard}}) }()
	var longest time.Duration
	for last := false; !last; {
		last = len(moved) > 0
		asked := time.Now()
		if err := askOwner(ctx, b.admin, b.witnesses[shard]); err != nil {
			return err
		}
		longest = max(longest, time.Since(asked))
	}
	after, err := b.admin.Cluster(ctx)
	if err := errors.Join(err, <-moved); err != nil {
		return err
	}
	if after.Shards[shard-1].Epoch <= before.Shards[shard-1].Epoch {
		return fmt.Errorf("shard %d is still in epoch %d after its move", shard, after.Shards[shard-1].Epoch)
	}
	b.record(ownerlessMove, longest.Seconds())
	return nil
}

// watchServer times each failover from a server, and each of its returns.
func (b *bench) watchServer(ctx context.Context, server *local.Process) error {
	own, ownErr := b.Cluster.Client(server)
	others, othersErr := b.Cluster.Client(slices.DeleteFunc(b.Cluster.Servers(), func(p *local.Process) bool { return p == server })...)
	if ownErr != nil || othersErr != nil {
		return ownErr // a lone server has nobody to fail over to
	}
	defer own.Close()
	defer others.Close()
	for {
		last, err := awaitKill(ctx, server, others)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(last.Shards, func(s schema.Shard) bool { return s.Owner == server.Name }) {
			if err := b.timed(ownerlessKill, func() error { return b.awaitOwners(ctx, others, last, server.Name) }); err != nil {
				return err
			}
		}
		for !server.Spared() {
			if !clock.Sleep(ctx, processPoll) {
				return nil
			}
		}
		if err := b.timed(b.returnMeasure(), func() error { return awaitVoting(ctx, own, server.Name) }); err != nil {
			return err
		}
	}
}

// awaitKill returns as soon as a server is told to end, with the cluster as it was shortly before.
func awaitKill(ctx context.Context, server *local.Process, others *client.Client) (schema.Cluster, error) {
	// The views are fetched apart, so that a slow answer cannot delay noticing the kill.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var last atomic.Pointer[schema.Cluster]
	last.Store(new(schema.Cluster))
	go func() {
		for again := true; again; again = clock.Sleep(ctx, time.Second) {
			if cluster, err := others.Cluster(ctx); err == nil && server.Spared() {
				last.Store(&cluster)
			}
		}
	}()
	for server.Spared() && ctx.Err() == nil {
		clock.Sleep(ctx, processPoll)
	}
	return *last.Load(), ctx.Err()
}

// awaitOwners returns when every shard that a server owned has answered.
func (b *bench) awaitOwners(ctx context.Context, others *client.Client, last schema.Cluster, server string) error {
	var group errgroup.Group
	for _, shard := range last.Shards {
		if witness := b.witnesses[shard.ID]; shard.Owner == server && witness != "" {
			group.Go(func() error { return askOwner(ctx, others, witness) })
		}
	}
	return group.Wait()
}

// returnMeasure tells from the timeline's latest kill what disk a returning server has.
func (b *bench) returnMeasure() measure {
	m := killedVotes
	for at, step := range b.steps() {
		if isKill(step) && at <= b.Clock.Now() {
			if m = killedVotes; step.Disks == "empty" {
				m = emptyVotes
			}
		}
	}
	return m
}

func isKill(step *scenario.Step) bool {
	return step.Do == scenario.KillServers || step.Do == scenario.PowerLossServers
}

// awaitVoting waits until a server says that it has caught up, and that no member of its name is anything but a voter.
func awaitVoting(ctx context.Context, own *client.Client, server string) error {
	for clock.Sleep(ctx, clusterPoll) {
		cluster, err := own.Cluster(ctx)
		behind := slices.ContainsFunc(cluster.Members, func(m schema.Member) bool { return m.Name == server && (!m.Voter || !m.Up || m.Gated) })
		if err == nil && cluster.Health.State != schema.Down && !behind {
			return nil
		}
	}
	return ctx.Err()
}

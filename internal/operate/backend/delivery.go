package backend

import (
	"cmp"
	"context"
	"time"

	"northmere.example/rebound/internal/cluster/host"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	// DeliveryGrace is how long the answer to a change waits for the shards to follow. The change is durable without them.
	DeliveryGrace = 3 * time.Second
	// loadPatience is how long work that depends on an import waits for the shards to have it.
	loadPatience = 2 * time.Minute
)

// dispatch commits a command, and succeeds once its shards have committed it too.
func (b *Backend) dispatch(ctx context.Context, command control.Command) (control.Outcome, error) {
	outcome, err := b.submit(ctx, command)
	if err != nil {
		return outcome, err
	}
	return outcome, b.confirm(ctx, outcome.Version, DeliveryGrace)
}

// confirm succeeds once a change has reached all its shards, and none has refused it.
func (b *Backend) confirm(ctx context.Context, version shard.Version, patience time.Duration) error {
	awaited, err := b.awaitChange(ctx, version, patience)
	if err == nil && len(awaited) > 0 {
		err = schema.Errorf(schema.Unavailable, "the change is recorded and will take effect, but has yet to reach %s; retry to learn when it has", schema.Count(len(awaited), "shard"))
	}
	return err
}

// order is dispatch for a change with no outcome.
func (b *Backend) order(ctx context.Context, by, requestID string, change control.Change) error {
	_, err := b.dispatch(ctx, control.Command{By: by, RequestID: requestID, Change: change})
	return err
}

// awaitChange waits for one change, and no other, to reach its shards. It returns those that
// it has not reached in that time, which the coordinator goes on trying. A shard's refusal is an error.
func (b *Backend) awaitChange(ctx context.Context, version shard.Version, patience time.Duration) (awaited []grid.Shard, err error) {
	var known bool
	waited := b.await(ctx, patience, func(s *control.State) bool {
		if known = s.Version() >= version; known { // this replica may not have the change yet
			awaited, err = s.Awaited(version)
		}
		return known && (len(awaited) == 0 || err != nil)
	})
	if !known {
		return nil, waited
	}
	return awaited, err
}

// awaitOrder gives an event's shards a moment to commit its order. The coordinator goes on regardless.
func (b *Backend) awaitOrder(ctx context.Context, id protocol.EventID) {
	_ = b.await(ctx, DeliveryGrace, func(s *control.State) bool { return s.EventDelivered(id) })
}

// awaitDelivery waits until the shards have committed every change acknowledged so far.
func (b *Backend) awaitDelivery(ctx context.Context) error {
	if err := b.awaitImport(ctx); err != nil {
		return err
	}
	version, _ := peek(b, surely((*control.State).Version))
	return b.await(ctx, loadPatience, func(s *control.State) bool { return s.DeliveredThrough(version) })
}

// await waits for this replica to meet a condition. One that is cut off would never learn of it, so it sends the caller to another server.
func (b *Backend) await(ctx context.Context, patience time.Duration, done func(*control.State) bool) error {
	ctx, cancel := b.Host.WithTimeout(ctx, patience)
	defer cancel()
	for {
		while, stop := b.Host.WithTimeout(ctx, host.Patience)
		err := b.Host.AwaitControl(while, done)
		if stop(); err == nil || ctx.Err() != nil {
			return err
		}
		if !b.Host.HasMajority() {
			if err := b.Host.Sync(ctx, host.ControlGroup); err != nil {
				return err
			}
		}
	}
}

// atHolder asks something of the shard that holds a home. One that does not find it may have yet to get it, or have just
// let it go. So it is believed only if the home had landed there before it was asked, and none has set out since.
func (b *Backend) atHolder(ctx context.Context, home string, ask func(holder grid.Shard) error) error {
	landing, cancel := b.Host.WithTimeout(ctx, DeliveryGrace)
	defer cancel()
	var holder grid.Shard
	var version, lastMove shard.Version
	var landed, stayed bool
	look := func(s *control.State) bool {
		moving, last := s.Moves(home)
		holder, stayed, lastMove = s.Holder(home), landed && last == lastMove, last
		landed = !moving && s.DeliveredTo(holder, version)
		return landed
	}
	for notFound := error(nil); ; {
		_, err := read(ctx, b, func(s *control.State) (bool, error) {
			_, _, err := s.Directory.Home(home)
			version = cmp.Or(version, s.Version())
			return err == nil && look(s), err
		})
		switch {
		case err != nil:
			return err
		case notFound != nil && stayed:
			return notFound
		case notFound != nil && (landing.Err() != nil || b.Host.AwaitControl(landing, look) != nil):
			return schema.Errorf(schema.Unavailable, "home %q is on its way to its transformer's owner; try again shortly", home)
		}
		if notFound = ask(holder); schema.CodeOf(notFound) != schema.NotFound {
			return notFound
		}
	}
}

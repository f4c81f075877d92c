// Package backend answers the operator API from any server. A change becomes a
// control command. A question is answered from this server's replicas once they
// are known to be current, or put to the shards' owners and merged.
//
// The simulators run it too, so it waits and works in parallel only through the host's sched.Scheduler.
package backend

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"northmere.example/rebound/internal/base/sched"
	"northmere.example/rebound/internal/cluster/host"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/cluster/replica/fault"
	"northmere.example/rebound/internal/cluster/setup"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/api"
	"northmere.example/rebound/internal/operate/livefeed"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Backend is one server's api.Backend.
type Backend struct {
	Host *host.Host
	// Server is nil in a simulator, where nothing administers the cluster.
	Server  *host.Server
	Dir     string
	Config  setup.Config
	Secrets setup.Secrets
	Log     *slog.Logger
	// Faults is nil unless the cluster was founded for simulation.
	Faults *Faults
	// SampledHomes, unless zero, is about how many homes an outlook simulates for each figure.
	SampledHomes int
	// GatewayCertificates, if set, returns when those end that gateways have failed to renew.
	GatewayCertificates func() map[string]time.Time
	// GatewayKeys returns the identity.Term.Keys that a gateway last told this server of.
	GatewayKeys func(name string) string

	vouchesUntil atomic.Int64 // on the host's timer: see CheckCaller
	arrival      arrival
	surveys      surveys
	live         livefeed.Feed
	finalReports finals[owner.Report]
	lastParts    lastParts
	finalTotals  finals[*owner.Settled]
	discovered   atomic.Pointer[discovered]
}

// Faults is the disk and the network of a simulation's server.
type Faults struct {
	Disk    *fault.Disk
	Network *fault.Network
}

var _ api.Backend = (*Backend)(nil)

// Now implements api.Operations.
func (b *Backend) Now() time.Time { return b.Host.Clock.Now().Time() }

// read returns what view finds in the control state, once that holds everything acknowledged so far,
// and if the caller still has access then.
func read[T any](ctx context.Context, b *Backend, view func(*control.State) (T, error)) (T, error) {
	err := b.Host.Sync(ctx, host.ControlGroup)
	if err == nil {
		err = b.checkCaller(ctx)
	}
	if err != nil {
		var none T
		return none, err
	}
	return peek(b, view)
}

// peek is read for a caller that has already caught up.
func peek[T any](b *Backend, view func(*control.State) (T, error)) (value T, err error) {
	b.Host.PeekControl(func(s *control.State) { value, err = view(s) })
	return value, err
}

// surely adapts a view that cannot fail.
func surely[T any](view func(*control.State) T) func(*control.State) (T, error) {
	return func(s *control.State) (T, error) { return view(s), nil }
}

// change commits a change that only the control group needs.
func (b *Backend) change(ctx context.Context, by string, change control.Change) error {
	_, err := b.submit(ctx, control.Command{By: by, Change: change})
	return err
}

// each runs work for every shard at once, and returns their errors in order.
func (b *Backend) each(shards []grid.Shard, work func(i int, id grid.Shard) error) []error {
	errs := make([]error, len(shards))
	sched.Each(b.Host, len(shards), func(i int) { errs[i] = work(i, shards[i]) })
	return errs
}

// syncShards is host.Sync for several shards, once each has every call that has been answered.
func (b *Backend) syncShards(ctx context.Context, shards []grid.Shard) error {
	return b.syncEvent(ctx, anyEvent, shards)
}

// syncEvent is syncShards for a reader of one event, whom no other call holds up.
func (b *Backend) syncEvent(ctx context.Context, event protocol.EventID, shards []grid.Shard) error {
	return errors.Join(b.each(shards, func(_ int, id grid.Shard) error {
		if err := b.awaitCalls(ctx, id, event, callPatience); err != nil {
			return err
		}
		return b.Host.Sync(ctx, replica.GroupID(id))
	})...)
}

// shardReply is one owner's part of an answer.
type shardReply struct {
	shard grid.Shard
	*owner.Reply
}

// gather puts one request to several owners. It returns the replies in order and
// counts the shards that were unavailable. It fails if all were, or if any refused.
func (b *Backend) gather(ctx context.Context, shards []grid.Shard, request owner.Request) (replies []shardReply, missing int, err error) {
	return b.gatherEach(ctx, shards, func(grid.Shard) owner.Request { return request })
}

// gatherEach is gather with a request of its own for each shard.
func (b *Backend) gatherEach(ctx context.Context, shards []grid.Shard, request func(grid.Shard) owner.Request) (replies []shardReply, missing int, err error) {
	return b.collect(shards, func(id grid.Shard) (*owner.Reply, error) { return b.ask(ctx, id, request(id)) })
}

// gatherOfEvent is gather for a query about one event, which no other call holds up.
func (b *Backend) gatherOfEvent(ctx context.Context, event protocol.EventID, shards []grid.Shard, query owner.Query) (replies []shardReply, missing int, err error) {
	return b.collect(shards, func(id grid.Shard) (*owner.Reply, error) {
		return b.askOfEvent(ctx, id, event, owner.Request{Query: &query})
	})
}

// asking is a way to get a shard's reply.
type asking func(grid.Shard) (*owner.Reply, error)

// collect is gather, by such a way.
func (b *Backend) collect(shards []grid.Shard, ask asking) (replies []shardReply, missing int, err error) {
	all := make([]*owner.Reply, len(shards))
	errs := b.each(shards, func(i int, id grid.Shard) (err error) {
		all[i], err = ask(id)
		return err
	})
	for i, err := range errs {
		if err == nil {
			replies = append(replies, shardReply{shards[i], all[i]})
		} else if missing++; schema.CodeOf(err) != schema.Unavailable || missing == len(shards) {
			return nil, missing, err
		}
	}
	return replies, missing, nil
}

// gatherAll is gather for an answer that would mislead if a shard were left out.
func (b *Backend) gatherAll(ctx context.Context, shards []grid.Shard, request owner.Request) ([]shardReply, error) {
	ask := func(id grid.Shard) (*owner.Reply, error) { return b.ask(ctx, id, request) }
	replies, missing, err := b.collect(shards, b.whileOthersWork(ctx, len(shards), ask))
	if err == nil && missing > 0 {
		err = errMissing(missing)
	}
	return replies, err
}

// whileOthersWork asks an unavailable shard again, until each of so many has answered once. A takeover can outlast
// host.Patience, and all the planning that the others have done would be lost for want of that one reply.
func (b *Backend) whileOthersWork(ctx context.Context, shards int, ask asking) asking {
	const pause = 250 * time.Millisecond
	var answered atomic.Int64
	allAnswered := make(chan struct{})
	return func(id grid.Shard) (*owner.Reply, error) {
		reply, err := ask(id)
		if answered.Add(1) == int64(shards) {
			close(allAnswered)
		}
		for err != nil && schema.CodeOf(err) == schema.Unavailable && b.Host.Wait(ctx, pause, allAnswered) == sched.Timeout {
			reply, err = ask(id)
		}
		return reply, err
	}
}

func errMissing(shards int) error {
	return schema.Errorf(schema.Unavailable, "%s did not answer; try again", schema.Count(shards, "shard"))
}

// query asks one shard's owner for a view.
func (b *Backend) query(ctx context.Context, id grid.Shard, query owner.Query) (*owner.View, error) {
	reply, err := b.ask(ctx, id, owner.Request{Query: &query})
	if err != nil {
		return nil, err
	}
	return reply.View, nil
}

// reach resolves a scope.
func (b *Backend) reach(ctx context.Context, scope schema.Scope) (control.Reach, error) {
	return read(ctx, b, func(s *control.State) (control.Reach, error) { return s.Directory.Resolve(scope) })
}

// shardOf looks an id up with one of control.Directory's methods.
func shardOf[Row any](ctx context.Context, b *Backend, find func(*control.Directory, string) (Row, grid.Shard, error), id string) (grid.Shard, error) {
	return read(ctx, b, func(s *control.State) (grid.Shard, error) {
		_, shard, err := find(&s.Directory, id)
		return shard, err
	})
}

// yieldAll passes items to yield until it fails.
func yieldAll[T any](items []T, yield func(T) error) error {
	for _, item := range items {
		if err := yield(item); err != nil {
			return err
		}
	}
	return nil
}

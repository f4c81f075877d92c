package host

import (
	"context"
	"slices"
	"time"

	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/schema"
)

// A shard's leader gives out its lease. Among servers the replicas already place the leaders by load, one at a time, so a
// lease goes along when its holder hands the group over. An election moves none: the winner hands the group back.
// Package placement chooses among workers.

const (
	leaseCheck = 200 * time.Millisecond
	// handBackAfter is long enough to find a dead holder silent. A hand-over to one would hold proposals back for a second.
	handBackAfter = 2 * time.Second
)

var errLeaseEnded = schema.Errorf(schema.Conflict, "the lease has ended")

// keepLeases looks after the leases that this server gives out or holds, until ctx ends.
func (h *Host) keepLeases(ctx context.Context) {
	if h.AwaitReady(ctx) != nil {
		return
	}
	for ctx.Err() == nil {
		changed, c := h.Node.Changed(), h.newCensus()
		c.shunFailedStarts()
		heirs := c.heirs()
		for i, g := range h.shards {
			switch t := g.tenure.Load(); {
			case t.term != 0 && t.leasable:
				g.reviewLease(ctx, t, c, heirs[i])
			case t.epoch != 0 && t.holder.Server == c.status.Self:
				g.tendLease(ctx, t)
			}
		}
		h.Wait(ctx, h.UntilBeat(leaseCheck), changed, h.leasing)
	}
}

// reviewLease takes the next step for a shard that this server leads. heir is the worker that it should go to, if any.
func (g *Shard) reviewLease(ctx context.Context, t *tenure, c *census, heir string) {
	h, elsewhere := g.host, t.holder.Server != 0 && t.holder.Server != c.status.Self
	if !t.owned {
		signal(g.wake) // it has no owner here to give it turns, and may need settling
	}
	assign := func(worker string) {
		g.inBackground(ctx, func(ctx context.Context) { g.assign(ctx, t.epoch, c.holderFor(worker)) })
	}
	switch {
	case t.epoch == 0, elsewhere && c.status.Groups[g.id].HandedBy == t.holder.Server:
		assign("")
	case t.holder == shard.Holder{} && (h.control.anyWorkers.Load() || len(c.sighted) > 0) && c.now-h.startedAt < leaseLasts:
		// The cluster has gone back in its history. A worker from before may still send plans that were lost, until its lease runs out.
	case c.lapsed(g, t), heir != "":
		assign(heir)
	case elsewhere && c.now-t.ledSince >= handBackAfter && memberOf(c.status, t.holder.Server).Fit:
		g.inBackground(ctx, func(ctx context.Context) {
			h.with.HandOver(replica.GroupID(g.id), t.holder.Server)
			h.pause(ctx, handBackAfter, h.Node.Changed())
		})
	}
}

// assign makes one attempt to end a lease and begin another. Whatever must precede an owner goes first.
func (g *Shard) assign(ctx context.Context, after uint64, to shard.Holder) (applied bool) {
	g.mu.Lock()
	command := &shard.Command{Epoch: g.term, At: g.state.Clock, Change: &shard.Assign{Holder: to, After: after}}
	due := g.term != 0 && g.state.Lease.Epoch == after
	if due && g.unsettled(g.owner == nil) {
		due = false
		g.settle()
	}
	g.mu.Unlock()
	if applied = due && g.commit(ctx, command); applied && to.Worker != "" {
		g.host.log.Info("gave a shard to a worker", "shard", g.id, "worker", to.Worker)
	}
	return applied
}

// noteRelease takes a holder's word that it has given a lease up.
func (g *Shard) noteRelease(epoch uint64) {
	if g.tenure.Load().epoch == epoch {
		g.released.Store(epoch)
		signal(g.host.leasing)
	}
}

// MoveLease gives a shard to a worker, or to the server that leads it if none is named. It waits until this server has that in its log.
func (h *Host) MoveLease(ctx context.Context, id grid.Shard, worker string) error {
	if _, epoch := h.Shard(id).Lease(); epoch == 0 && worker == "" {
		return nil
	}
	if _, err := h.callLeader(ctx, replica.GroupID(id), &call{Shard: id, Give: &worker}); err != nil {
		return err
	}
	return h.SyncEnrolment(ctx, id)
}

// give is the leader's part in that. The load is not evened out again straight away.
func (g *Shard) give(ctx context.Context, worker string) error {
	t, c := g.tenure.Load(), g.host.newCensus()
	if _, err := c.workerNamed(worker); worker != "" && err != nil {
		return err
	}
	if !t.leasable {
		return schema.Errorf(schema.Conflict, "shard %d has never had a transformer, so it stays on a server", g.id)
	}
	g.host.calmFrom.Store(int64(c.now + workerSettles))
	for to := c.holderFor(worker); t.holder != to; t = g.tenure.Load() {
		if !g.assign(ctx, t.epoch, to) {
			return errNotOwner
		}
	}
	return nil
}

// AwaitRelief waits until a server that has handed its groups over, or a worker that is drained, has lost its leases.
// It waits no longer for a worker that has been resumed.
func (h *Host) AwaitRelief(ctx context.Context, server replica.ServerID, worker string) error {
	holds := func(g *Shard) bool {
		holder := g.tenure.Load().holder
		return holder.Server == server && holder.Worker == worker && (worker != "" || h.Node.Leader(replica.GroupID(g.id)) != server)
	}
	for slices.ContainsFunc(h.shards, holds) && (worker == "" || slices.Contains(*h.control.draining.Load(), worker)) {
		if !h.pause(ctx, retryPause, nil) {
			return ctx.Err()
		}
	}
	return nil
}

// passing goes with a request that the shard's leader has passed on. The holder's copy must have had so many commands of that lease.
type passing struct {
	Epoch   uint64 `wire:"1"`
	Applied uint64 `wire:"2"`
}

// route has the shard's owner answer a request. Requests come to the leader, which passes them on if another holds the lease.
func (g *Shard) route(ctx context.Context, c *call) (*owner.Reply, error) {
	if c.Passed != nil {
		if err := g.awaitApplied(ctx, c.Passed.Epoch, c.Passed.Applied); err != nil {
			return nil, err
		}
	}
	switch t := g.tenure.Load(); {
	case t.epoch != 0 && t.holder != g.host.holder():
		return g.passOn(ctx, t, *c)
	case c.Sent != nil:
		return g.feed(ctx, *c.Request, *c.Sent)
	}
	return g.request(ctx, *c.Request)
}

func (g *Shard) passOn(ctx context.Context, t *tenure, c call) (*owner.Reply, error) {
	h := g.host
	if c.Passed != nil || t.term == 0 || t.holder == (shard.Holder{}) {
		return nil, errNotOwner
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	h.Go(func() { // no answer comes from a holder that is paused
		defer cancel()
		for g.tenure.Load().epoch == t.epoch && h.pause(ctx, retryPause, nil) {
		}
	})
	c.Passed = &passing{Epoch: t.epoch}
	if t.holder.Server != 0 {
		a, err := h.call(ctx, t.holder.Server, &c)
		return a.Reply, err
	}
	if onlyReads(c.Request) { // a worker has no barrier of its own
		if err := h.Node.Barrier(ctx, replica.GroupID(g.id)); err != nil {
			return nil, err
		}
		h.PeekShard(g.id, func(s *shard.State) { c.Passed = &passing{s.Lease.Epoch, s.Lease.Applied} })
	}
	a, err := h.callWorker(ctx, t.holder.Worker, &c)
	return a.Reply, err
}

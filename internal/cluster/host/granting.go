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
		changed, status := h.Node.Changed(), h.Node.Status()
		for _, g := range h.shards {
			switch t := g.tenure.Load(); {
			case t.term != 0 && t.leasable:
				g.reviewLease(ctx, t, status)
			case t.epoch != 0 && t.holder.Server == status.Self:
				g.tendLease(ctx, t)
			}
		}
		h.Wait(ctx, h.UntilBeat(leaseCheck), changed, h.leasing)
	}
}

// reviewLease takes the next step for a shard that this server leads.
func (g *Shard) reviewLease(ctx context.Context, t *tenure, status replica.Status) {
	h := g.host
	if t.holder == h.holder() && !t.spent {
		return
	}
	signal(g.wake) // it has no owner here to give it turns, and may need settling
	switch {
	case t.epoch == 0, g.lapsed(t, status), status.Groups[g.id].HandedBy == t.holder.Server:
		g.inBackground(ctx, func(ctx context.Context) { g.assign(ctx, t.epoch, h.holder()) })
	case h.Elapsed()-t.ledSince >= handBackAfter && memberOf(status, t.holder.Server).Fit:
		g.inBackground(ctx, func(ctx context.Context) {
			h.with.HandOver(replica.GroupID(g.id), t.holder.Server)
			h.pause(ctx, handBackAfter, h.Node.Changed())
		})
	}
}

// lapsed reports whether a lease on a server should end. Slowness ends none while most servers are slow, and silence then takes longer.
func (g *Shard) lapsed(t *tenure, status replica.Status) bool {
	if t.holder.Server == 0 || t.holder.Server == status.Self || g.released.Load() == t.epoch {
		return true
	}
	switch m := memberOf(status, t.holder.Server); {
	case m.Fit:
		return false
	case !status.Overloaded || m.Draining || !m.Connected:
		return true
	case m.Reachable:
		return !m.Ready || !m.Stalling && !m.Congested && !m.Behind
	default:
		return g.host.Elapsed()-t.ledSince >= leaseLasts
	}
}

// memberOf returns the zero value for a server that has left.
func memberOf(status replica.Status, id replica.ServerID) replica.MemberStatus {
	if at := slices.IndexFunc(status.Members, func(m replica.MemberStatus) bool { return m.ID == id }); at >= 0 {
		return status.Members[at]
	}
	return replica.MemberStatus{}
}

// assign makes one attempt to end a lease and begin another. Whatever must precede an owner goes first.
func (g *Shard) assign(ctx context.Context, after uint64, to shard.Holder) (applied bool) {
	g.mu.Lock()
	command := &shard.Command{Epoch: g.term, At: g.state.Clock, Change: &shard.Assign{Holder: to, After: after}}
	due := g.term != 0 && g.state.Lease.Epoch == after && !g.unsettled()
	g.mu.Unlock()
	return due && g.commit(ctx, command)
}

// MoveLease gives a shard to the server that leads it, and waits until this server has that in its log.
func (h *Host) MoveLease(ctx context.Context, id grid.Shard) error {
	if _, epoch := h.Shard(id).Lease(); epoch == 0 {
		return nil
	}
	if _, err := h.callLeader(ctx, replica.GroupID(id), &call{Shard: id, Take: true}); err != nil {
		return err
	}
	return h.SyncEnrolment(ctx, id)
}

// take is the leader's part in that.
func (g *Shard) take(ctx context.Context) error {
	if t, self := g.tenure.Load(), g.host.holder(); t.holder != self && !g.assign(ctx, t.epoch, self) {
		return errNotOwner
	}
	return nil
}

// Holds reports whether any shard's lease, as far as this server knows, is on a server that does not lead it.
func (h *Host) Holds(server replica.ServerID) bool {
	return slices.ContainsFunc(h.shards, func(g *Shard) bool {
		return g.tenure.Load().holder.Server == server && h.Node.Leader(replica.GroupID(g.id)) != server
	})
}

// AwaitRelief waits until a server that has handed its groups over has lost their leases too.
func (h *Host) AwaitRelief(ctx context.Context, server replica.ServerID) error {
	for h.Holds(server) {
		if !h.pause(ctx, retryPause, nil) {
			return ctx.Err()
		}
	}
	return nil
}

// route has the shard's owner answer a request. Requests come to the leader, which passes them on if another holds the lease.
func (g *Shard) route(ctx context.Context, c *call) (*owner.Reply, error) {
	h, t := g.host, g.tenure.Load()
	switch {
	case t.epoch == 0 || t.holder == h.holder():
		if c.Sent != nil {
			return g.feed(ctx, *c.Request, *c.Sent)
		}
		return g.request(ctx, *c.Request)
	case c.Passed || t.term == 0 || t.holder == shard.Holder{}:
		return nil, errNotOwner
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	h.Go(func() { // no answer comes from a holder that is paused
		defer cancel()
		for g.tenure.Load().epoch == t.epoch && h.pause(ctx, retryPause, nil) {
		}
	})
	passed := *c
	passed.Passed = true
	a, err := h.call(ctx, t.holder.Server, &passed)
	return a.Reply, err
}

// noteRelease takes a holder's word that it has given a lease up.
func (g *Shard) noteRelease(epoch uint64) {
	if g.tenure.Load().epoch == epoch {
		g.released.Store(epoch)
		signal(g.host.leasing)
	}
}

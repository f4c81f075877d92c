package host

import (
	"context"
	"time"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/cluster/timekeeper"
	"northmere.example/rebound/internal/state/shard"
)

// This file is a lease as its holder sees it. granting.go has the side of the shard's leader.

// leaseLasts is how long a holder keeps its owner with no sign of a leader. The log refuses a former holder's
// commands whatever it believes, so this only ends its claim on devices.
const leaseLasts = timekeeper.VerdictLasts

// tenure is a shard's lease and leadership, for readers that must not wait for the shard's lock.
type tenure struct {
	holder shard.Holder
	epoch  uint64
	// leasable means that the level allows a lease. devices is the shard's weight.
	leasable bool
	devices  int
	// term is zero unless this node leads, and spent means that its own use of the lease is over.
	term  uint64
	spent bool
	// owned means that an owner runs here. overruled is the state's.
	owned     bool
	overruled uint32
	// since is when this node learned of the lease, and ledSince when it began to lead.
	since, ledSince time.Duration
}

// holder returns this run of this node, as a lease names it.
func (h *Host) holder() shard.Holder {
	return shard.Holder{Server: h.Node.ID(), Worker: h.with.Worker, Run: h.with.Incarnation}
}

// Lease returns who holds a shard as far as this node knows. The epoch is zero while its leader owns it without a lease.
func (g *Shard) Lease() (holder shard.Holder, epoch uint64) {
	t := g.tenure.Load()
	return t.holder, t.epoch
}

// noteTenure follows every change to what a tenure has. The caller holds mu.
func (g *Shard) noteTenure() {
	was, lease := g.tenure.Load(), &g.state.Lease
	now := tenure{
		holder: lease.Holder, epoch: lease.Epoch, leasable: g.state.Level.Has(wire.Format7), devices: len(g.state.Devices),
		term: g.term, spent: g.spent == lease.Epoch, since: was.since, ledSince: was.ledSince,
		owned: g.owner != nil, overruled: g.state.Overruled,
	}
	if now == *was {
		return
	}
	if now.epoch != was.epoch {
		now.since = g.host.Elapsed()
		signal(g.wake)
	}
	if now.term != was.term {
		now.ledSince = g.host.Elapsed()
	}
	g.tenure.Store(new(now))
	signal(g.host.leasing)
}

// entitlement returns the epoch in which this node may own the shard, or zero. The caller holds mu.
func (g *Shard) entitlement() uint64 {
	switch lease := &g.state.Lease; {
	case !g.state.Leased():
		return g.term
	case lease.Holder.Run == 0 || lease.Holder.Run != g.host.with.Incarnation || lease.Epoch == g.spent:
		return 0
	default:
		return lease.Epoch
	}
}

// checkLease drops an owner that has lost its right to the shard, or cannot tell that it has not. The caller holds mu.
func (g *Shard) checkLease() {
	h, epoch := g.host, g.entitlement()
	if epoch != 0 && g.term == 0 && (h.Elapsed()-time.Duration(g.confirmed.Load()) > leaseLasts || h.Node.Astray()) {
		g.spent, epoch = epoch, 0
	}
	if g.owner != nil && epoch != g.epoch {
		g.dismiss()
	}
	if g.estate != nil && g.estate.epoch != epoch {
		g.estate = nil
	}
	g.noteTenure()
}

// dismiss drops the owner for good. Its commands may yet be applied, so the next needs an epoch of its own. The caller holds mu.
func (g *Shard) dismiss() {
	g.host.with.Link.Disown(g.id)
	if g.owner != nil {
		g.spent = g.epoch
	}
	g.retire()
	g.noteTenure()
}

// tendLease looks after a lease that names this server, while it does not lead the shard.
func (g *Shard) tendLease(ctx context.Context, t *tenure) {
	h := g.host
	switch {
	case t.holder != h.holder() || t.spent:
		g.inBackground(ctx, func(ctx context.Context) { g.release(ctx, t.epoch) })
	case h.Node.Leader(replica.GroupID(g.id)) != 0 && h.HasMajority():
		g.confirmed.Store(int64(h.Elapsed()))
	}
}

// release tells the leader that a lease is of no more use. If that is lost, the next look at the lease repeats it.
func (g *Shard) release(ctx context.Context, epoch uint64) {
	if failed := time.Duration(g.failedAt.Load()); failed == 0 || g.host.Elapsed()-failed >= failureRest {
		_, _ = g.askLeader(ctx, &call{Shard: g.id, Release: epoch})
	}
}

// askLeader makes one call to the shard's leader, and gives it up if another is elected.
func (g *Shard) askLeader(ctx context.Context, c *call) (a answer, err error) {
	err = g.host.whileLeading(ctx, replica.GroupID(g.id), func(ctx context.Context, leader replica.ServerID) error {
		a, err = g.host.call(ctx, leader, c)
		return err
	})
	return a, err
}

// inBackground starts a piece of work on the lease, unless the last is still under way.
func (g *Shard) inBackground(ctx context.Context, work func(context.Context)) {
	if !g.tending.CompareAndSwap(false, true) {
		return
	}
	g.host.Go(func() {
		ctx, cancel := g.host.WithTimeout(ctx, leaseLasts)
		defer cancel()
		work(ctx)
		g.host.pause(ctx, retryPause, nil)
		g.tending.Store(false)
		signal(g.host.leasing)
	})
}

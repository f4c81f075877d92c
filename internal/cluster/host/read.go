package host

import (
	"cmp"
	"context"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Sync waits until this server's replica of a group holds everything acknowledged before the call.
func (h *Host) Sync(ctx context.Context, group replica.GroupID) error {
	return h.withLeader(ctx, group, func(ctx context.Context, _ replica.ServerID) error { return h.Node.Barrier(ctx, group) })
}

// SyncEnrolment is Sync for a reader that only asks which homes and devices a shard has had. It stays quick during a call.
func (h *Host) SyncEnrolment(ctx context.Context, id grid.Shard) error {
	group := replica.GroupID(id)
	return h.withLeader(ctx, group, func(ctx context.Context, _ replica.ServerID) error { return h.Node.Skim(ctx, group) })
}

// PeekControl shows the control state as this server has it, which may be stale. Read must be quick and only read.
func (h *Host) PeekControl(read func(*control.State)) {
	h.control.mu.RLock()
	defer h.control.mu.RUnlock()
	read(h.control.state)
}

// PeekShard is PeekControl for a shard.
func (h *Host) PeekShard(id grid.Shard, read func(*shard.State)) {
	g := h.Shard(id)
	g.stateMu.RLock()
	defer g.stateMu.RUnlock()
	read(g.state)
}

// AwaitControl waits until this server's control state meets a condition.
func (h *Host) AwaitControl(ctx context.Context, condition func(*control.State) bool) error {
	for {
		var met bool
		var applied <-chan struct{}
		h.PeekControl(func(s *control.State) { met, applied = condition(s), h.control.applied })
		if met {
			return nil
		}
		if err := h.await(ctx, applied); err != nil {
			return err
		}
	}
}

// Record returns the scanner of this server's copy of a shard's record.
func (h *Host) Record(id grid.Shard) record.Scanner { return h.scanner(replica.GroupID(id)) }

func (h *Host) scanner(group replica.GroupID) record.Scanner {
	return func(start, end []byte, visit func(key, value []byte) error) error {
		var stopped error
		err := h.Node.Scan(group, start, end, func(key, value []byte) bool {
			stopped = visit(key, value)
			return stopped == nil
		})
		return cmp.Or(stopped, err)
	}
}

// HomeChanges returns what imports and operators have changed in a home, from this server's replica.
func (h *Host) HomeChanges(home string) ([]schema.Entry, error) {
	var read func(record.Scanner) ([]schema.Entry, error)
	h.PeekControl(func(s *control.State) { read = s.HomeChanges(home) })
	return read(h.scanner(ControlGroup))
}

// Limits returns the limits of a decided event from this server's replica.
func (h *Host) Limits(id protocol.EventID) (limits control.Limits, err error) {
	err = h.scanner(ControlGroup)(limitsKey(id), limitsKey(id+1), func(_, value []byte) error { return wire.Decode(value, &limits) })
	return limits, err
}

// OnWorkers returns the shards that this server leads and has leased to workers.
func (h *Host) OnWorkers() (shards []grid.Shard) {
	for _, g := range h.shards {
		if t := g.tenure.Load(); t.term != 0 && t.holder.Worker != "" {
			shards = append(shards, g.id)
		}
	}
	return shards
}

// Owned returns the shards that this node owns, and the counters of all its owners since it started.
func (h *Host) Owned() (shards []grid.Shard, total owner.Stats) {
	for _, g := range h.shards {
		g.mu.Lock()
		if g.owner != nil {
			shards = append(shards, g.id)
		}
		total = addStats(total, g.stats())
		g.mu.Unlock()
	}
	return shards, total
}

func addStats(a, b owner.Stats) owner.Stats {
	return owner.Stats{Reports: a.Reports + b.Reports, PlansSent: a.PlansSent + b.PlansSent, BookingsRefused: a.BookingsRefused + b.BookingsRefused}
}

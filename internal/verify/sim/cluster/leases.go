package cluster

import (
	"errors"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
)

// tenures watches one shard's owners from outside, across restores and forced gates too.
type tenures struct {
	// owners has the process that claimed the shard's devices under each lease.
	owners map[uint64]*server
	// granted is the highest epoch of any lease. epoch and number are those of the last owner's command that was let in.
	granted, epoch, number uint64
	// misdated means that a restore on a wrong clock may have taken a later generation than the next will.
	misdated bool
}

// claimed fails the run if two processes have owned the shard under one lease.
func (t *tenures) claimed(by *server, number grid.Shard, epoch uint64) {
	if _, leased := by.host.Shard(number).Lease(); leased == 0 {
		return
	}
	if other := t.owners[epoch]; other != nil && other != by {
		fail("%s and %s both owned shard %d in epoch %d", other.name, by.name, number, epoch)
	}
	if t.owners == nil {
		t.owners = map[uint64]*server{}
	}
	if t.owners[epoch] = by; by.isWorker() {
		by.counts["owner on a worker"]++
	}
}

// applied fails the run if an epoch goes back, or an owner's command is let in out of turn.
func (t *tenures) applied(s *simulation, number grid.Shard, state *shard.State, result *shard.Result) {
	c := result.Command
	switch {
	case errors.Is(result.Err, shard.ErrFenced):
		s.counts["fenced"]++
	case errors.Is(result.Err, shard.ErrRepeated):
		s.counts["repeated"]++
	case is[*shard.Assign](c.Change):
		if state.Lease.Epoch <= t.granted && !t.misdated {
			fail("shard %d was leased in epoch %d, after epoch %d", number, state.Lease.Epoch, t.granted)
		}
		s.note("lease", "shard", number, "epoch", state.Lease.Epoch, "to", state.Lease.Holder)
		t.granted, t.epoch, t.number = state.Lease.Epoch, state.Lease.Epoch, 0
	case c.Number == 0 || !state.Leased():
	case c.Epoch != t.epoch || c.Number <= t.number:
		fail("shard %d took command %d of epoch %d, after command %d of epoch %d", number, c.Number, c.Epoch, t.number, t.epoch)
	default:
		if t.number = c.Number; state.Lease.Holder.Worker != "" {
			countWorkers(s, c.Change)
		}
	}
}

// countWorkers shows that workers do an owner's whole job.
func countWorkers(s *simulation, change shard.Change) {
	switch c := change.(type) {
	case *shard.Book:
		s.counts["booking by a worker"]++
	case *shard.Stray:
		for _, finding := range c.Findings {
			if finding.Cause == shard.LeavesPickup || finding.Cause == shard.FollowsPickup {
				s.counts["pickup's finding by a worker"]++
			}
		}
	}
}

// wentBack follows a restore or a forced gate that lost entries.
func (f *fleet) wentBack(misdated bool) {
	for i := range f.tenures {
		t := &f.tenures[i]
		if t.misdated = t.misdated || misdated; t.misdated {
			clear(t.owners)
		}
	}
}

package host

import (
	"context"

	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/cluster/replica/core"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/schema"
)

// A forced gate shows only as a leap in a group's term. The control group's leader watches for one in any group, and
// commits a new generation. A shard has no owner from its own leap, or from that generation, until it has been overruled.

var errForced = schema.Errorf(schema.Unavailable, "the start-up gate has just been forced, and the cluster has yet to start its new generation; try again")

// forcing returns the command that a leader of the control group must commit before any other, or nil.
func (g *controlGroup) forcing(term uint64) *control.Command {
	h := g.host
	for _, group := range h.Node.Status().Groups {
		term = max(term, group.Term)
	}
	forced := &control.Forced{Since: g.forcedTerm.Load(), Term: term, Generation: generationAt(core.ForcedAt(term))}
	if !core.ForcedSince(forced.Since, term) {
		return nil
	}
	for id := range grid.Shard(len(h.shards)) {
		h.PeekShard(id+1, func(s *shard.State) {
			if forced.Generation = max(forced.Generation, s.Generation+1); len(s.Events) > 0 {
				forced.LastEvent = max(forced.LastEvent, s.Events[len(s.Events)-1].Event)
			}
		})
	}
	return &control.Command{At: h.commandTime(), Change: forced}
}

// unsettled reports whether the shard must commit something before it may have an owner, or a new one. The caller holds mu.
func (g *Shard) unsettled(newOwner bool) bool {
	return g.failed || g.needsRaising() || g.host.wentBackSince(g.state.Overruled, g.term) || newOwner && (g.mayDateDoubt() || g.state.Forgotten() != nil)
}

// wentBackSince reports whether the cluster has gone back in its history since a shard that is led in a term was last overruled.
func (h *Host) wentBackSince(overruled uint32, term uint64) bool {
	return core.ForcedSince(h.control.forcedTerm.Load(), term) || overruled != h.control.overruled.Load()
}

// mayDateDoubt reports whether a DateDoubt is due. An owner stays on meanwhile, with what devices have told it, but grants nothing.
func (g *Shard) mayDateDoubt() bool {
	return g.state.DoubtUndated && g.clock.Trusted() && !g.host.control.undated.Load()
}

// settle makes one attempt at that, in the background. The caller holds mu.
func (g *Shard) settle() {
	if g.settling {
		return
	}
	g.settling = true
	h, term, failed, old := g.host, g.term, g.failed, g.needsRaising()
	h.Go(func() {
		ctx, cancel := h.WithTimeout(context.Background(), askTimeout)
		defer cancel()
		mended := false
		if failed {
			// The next owner numbers its commands afresh, so it waits for an entry that follows the last one's.
			h.pause(ctx, failureRest, nil)
			mended = g.commitNothing(ctx, term)
		} else if old {
			g.commitNothing(ctx, term) // any entry raises the level
		} else if change := g.settlement(ctx, term); change != nil {
			g.commit(ctx, &shard.Command{Epoch: term, At: g.clock.Now(), Change: change})
		}
		h.pause(ctx, retryPause, nil)
		g.mu.Lock()
		defer g.mu.Unlock()
		g.settling, g.failed = false, g.failed && !mended
		signal(h.leasing)
		signal(g.wake)
	})
}

// commitNothing is commit for an entry that changes nothing, not even the shard's time.
func (g *Shard) commitNothing(ctx context.Context, term uint64) bool {
	nothing := &shard.Command{Epoch: term, Change: new(shard.Reports)}
	g.host.PeekShard(g.id, func(s *shard.State) { nothing.At = s.Clock })
	return g.commit(ctx, nothing)
}

// commit proposes a command that is no owner's, and reports whether it was applied.
func (g *Shard) commit(ctx context.Context, command *shard.Command) bool {
	var failure error
	done := make(chan struct{})
	g.host.submit(replica.GroupID(g.id), command.Epoch, command, func(_ any, err error) {
		failure = err
		close(done)
	})
	return g.host.await(ctx, done) == nil && failure == nil
}

// settlement returns the change that the shard needs next, or nil while the control group has yet to start the generation.
func (g *Shard) settlement(ctx context.Context, term uint64) (change shard.Change) {
	if g.host.Node.Barrier(ctx, ControlGroup) != nil {
		return nil
	}
	var forgotten *shard.Forgotten
	g.host.PeekControl(func(c *control.State) {
		g.host.PeekShard(g.id, func(s *shard.State) {
			switch {
			case core.ForcedSince(c.ForcedTerm(), term):
			case s.Overruled != c.Overruled():
				overrule := c.Overrule(g.id, s, true)
				overrule.Forced, change = true, overrule // a restore overrules the shards before they start
			case s.DoubtUndated && g.clock.Trusted() && !c.SuspensionsUndated():
				change = c.DateDoubt(g.id)
			default:
				forgotten = s.Forgotten()
			}
		})
	})
	if forgotten == nil {
		return change
	}
	remind, err := forgotten.Read(g.host.Record(g.id))
	if err != nil {
		g.host.log.Error("could not read silent devices' last plans from the record", "shard", g.id, "error", err)
		if g.host.Elapsed()-g.tenure.Load().ledSince < modelsPatience { // the shard is reminded only once, but cannot wait for ever
			return nil
		}
	}
	return remind
}

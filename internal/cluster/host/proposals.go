package host

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/cluster/trace"
	"northmere.example/rebound/internal/state/shard"
)

// An owner outlasts its shard's leader, so the host keeps each proposal until it or a later one is applied, and offers
// it to each new leader. The state refuses a number that is not above the last, so a repeat or a straggler does no harm.

// batchBytes is about the most that one call to a leader carries.
const batchBytes = 8 << 20

// outgoing is a proposal of the present owner that has yet to be applied here.
type outgoing struct {
	command *shard.Command
	// offers counts the times that it has been given to a log. term is the last in which that was this server's own.
	offers int
	term   uint64
	// committed means that another server has said so.
	committed bool
	span      *trace.Span
}

// proposals is an owner's encoded commands, in order, for the leader to log.
type proposals struct {
	Holder  shard.Holder `wire:"1"`
	Epoch   uint64       `wire:"2"`
	Entries [][]byte     `wire:"3"`
}

// offer gives the outbox to this server's own log, or has it forwarded. The caller holds mu.
func (g *Shard) offer() {
	if g.term == 0 {
		if !g.forwarding && len(g.outbox) > 0 && !g.outbox[len(g.outbox)-1].committed {
			g.forwarding = true
			g.host.Go(g.forward)
		}
		return
	}
	for _, p := range g.outbox {
		if p.term == g.term || p.committed {
			continue
		}
		p.term, p.offers = g.term, p.offers+1
		g.host.submit(replica.GroupID(g.id), g.term, p.command, func(refusal any, err error) {
			if refusal != nil || err != nil && !errors.Is(err, replica.ErrUnknownOutcome) {
				g.refused(p, err)
			}
		})
	}
}

// refused takes the word of this server's log that it will not apply a proposal. If another log has had it too, that settles nothing.
func (g *Shard) refused(p *outgoing, why error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case g.state.Leased() && errors.Is(why, replica.ErrNotLeader):
	case p.offers > 1 && errors.Is(why, replica.ErrBusy):
		p.term = 0
	default:
		g.drop(p)
	}
}

// drop tells the owner that a proposal will never be applied. The caller holds mu.
func (g *Shard) drop(p *outgoing) {
	defer g.survive()
	if at := slices.Index(g.outbox, p); at >= 0 {
		g.outbox = slices.Delete(g.outbox, at, at+1)
		g.owner.Dropped(g.now(), p.command)
	}
}

// concluded forgets the proposals that an applied command has settled. The caller holds mu.
func (g *Shard) concluded(command *shard.Command) {
	if command.Epoch == g.epoch {
		g.outbox = slices.DeleteFunc(g.outbox, func(p *outgoing) bool {
			if p.command.Number == command.Number {
				p.span.End()
			}
			return p.command.Number <= command.Number
		})
	}
}

// forward sends the outbox to the leader. One batch is committed before the next leaves, which keeps their order.
func (g *Shard) forward() {
	for {
		ctx, batch := g.nextBatch()
		if len(batch) == 0 {
			return
		}
		if g.forwardBatch(ctx, batch) != nil {
			g.host.pause(ctx, retryPause, g.host.Node.Changed())
		}
	}
}

// nextBatch returns what the leader may lack, and the life of the owner that proposed it. If there is nothing, the forwarding ends.
func (g *Shard) nextBatch() (_ context.Context, batch []*outgoing) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, p := range g.outbox {
		if g.term == 0 && !p.committed {
			batch, p.offers = append(batch, p), p.offers+1
		}
	}
	g.forwarding = len(batch) > 0
	return g.owning, batch
}

func (g *Shard) forwardBatch(ctx context.Context, batch []*outgoing) error {
	ctx, cancel := g.host.WithTimeout(ctx, askTimeout)
	defer cancel()
	sent, bytes := &proposals{Holder: g.host.holder(), Epoch: batch[0].command.Epoch}, 0
	for _, p := range batch {
		data, err := encodeEntry(p.command)
		if err == nil && len(data) > replica.MaxEntryBytes {
			err = fmt.Errorf("it has %d bytes, which is over the limit", len(data))
		}
		if err != nil {
			g.host.log.Error("did not propose a command", "shard", g.id, "error", err)
			g.mu.Lock()
			defer g.mu.Unlock()
			g.drop(p)
			return nil
		}
		if sent.Entries, bytes = append(sent.Entries, data), bytes+len(data); bytes > batchBytes {
			break
		}
	}
	if _, err := g.askLeader(ctx, &call{Shard: g.id, Proposals: sent}); err != nil {
		return err
	}
	g.mu.Lock()
	for _, p := range batch[:len(sent.Entries)] {
		p.committed = true
	}
	g.mu.Unlock()
	// A follower may have put off applying them.
	return g.host.Node.Barrier(ctx, replica.GroupID(g.id))
}

// accept logs a holder's proposals, and returns once they are applied.
func (g *Shard) accept(ctx context.Context, sent *proposals) error {
	var failure error
	left, done := len(sent.Entries), make(chan struct{})
	g.mu.Lock()
	err := g.vouch(sent.Holder, sent.Epoch)
	for i := 0; err == nil && i < len(sent.Entries); i++ {
		g.host.Node.Submit(replica.GroupID(g.id), g.term, sent.Entries[i], func(_ any, err error) {
			g.mu.Lock()
			defer g.mu.Unlock()
			if failure, left = errors.Join(failure, err), left-1; left == 0 {
				close(done)
			}
		})
	}
	g.mu.Unlock()
	if err != nil || len(sent.Entries) == 0 {
		return err
	}
	if err := g.host.await(ctx, done); err != nil {
		return err
	}
	return failure
}

// vouch fails unless this server leads the shard, and a lease is the present one. After a forced gate the log may still
// name a holder whose copy has entries that were lost, so that waits for the Overrule that ends its lease. The caller holds mu.
func (g *Shard) vouch(holder shard.Holder, epoch uint64) error {
	switch lease := &g.state.Lease; {
	case g.term == 0 || g.host.wentBackSince(g.state.Overruled, g.term):
		return errNotOwner
	case lease.Holder != holder || lease.Epoch != epoch:
		return errLeaseEnded
	}
	return nil
}

package host

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"northmere.example/rebound/internal/base/sched"
	"northmere.example/rebound/internal/cluster/trace"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// processors shares those of a server among the errands of all its shards: by rank, then evenly among the shards, and then the largest first,
// so that a call does not end with one processor at work on it.
type processors struct {
	count func() int

	mu               sync.Mutex
	working, waiting []*claim
}

// claim is one errand's on a processor. It gets a token each time that it is given one.
type claim struct {
	shard   grid.Shard
	rank    func() owner.Rank
	homes   int
	granted chan struct{}
}

func (p *processors) claim(shard grid.Shard, rank func() owner.Rank, homes int) *claim {
	p.mu.Lock()
	defer p.mu.Unlock()
	c := &claim{shard, rank, homes, make(chan struct{}, 1)}
	p.waiting = append(p.waiting, c)
	p.grant()
	return c
}

// giveWay passes a claim's processor to a more pressing one, if any is waiting, and reports whether it did.
func (p *processors) giveWay(c *claim) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !slices.ContainsFunc(p.waiting, func(other *claim) bool { return other.rank() < c.rank() }) {
		return false
	}
	p.working, p.waiting = without(p.working, c), slices.Insert(p.waiting, 0, c)
	p.grant()
	return true
}

// release ends a claim, whether or not it has a processor.
func (p *processors) release(c *claim) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.working, p.waiting = without(p.working, c), without(p.waiting, c)
	p.grant()
}

func (p *processors) grant() {
	for len(p.waiting) > 0 && len(p.working) < p.count() {
		// A shard takes its errands' snapshots and books their results one at a time, so many of one shard would wait for each other.
		working := map[grid.Shard]int{}
		for _, c := range p.working {
			working[c.shard]++
		}
		next := slices.MinFunc(p.waiting, func(a, b *claim) int {
			return cmp.Or(int(a.rank()-b.rank()), working[a.shard]-working[b.shard], b.homes-a.homes)
		})
		p.working, p.waiting = append(p.working, next), without(p.waiting, next)
		signal(next.granted)
	}
}

func without(claims []*claim, c *claim) []*claim {
	return slices.DeleteFunc(claims, func(other *claim) bool { return other == c })
}

// aheadOfPlanning does a step of a takeover on a processor that planners have given up for it. While a shard has no owner, nothing of it can be planned.
// Views give way too, since they would otherwise keep half of the processors.
func (g *Shard) aheadOfPlanning(ctx context.Context, step func()) {
	defer g.host.viewers.narrow()()
	c := g.host.processors.claim(g.id, func() owner.Rank { return owner.Emergency - 1 }, 0)
	defer g.host.processors.release(c)
	if g.host.await(ctx, c.granted) == nil {
		step()
	}
}

// runErrands has a new owner's errands run until it is retired. The caller holds mu.
func (g *Shard) runErrands() {
	h, of := g.host, g.owner
	ctx, cancel := context.WithCancel(context.Background())
	g.owning, g.endErrands = ctx, cancel
	if h.with.ShardErrand != nil {
		of.SetAside(func(e *owner.Errand) { h.with.ShardErrand(g.id, e) })
		return
	}
	of.SetAside(func(e *owner.Errand) {
		c, span := h.processors.claim(g.id, e.Rank, e.Homes()), h.with.Trace.Begin("", int(g.id))
		h.Go(func() {
			end := g.work(ctx, e, c, span)
			h.processors.release(c)
			g.handIn(ctx, func(now protocol.Instant) {
				end(now)
				span.Step(trace.Turn)
				span.End()
			})
		})
	})
}

// work does an errand once it has a processor, and returns how to end it.
func (g *Shard) work(ctx context.Context, e *owner.Errand, c *claim, span *trace.Span) (end func(protocol.Instant)) {
	h := g.host
	granted := func() bool {
		defer span.Step(trace.Processor)
		return h.await(ctx, c.granted) == nil
	}
	begin := func(now protocol.Instant) {
		describeErrand(span, e)
		e.Begin(now)
		span.Step(trace.Turn)
	}
	if !granted() || h.await(ctx, g.handIn(ctx, begin)) != nil || ctx.Err() != nil {
		return e.End
	}
	defer span.Step(trace.Work)
	var done effort
	since := h.Elapsed()
	pause := func(devices int) bool {
		span.Simulating(devices)
		done.devices, done.took = done.devices+float64(devices), done.took+float64(h.Elapsed()-since)
		defer func() { since = h.Elapsed() }()
		h.Worked(ctx, sched.Step)
		return ctx.Err() == nil && (!h.processors.giveWay(c) || granted())
	}
	defer func() {
		if done.took += float64(h.Elapsed() - since); done.devices >= float64(e.Homes()) { // the rest is mostly fitting
			h.efforts.add(done)
		}
	}()
	if fail := g.try(func() { e.Work(pause) }); fail != nil {
		return func(protocol.Instant) { fail() }
	}
	if e.Rank() == owner.Preview {
		h.Worked(ctx, sched.Bulk)
	}
	return e.End
}

// handIn has the next turn take a step of an errand, unless its owner has gone by then.
func (g *Shard) handIn(ctx context.Context, step func(protocol.Instant)) (taken <-chan struct{}) {
	g.mu.Lock()
	defer g.mu.Unlock()
	done := make(chan struct{})
	g.errands = append(g.errands, func(_ *owner.Owner, now protocol.Instant) {
		if ctx.Err() == nil {
			step(now)
			close(done)
		}
	})
	signal(g.wake)
	return done
}

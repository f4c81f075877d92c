package host

import (
	"context"
	"slices"
	"sync"

	"northmere.example/rebound/internal/state/shard"
)

// line lets only a few shards at once read their models for a takeover, or work on views. The rest wait here,
// with no lock held, so they go on applying entries, and one that loses the lead meanwhile reads nothing.
type line struct {
	mu sync.Mutex
	// places is zero for no limit.
	places          int
	running, queued []*Shard
	// pressing counts those at the head of the queue that have an event to see to.
	pressing int
	// narrowed counts those who have asked that only one go ahead at a time.
	narrowed int
}

// admit reports whether a shard may go ahead now. If not, it is woken when that may have changed.
func (l *line) admit(g *Shard, pressing bool) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if slices.Contains(l.running, g) || l.places == 0 {
		return true
	}
	if !slices.Contains(l.queued, g) {
		l.queued = append(l.queued, g)
	}
	if i := slices.Index(l.queued, g); pressing && i >= l.pressing {
		l.queued = slices.Insert(slices.Delete(l.queued, i, i+1), l.pressing, g)
		l.pressing++
	}
	l.fill(g)
	return slices.Contains(l.running, g)
}

// leave gives up a shard's place, or its wait for one.
func (l *line) leave(g *Shard) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if slices.Contains(l.queued[:l.pressing], g) {
		l.pressing--
	}
	same := func(other *Shard) bool { return other == g }
	l.running, l.queued = slices.DeleteFunc(l.running, same), slices.DeleteFunc(l.queued, same)
	l.fill(g)
}

// narrow lets only one shard go ahead at a time, until widen is called.
func (l *line) narrow() (widen func()) {
	add := func(n int) {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.narrowed += n
		l.fill(nil)
	}
	add(1)
	return func() { add(-1) }
}

func (l *line) fill(awake *Shard) {
	for len(l.queued) > 0 && len(l.running) < l.places && (l.narrowed == 0 || len(l.running) == 0) {
		next := l.queued[0]
		l.running, l.queued, l.pressing = append(l.running, next), l.queued[1:], max(0, l.pressing-1)
		if next != awake {
			signal(next.wake)
		}
	}
}

// admittedTurn is Turn, less a takeover or views for which the shard must wait in line.
func (g *Shard) admittedTurn(ctx context.Context, onBeat bool) (owned, worked bool) {
	h := g.host
	g.turnBegan.Store(int64(h.Elapsed()))
	defer g.turnBegan.Store(0)
	due, pressing := g.takeoverDue()
	if due {
		h.viewers.leave(g) // or its place would stand empty for as long as the takeover
	}
	if due && !h.takeovers.admit(g, pressing) {
		return false, false
	}
	defer h.takeovers.leave(g)
	viewing := due || len(g.optional.queue) > 0 && h.viewers.admit(g, false)
	if viewing {
		defer h.viewers.leave(g)
	}
	if !due {
		return g.takeTurn(onBeat, viewing)
	}
	g.aheadOfPlanning(ctx, func() {
		g.readEstate()
		owned, worked = g.takeTurn(onBeat, viewing)
	})
	return owned, worked
}

// takeoverDue first drops an owner whose models are dated by the time before a leap, or that stood in for some which have turned up.
func (g *Shard) takeoverDue() (due, pressing bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.checkLease(); g.owner != nil && (g.jumps != g.host.clockJumps() || g.estate.relievesStandIn()) && !g.owner.Proposing() {
		if g.host.isWorker() { // it has not kept the rows that the next would start from
			g.dismiss()
		}
		g.retire()
	}
	if g.owner != nil || g.entitlement() == 0 {
		return false, false
	}
	now := g.clock.Now().Minute()
	return true, slices.ContainsFunc(g.state.Events, func(e *shard.Event) bool { return max(e.End, e.PlansEnd) > now })
}

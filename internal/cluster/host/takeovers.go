package host

import (
	"slices"
	"sync"

	"northmere.example/rebound/internal/state/shard"
)

// takeovers lets only a few shards read their models at once. The rest wait here, with no lock held,
// so they go on applying entries, and one that loses the lead meanwhile reads nothing.
type takeovers struct {
	mu sync.Mutex
	// places is zero for no limit.
	places          int
	running, queued []*Shard
	// pressing counts those at the head of the queue that have an event to see to.
	pressing int
}

// admit reports whether a shard may take over now. If not, it is woken when that may have changed.
func (t *takeovers) admit(g *Shard, pressing bool) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if slices.Contains(t.running, g) || t.places == 0 {
		return true
	}
	if !slices.Contains(t.queued, g) {
		t.queued = append(t.queued, g)
	}
	if i := slices.Index(t.queued, g); pressing && i >= t.pressing {
		t.queued = slices.Insert(slices.Delete(t.queued, i, i+1), t.pressing, g)
		t.pressing++
	}
	t.fill(g)
	return slices.Contains(t.running, g)
}

// leave gives up a shard's place, or its wait for one.
func (t *takeovers) leave(g *Shard) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if slices.Contains(t.queued[:t.pressing], g) {
		t.pressing--
	}
	same := func(other *Shard) bool { return other == g }
	t.running, t.queued = slices.DeleteFunc(t.running, same), slices.DeleteFunc(t.queued, same)
	t.fill(g)
}

func (t *takeovers) fill(awake *Shard) {
	for len(t.queued) > 0 && len(t.running) < t.places {
		next := t.queued[0]
		t.running, t.queued, t.pressing = append(t.running, next), t.queued[1:], max(0, t.pressing-1)
		if next != awake {
			signal(next.wake)
		}
	}
}

// admittedTurn is Turn, unless that would be a takeover which must wait.
func (g *Shard) admittedTurn(onBeat bool) (owned, worked bool) {
	if due, pressing := g.takeoverDue(); due && !g.host.takeovers.admit(g, pressing) {
		return false, false
	}
	defer g.host.takeovers.leave(g)
	return g.Turn(onBeat)
}

func (g *Shard) takeoverDue() (due, pressing bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.owner != nil || g.term == 0 {
		return false, false
	}
	now := g.clock.Now().Minute()
	return true, slices.ContainsFunc(g.state.Events, func(e *shard.Event) bool { return max(e.End, e.PlansEnd) > now })
}

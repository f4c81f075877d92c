package host

import (
	"context"
	"maps"
	"sync"
	"time"

	"northmere.example/rebound/internal/decide/owner"
)

const (
	lendTimeout = 30 * time.Second
	// rowsPatience is how long a takeover waits for saved models. An entry's rows are stored just after it is applied.
	rowsPatience = 2 * time.Second
)

// ModelsLostMessage is logged at a takeover that has given up on some saved models.
const ModelsLostMessage = "could not read a shard's saved models, so its owner starts from cautious ones"

// loans holds the latest that this server has of each of a shard's sections.
type loans struct {
	mu     sync.Mutex
	latest map[int32]*owner.Loan
}

func (l *loans) take(loan *owner.Loan) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.latest == nil {
		l.latest = map[int32]*owner.Loan{}
	}
	l.latest[loan.Section] = loan
}

// Loans returns those that this server holds, by section.
func (g *Shard) Loans() map[int32]*owner.Loan {
	g.loans.mu.Lock()
	defer g.loans.mu.Unlock()
	return maps.Clone(g.loans.latest)
}

// ForgetLoans does to them what a restart would, for a host that stands for every server.
func (g *Shard) ForgetLoans() {
	g.loans.mu.Lock()
	defer g.loans.mu.Unlock()
	clear(g.loans.latest)
}

// lend gives a loan to every server in reach. One that misses it has the last lasting save.
func (g *Shard) lend(loan *owner.Loan) {
	h := g.host
	g.loans.take(loan)
	for _, m := range h.Node.Status().Members {
		if m.Reachable && m.ID != h.Node.ID() {
			h.Go(func() {
				ctx, cancel := h.WithTimeout(context.Background(), lendTimeout)
				defer cancel()
				_, _ = h.call(ctx, m.ID, &call{Shard: g.id, Loan: loan})
			})
		}
	}
}

// inherit reads what earlier owners have learned, and reports whether to take over with it. The caller holds mu.
func (g *Shard) inherit() (owner.Inheritance, bool) {
	from, now := owner.Inherit(g.state, g.host.Record(g.id), g.Loans(), g.now(), g.host.with.SideBySide), g.host.Elapsed()
	if from.Err != nil && g.readUntil == 0 {
		g.readUntil = now + rowsPatience
	}
	if from.Err != nil && now < g.readUntil {
		g.host.Go(func() {
			g.host.pause(context.Background(), retryPause, nil)
			signal(g.wake)
		})
		return from, false
	}
	if g.readUntil = 0; from.Err != nil {
		g.host.log.Error(ModelsLostMessage, "shard", g.id, "error", from.Err)
	}
	return from, true
}

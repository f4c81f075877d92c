package host

import (
	"context"
	"maps"
	"sync"
	"time"

	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/decide/owner"
)

const lendTimeout = 30 * time.Second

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
	g.loans.take(loan)
	g.host.tellServers(&call{Shard: g.id, Loan: loan})
}

// tellServers makes a call to every other server in reach, and waits for none.
func (h *Host) tellServers(c *call) {
	for _, id := range h.otherServers() {
		h.Go(func() {
			ctx, cancel := h.WithTimeout(context.Background(), lendTimeout)
			defer cancel()
			_, _ = h.call(ctx, id, c)
		})
	}
}

func (h *Host) otherServers() (inReach []replica.ServerID) {
	for _, m := range h.Node.Status().Members {
		if m.Reachable && m.ID != h.Node.ID() {
			inReach = append(inReach, m.ID)
		}
	}
	return inReach
}

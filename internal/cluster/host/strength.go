package host

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"northmere.example/rebound/internal/base/sched"
	"northmere.example/rebound/internal/state/shard"
)

// A call ends with its slowest worker, so each is given devices by how fast it can plan. journal/where-six-million-devices-wait.md has the figures.

const (
	strengthLook = 5 * time.Second
	// stolenMemory is about how long a busy neighbour is remembered. Most stay for minutes.
	stolenMemory = 3 * time.Minute
	// strengthStep is the least change that is told, since each one moves shards.
	strengthStep = 1.25
	// The cost of planning is that of the last costMemory devices simulated, which span several kinds of work, and is not told for under costSample.
	// They fade over costFades.
	costMemory = 1e7
	costSample = 2e5
	costFades  = 10 * time.Minute
)

// strength is how many cores' worth of planning a virtual machine gets from its host.
type strength struct {
	cores  int
	stolen float64 // the share of their time, lately
	told   float64
}

// observe takes the share that was stolen since the last look, and returns what to tell the servers.
func (s *strength) observe(stolen float64, mayChange bool) float64 {
	s.stolen += (stolen - s.stolen) * float64(strengthLook) / float64(stolenMemory)
	now := float64(s.cores) * leftBy(s.stolen)
	if s.told == 0 || mayChange && max(now/s.told, s.told/now) >= strengthStep {
		s.told = now
	}
	// A machine that has recovered would otherwise stay up to a step short.
	if whole := float64(s.cores); mayChange && now*math.Sqrt(strengthStep) >= whole {
		s.told = whole
	}
	return s.told
}

// effort is some planning: the devices simulated, and the nanoseconds that took.
type effort struct{ devices, took float64 }

// efforts gathers what a node's planners have done since it was last taken.
type efforts struct {
	mu  sync.Mutex
	sum effort
}

func (e *efforts) add(more effort) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.sum = effort{e.sum.devices + more.devices, e.sum.took + more.took}
}

func (e *efforts) take() (sum effort) {
	e.mu.Lock()
	defer e.mu.Unlock()
	sum, e.sum = e.sum, effort{}
	return sum
}

// cost is how slow a worker's cores are, which only its own planning shows: a neighbour may fill the caches and steal nothing.
type cost struct {
	lately effort
	told   float64
}

// observe takes the planning since the last look, and the share that was stolen meanwhile. It returns what to tell the servers.
func (c *cost) observe(done effort, stolen float64, mayChange bool) float64 {
	kept := max(0, 1-done.devices/costMemory-float64(strengthLook)/float64(costFades))
	c.lately = effort{kept*c.lately.devices + done.devices, kept*c.lately.took + done.took*leftBy(stolen)}
	switch now := c.lately.took / max(c.lately.devices, 1); {
	case !mayChange:
	case c.lately.devices < costSample:
		c.told = 0
	case c.told == 0 || max(now/c.told, c.told/now) >= math.Sqrt(strengthStep):
		c.told = now
	}
	return c.told
}

// leftBy returns the share of its speed that a machine keeps. A neighbour that takes a share of the time
// slows the rest by about as much, through the caches and each core's other thread.
func leftBy(stolen float64) float64 { return (1 - stolen) * (1 - stolen) }

// stolenTime returns the seconds that the machine's processors have lost to its host, and all that they have had. Both are zero without /proc.
func stolenTime() (stolen, all float64) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0
	}
	stat, _ := proc.Stat()
	t := stat.CPUTotal
	return t.Steal, t.User + t.Nice + t.System + t.IRQ + t.SoftIRQ + t.Iowait + t.Idle + t.Steal
}

// watchStrength leaves both as they are during a cut, which a takeover would measure more roughly.
func (w *WorkerProcess) watchStrength(ctx context.Context) {
	s, c, share := strength{cores: sched.Cores}, cost{}, 0.0
	for stolen, all := stolenTime(); ; {
		mayChange := !slices.ContainsFunc(w.shards, (*Shard).cutting)
		w.strength.Store(uint32(100 * s.observe(share, mayChange)))
		w.cost.Store(uint32(c.observe(w.efforts.take(), share, mayChange)))
		if !w.pause(ctx, strengthLook, nil) {
			return
		}
		stolenNow, allNow := stolenTime()
		share, stolen, all = min(max(stolenNow-stolen, 0)/max(allNow-all, 1), 1), stolenNow, allNow
	}
}

func (g *Shard) cutting() (is bool) {
	now := g.clock.Now().Minute()
	g.host.PeekShard(g.id, func(s *shard.State) {
		is = slices.ContainsFunc(s.Events, func(e *shard.Event) bool { return e.Stage == shard.Admitted && e.Cut().Has(now) })
	})
	return is
}

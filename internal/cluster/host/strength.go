package host

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"northmere.example/rebound/internal/base/sched"
	"northmere.example/rebound/internal/state/shard"
)

// A call ends with its slowest worker, so each is given devices by how fast it can plan. journal/where-six-million-devices-wait.md has the figures.

const (
	strengthLook = 5 * time.Second
	// stolenMemory is about how long a busy neighbour is remembered. Most stay for minutes.
	stolenMemory = time.Minute
	// strengthStep is the least change that is told, since each one moves shards.
	strengthStep = 1.25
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
	// A neighbour that takes a share of the time slows the rest by about as much, through the caches and each core's other thread.
	now := float64(s.cores) * (1 - s.stolen) * (1 - s.stolen)
	if s.told == 0 || mayChange && max(now/s.told, s.told/now) >= strengthStep {
		s.told = now
	}
	// A machine that has recovered would otherwise stay up to a step short.
	if whole := float64(s.cores); mayChange && now*math.Sqrt(strengthStep) >= whole {
		s.told = whole
	}
	return s.told
}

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

// watchStrength leaves it as it is during a cut, which a takeover would measure more roughly.
func (w *WorkerProcess) watchStrength(ctx context.Context) {
	s, share := strength{cores: sched.Cores}, 0.0
	for stolen, all := stolenTime(); ; {
		w.strength.Store(uint32(100 * s.observe(share, !slices.ContainsFunc(w.shards, (*Shard).cutting))))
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

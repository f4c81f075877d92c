package gateway

import (
	"context"
	"runtime/debug"
	"sync/atomic"
	"time"
)

// A gateway's garbage comes from handshakes and plans, and so in bursts. Room for
// it saves the processor just when that is short, and is wasted for the rest of the day.
const (
	calmGCPercent = 30
	busyGCPercent = 50
	// A gateway is busy once a period has had a handshake or a plan for every
	// busyShare connections, and at least leastBusyWork, until a period has fewer.
	workPeriod    = 4 * time.Second
	busyShare     = 100
	leastBusyWork = 100
)

// collector notices when a gateway becomes busy, and when it calms down.
type collector struct {
	connections func() int
	allowance   atomic.Int64 // the work that would make this period busy, less what it has had
	stirred     chan struct{}
}

func newCollector(connections func() int) *collector {
	c := &collector{connections: connections, stirred: make(chan struct{}, 1)}
	c.beginPeriod()
	return c
}

// beginPeriod reports whether the last period was calm.
func (c *collector) beginPeriod() bool {
	return c.allowance.Swap(int64(max(leastBusyWork, c.connections()/busyShare))) > 0
}

// note counts a handshake or a plan.
func (c *collector) note() {
	if c.allowance.Add(-1) == 0 {
		select {
		case c.stirred <- struct{}{}:
		default:
		}
	}
}

// watch calls busy and calm in turn.
func (c *collector) watch(ctx context.Context, busy, calm func()) {
	periods := time.NewTicker(workPeriod)
	defer periods.Stop()
	for isBusy := false; ; {
		select {
		case <-c.stirred:
			if !isBusy {
				isBusy = true
				busy()
			}
		case <-periods.C:
			if c.beginPeriod() && isBusy {
				isBusy = false
				calm()
			}
		case <-ctx.Done():
			return
		}
	}
}

// TuneCollector sets the garbage collector to suit the gateway's load, until ctx ends.
// It is for a process that is only this gateway.
func (g *Gateway) TuneCollector(ctx context.Context) {
	debug.SetGCPercent(calmGCPercent)
	g.collector.watch(ctx, func() { debug.SetGCPercent(busyGCPercent) }, func() {
		debug.FreeOSMemory()
		debug.SetGCPercent(calmGCPercent)
	})
}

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
	calmGCPercent = 20
	busyGCPercent = 100
	// A gateway is busy from so many logins or plans in one period, until a period has fewer.
	busyWork   = 100
	workPeriod = 4 * time.Second
)

// collector notices when a gateway becomes busy, and when it calms down.
type collector struct {
	work    atomic.Int64 // in this period
	stirred chan struct{}
}

func (c *collector) note() {
	if c.work.Add(1) == busyWork {
		select {
		case c.stirred <- struct{}{}:
		default:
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
			if c.work.Swap(0) < busyWork && isBusy {
				isBusy = false
				calm()
			}
		case <-ctx.Done():
			return
		}
	}
}

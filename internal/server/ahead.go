package server

import (
	"context"
	"runtime"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/base/sched"
)

// After a calm spell the collector starts just short of its goal. A burst then reaches that goal at once, and everything that
// allocates waits for the whole collection. On a large heap that outlasts the other servers' patience, and each shard that
// they take costs them more memory. So a large heap is collected from half way. See journal/six-million-devices.md.
const (
	aheadLook = 250 * time.Millisecond
	// It also then holds a quarter less. Under largeHeap that is not worth twice the collections.
	largeHeap = 512 << 20
)

// due reports whether a large heap has used half of the room that it had after the last collection, or will have once
// it has allocated some more. It must have used a quarter, so that a busy server has its processors between collections.
func (h heap) due(collected heap, more uint64) bool {
	used, room := h.allocated-collected.allocated, h.goal-h.live
	return h.live >= largeHeap && h.goal > h.live && used+more > room/2 && used > room/4
}

// affordable reports whether the collections since an earlier reading, which is so long ago, have taken less than some cores.
func (h heap) affordable(earlier heap, ago time.Duration, cores float64) bool {
	return h.collecting-earlier.collecting < ago.Seconds()*cores
}

// keepAhead is for a server, which can spare a tenth of its processors to save memory. A worker's go to planning.
func keepAhead(ctx context.Context) { collectAhead(ctx, float64(sched.Cores)/10) }

// collectAhead begins each collection half way, or in time for it to end there if the last took no more than the spare cores. See journal/a-smaller-server.md.
func collectAhead(ctx context.Context, spare float64) {
	var meanwhile uint64 // what the last collection saw allocated
	for collected, at := readHeap(), time.Now(); clock.Sleep(ctx, aheadLook); {
		if now := readHeap(); now.cycles != collected.cycles {
			if !now.affordable(collected, time.Since(at), spare) {
				meanwhile = 0
			}
			collected, at = now, time.Now()
			spareProcessors(now.processors(sched.Cores))
		} else if now.due(collected, meanwhile) {
			runtime.GC()
			meanwhile = readHeap().allocated - now.allocated
		}
	}
}

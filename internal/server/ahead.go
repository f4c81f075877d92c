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

// halfWay reports whether a large heap has used half of the room that it had after the last collection.
func (h heap) halfWay(collected heap) bool {
	return h.live >= largeHeap && h.goal > h.live && h.allocated-collected.allocated > (h.goal-h.live)/2
}

func keepAhead(ctx context.Context) {
	for collected := readHeap(); clock.Sleep(ctx, aheadLook); {
		if now := readHeap(); now.cycles != collected.cycles {
			collected = now
			spareProcessors(now.processors(sched.Cores))
		} else if now.halfWay(collected) {
			runtime.GC()
		}
	}
}

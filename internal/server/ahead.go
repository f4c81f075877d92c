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

// A worker is short of processors in a call, and a server of memory. So a server's collections are begun in time to end half way.
type halfWayAt bool

const (
	collectionsStart halfWayAt = false
	collectionsEnd   halfWayAt = true
)

// due reports whether a large heap has used half of the room that it had after the last collection, or will have once
// it has allocated some more. It must have used a quarter, so that a busy server has its processors between collections.
func (h heap) due(collected heap, more uint64) bool {
	used, room := h.allocated-collected.allocated, h.goal-h.live
	return h.live >= largeHeap && h.goal > h.live && used+more > room/2 && used > room/4
}

func keepAhead(ctx context.Context, at halfWayAt) {
	var meanwhile uint64 // what the last collection saw allocated
	for collected := readHeap(); clock.Sleep(ctx, aheadLook); {
		if now := readHeap(); now.cycles != collected.cycles {
			collected = now
			spareProcessors(now.processors(sched.Cores))
		} else if now.due(collected, meanwhile) {
			if runtime.GC(); at == collectionsEnd {
				meanwhile = readHeap().allocated - now.allocated
			}
		}
	}
}

package server

import (
	"context"
	"runtime"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/base/memory"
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

// pastItsShare reports whether garbage has taken a large heap past two fifths of the node's memory. With what comes
// during a collection that is about half, and the rest is for the shards of nodes that are lost. A fifth is always allowed.
func (h heap) pastItsShare(collected heap, allowed uint64) bool {
	garbage := h.allocated - collected.allocated
	return h.live >= largeHeap && garbage > h.live/5 && h.live+garbage > allowed/5*2
}

func keepAhead(ctx context.Context) {
	allowed := uint64(memory.Allowed())
	for collected := readHeap(); clock.Sleep(ctx, aheadLook); {
		if now := readHeap(); now.cycles != collected.cycles {
			collected = now
			spareProcessors(now.processors(sched.Cores))
		} else if now.halfWay(collected) || now.pastItsShare(collected, allowed) {
			runtime.GC()
		}
	}
}

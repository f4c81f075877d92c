package server

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"northmere.example/rebound/internal/base/clock"
)

// The collector lets the heap double, and then keeps the memory. A lower GOGC would collect several times in each call.
// So garbage is collected and given back when the server is calm, which also leaves the next call all its room. journal/memory.md has the figures.
const (
	tidyLook = 5 * time.Second
	// tidyRest bounds the cost: a collection takes about a core-second for each gigabyte.
	tidyRest = 30 * time.Second
	// leastTidied spares small servers, whose garbage is no matter.
	leastTidied = 64 << 20
)

// heap is a reading of the runtime's, in bytes.
type heap struct {
	// allocated is the total so far, held what the process has from the system, and live what the last collection found.
	allocated, held, live uint64
	// goal is the size by which the next collection must end, and cycles counts those that have.
	goal, cycles uint64
	// collecting is the seconds that those have taken, of processors that had other work.
	collecting float64
}

func readHeap() heap {
	samples := []metrics.Sample{
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/gc/heap/live:bytes"},
		{Name: "/gc/heap/goal:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}, {Name: "/cpu/classes/gc/total:cpu-seconds"}, {Name: "/cpu/classes/gc/mark/idle:cpu-seconds"},
	}
	metrics.Read(samples)
	read := func(i int) uint64 { return samples[i].Value.Uint64() }
	return heap{
		allocated: read(0), held: read(1) - read(2), live: read(3), goal: read(4), cycles: read(5),
		collecting: samples[6].Value.Float64() - samples[7].Value.Float64(),
	}
}

// worthTidying reports whether a heap is calm, and holds much more than it did when it was last tidied.
func (h heap) worthTidying(lookedAt, tidied heap) bool {
	return h.allocated-lookedAt.allocated < h.live/20 && h.held > tidied.held+max(h.live/10, leastTidied)
}

func keepTidy(ctx context.Context) {
	var tidied heap
	for last := readHeap(); clock.Sleep(ctx, tidyLook); last = readHeap() {
		if readHeap().worthTidying(last, tidied) {
			debug.FreeOSMemory()
			tidied = readHeap()
			clock.Sleep(ctx, tidyRest)
		}
	}
}

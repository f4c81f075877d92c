package server

import "runtime"

// While the collector marks, it keeps a quarter of Go's processors, and only an idle processor runs the timers that were left on those.
// On a busy server heartbeats would stop for a whole collection. So a slow one has spare processors beside it, and
// the kernel shares out the cores. experiments/timers shows the effect, and journal/six-million-devices.md what it did.
const markedInASecond = 256 << 20 // for each core

// spareProcessors raises GOMAXPROCS, and never lowers it.
func spareProcessors(wanted int) {
	if wanted > runtime.GOMAXPROCS(0) {
		runtime.GOMAXPROCS(wanted)
	}
}

// processors returns the GOMAXPROCS that suits a heap.
func (h heap) processors(cores int) int {
	if h.live < uint64(cores)*markedInASecond {
		return cores
	}
	return 4 * cores // every shard has an applier and an owner, and all can be busy beside the planners
}

package server

import (
	"math"
	"os"
	"runtime/debug"

	"golang.org/x/sys/unix"

	"northmere.example/rebound/internal/base/memory"
)

// limitHeap has garbage collected before it can take the process past a limit. Left alone, the collector lets the heap double.
func limitHeap() {
	var data unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_DATA, &data) != nil {
		data.Cur = math.MaxUint64
	}
	if limit, needed := heapLimit(os.Getenv("GOMEMLIMIT"), min(data.Cur, uint64(memory.Allowed()))); needed {
		debug.SetMemoryLimit(limit)
	}
}

// mostOutsideHeap is ample for the store, whose memory does not grow with the fleet, and for the kernel.
const mostOutsideHeap = 4 << 30

// heapLimit leaves up to two fifths of the memory to those. An administrator's setting stands, even if it is "off".
func heapLimit(setting string, allowed uint64) (limit int64, needed bool) {
	return int64(allowed - min(allowed/5*2, mostOutsideHeap)), setting == "" && allowed < math.MaxInt64
}

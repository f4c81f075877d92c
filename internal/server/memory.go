package server

import (
	"math"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"golang.org/x/sys/unix"
)

// limitHeap has garbage collected before it can take the process past a hard limit. Left alone, the collector lets the heap double.
func limitHeap() {
	var data unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_DATA, &data) != nil {
		data.Cur = math.MaxUint64
	}
	cgroup, _ := memlimit.FromCgroup() // zero if there is none
	debug.SetMemoryLimit(heapLimit(debug.SetMemoryLimit(-1), data.Cur, cgroup))
}

// heapLimit keeps one that was given. Otherwise it leaves two fifths of the least hard limit to the store, which has memory of its own.
func heapLimit(given int64, hard ...uint64) int64 {
	least := uint64(math.MaxInt64)
	for _, limit := range hard {
		if limit > 0 {
			least = min(least, limit)
		}
	}
	if given != math.MaxInt64 || least == math.MaxInt64 {
		return given
	}
	return int64(least / 5 * 3)
}

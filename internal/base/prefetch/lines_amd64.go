package prefetch

import "unsafe"

// lines fetches each cache line that holds any of the given bytes.
//
//go:noescape
func lines(start unsafe.Pointer, size uintptr)

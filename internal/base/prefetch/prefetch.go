// Package prefetch asks the processor for memory ahead of its use. A loop over
// cold objects otherwise waits for each in turn, when it could wait for dozens at once.
//
// A prefetch is only a hint. It reads nothing, so it needs no lock, and it does nothing except on amd64.
package prefetch

import "unsafe"

// Value fetches all of *p, but not what that points to.
func Value[T any](p *T) { lines(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// String fetches the bytes of s.
func String(s string) { lines(unsafe.Pointer(unsafe.StringData(s)), uintptr(len(s))) }

// Bytes fetches the elements of b.
func Bytes(b []byte) { lines(unsafe.Pointer(unsafe.SliceData(b)), uintptr(len(b))) }

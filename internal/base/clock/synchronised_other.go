//go:build !linux

package clock

import "time"

// Synchronised reports whether a time service keeps the machine's clock. Only Linux is asked.
func Synchronised() (bound time.Duration, ok bool) { return 0, false }

//go:build !linux

package clock

import "time"

// Uptime is known only on Linux.
func Uptime() (boot uint64, since time.Duration) { return 0, 0 }

//go:build !linux

package poll

import "time"

// retrySteadily has an option only on Linux.
func retrySteadily(int) {}

// Flight never finds anything unacknowledged, since only Linux is asked.
func (*Conn) Flight() (unacknowledged bool, roundTrip time.Duration) { return false, 0 }

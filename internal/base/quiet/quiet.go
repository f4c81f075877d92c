// Package quiet lets a mostly idle process stay asleep. Waking a thread costs
// more than the heartbeat or report that woke it, so this removes two causes.
//
// Periodic work that waits for [UntilBeat] happens at the same moments as all
// other such work, here and on other machines, and shares one wake-up.
//
// An ordinary system call wakes the Go runtime's monitor thread, which then polls
// every 20 µs in case the call blocks. Calls on a socket never do, so [Conn] makes them unannounced.
package quiet

import "time"

// UntilBeat returns the time from now to the wall clock's next multiple of period.
// That is never more than period, however the clock is set.
func UntilBeat(now time.Time, period time.Duration) time.Duration {
	return now.Truncate(period).Add(period).Sub(now)
}

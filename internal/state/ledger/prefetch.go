package ledger

import "northmere.example/rebound/protocol"

// Prefetch reads a little of each part of the plans that the device may hold, to bring them into the processor's cache.
// Go has no instruction for that, so the result, which means nothing, must be used for the reads to be made.
func (a *Account) Prefetch() protocol.Minute {
	sum := a.OwedAt
	for _, p := range a.Plans {
		if sum += p.Hold.Until + p.BoostUntil + p.End(); len(p.Caps) > 0 {
			sum += p.Caps[0].From
		}
		if len(p.Events) > 0 {
			sum += protocol.Minute(p.Events[0])
		}
	}
	return sum
}

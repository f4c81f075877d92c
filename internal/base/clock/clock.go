// Package clock maps the machine's time to a cluster's time.
package clock

import (
	"context"
	"time"

	"northmere.example/rebound/protocol"
)

// Clock is the time that plans are written in. The zero value is the machine's
// own clock. Only a cluster founded for simulation has any other.
type Clock struct {
	// At the machine's time Origin the clock reads Start, and it runs Speed times as fast.
	// Before Origin it stands at Start, so that a fleet can be loaded first.
	Origin time.Time        `json:"origin,omitzero"`
	Start  protocol.Instant `json:"start,omitempty"`
	Speed  float64          `json:"speed,omitempty"`
}

// Simulated reports whether c differs from the machine's clock.
func (c Clock) Simulated() bool { return c.Speed != 0 }

// Now returns the present moment.
func (c Clock) Now() protocol.Instant { return c.At(time.Now()) }

// At returns what c reads at the machine's time t. A simulated clock with no Origin has not started.
func (c Clock) At(t time.Time) protocol.Instant {
	switch {
	case !c.Simulated():
		return protocol.InstantOf(t)
	case c.Origin.IsZero() || t.Before(c.Origin):
		return c.Start
	}
	return c.Start.Add(c.Scaled(t.Sub(c.Origin)))
}

// When is the inverse of At. It fails for zero, and for the time at which a simulated clock stands.
func (c Clock) When(at protocol.Instant) (time.Time, bool) {
	if !c.Simulated() {
		return at.Time(), at != 0
	}
	return c.Origin.Add(c.Real(at.Sub(c.Start))), !c.Origin.IsZero() && at > c.Start
}

// Scaled returns how far c advances in the machine's duration d.
func (c Clock) Scaled(d time.Duration) protocol.Millis {
	return protocol.Millis(float64(d) * c.rate() / float64(time.Millisecond))
}

// Real returns how long the machine takes for c to advance by d.
func (c Clock) Real(d protocol.Millis) time.Duration {
	return time.Duration(float64(d.Duration()) / c.rate())
}

func (c Clock) rate() float64 {
	if c.Simulated() {
		return c.Speed
	}
	return 1
}

// Sleep waits for d of the machine's time, and reports whether it did so before ctx ended.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

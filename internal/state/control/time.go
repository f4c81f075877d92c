package control

import (
	"slices"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	// recoveryLimit is how long after a cut its plans may still hold homes.
	recoveryLimit = 8 * protocol.Hour
	// sweptWithin is how much older than a call the last Sweep before it may be.
	sweptWithin = 2 * protocol.Hour
)

// Sweep records the time, and forgets old request ids, abandoned imports, and the record past its retention.
// Only a leader that is sure of the time proposes one.
//
//wire:kind 24
type Sweep struct {
	// Unproven is how much of the command's time may not have passed, since it rests on wall clocks alone.
	Unproven protocol.Millis `wire:"1"`
}

func (w *Sweep) apply(s *State, c *Command) (Outcome, error) {
	before := s.Passed()
	s.swept, s.unproven = c.At, w.Unproven
	// Going by the earlier of two sweeps, one wild reading erases nothing.
	now := min(before, s.Passed())
	s.desired.sweep(now)
	s.imports.sweep(now)
	s.shortening.advance(c.At, now)
	s.expire(now)
	s.dropStrayDocuments()
	s.sweepBooks(now)
	for i := len(s.requests.rows) - 1; i >= 0; i-- {
		if r := &s.requests.rows[i]; now.Sub(r.at) > requestsKept && s.event(r.outcome.Event) == nil {
			s.requests.remove(r.id)
		}
	}
	return Outcome{}, nil
}

// Swept returns the time of the last Sweep.
func (s *State) Swept() protocol.Instant { return s.swept }

// Passed returns a moment that has surely come, however wrong the servers' clocks have been. It is an hour
// or so old. Whatever cannot be undone goes by this, and not by a command's time.
func (s *State) Passed() protocol.Instant { return s.swept.Add(-s.unproven) }

// Busy reports whether devices may be under a plan at a moment.
func (s *State) Busy(at protocol.Instant) bool {
	return slices.ContainsFunc(s.events, func(e *event) bool {
		return e.decision != schema.Refused && e.revision(1).at.Add(-sweptWithin) <= at && at < e.busyUntil()
	})
}

// BusyUntil returns when the last moment at which it is Busy is over, or zero if there is none.
func (s *State) BusyUntil() (until protocol.Instant) {
	for _, e := range s.events {
		if e.decision != schema.Refused {
			until = max(until, e.busyUntil())
		}
	}
	return until
}

func (e *event) busyUntil() protocol.Instant { return e.lastEnd().Start().Add(recoveryLimit) }

// HasEvents reports whether any event is on record.
func (s *State) HasEvents() bool { return len(s.events) > 0 }

// DeviceCount returns how many devices are enrolled.
func (s *State) DeviceCount() int { return s.Directory.enrolledDevices }

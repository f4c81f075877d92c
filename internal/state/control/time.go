package control

import (
	"northmere.example/rebound/internal/base/wire"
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
	// Imports is from State.ImportAges.
	Imports []ImportAge `wire:"1366,since6"`
	// Sessions is from State.SessionAges.
	Sessions []SessionAge `wire:"1367,since6"`
}

func (w *Sweep) apply(s *State, c *Command) (Outcome, error) {
	before := s.Passed()
	if s.Level.Has(wire.Format6) {
		s.presumed.follow(before, c.At.Add(-w.Unproven), s.swept, c.At)
	}
	s.swept, s.unproven = c.At, w.Unproven
	s.redateProtections(c.At)
	s.redateSessions(c.At, w.Sessions)
	if s.Level.Has(wire.Format6) {
		s.redateAccounts(w.Imports)
	}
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

// busySpans yields when devices may be under the plans of each event and each order of protection.
func (s *State) busySpans(yield func(from, until protocol.Instant) bool) {
	span := func(given protocol.Instant, end protocol.Minute) bool {
		return yield(given.Add(-sweptWithin), end.Start().Add(recoveryLimit))
	}
	for _, e := range s.events {
		if e.decision != schema.Refused && !span(e.revision(1).at, e.lastEnd()) {
			return
		}
	}
	for i := range s.protections {
		if !span(s.protections[i].at, s.protections[i].order.Until) {
			return
		}
	}
}

// Busy reports whether devices may be under a plan at a moment.
func (s *State) Busy(at protocol.Instant) bool {
	for from, until := range s.busySpans {
		if from <= at && at < until {
			return true
		}
	}
	return false
}

// BusyUntil returns when the last moment at which it is Busy is over, or zero if there is none.
func (s *State) BusyUntil() (last protocol.Instant) {
	for _, until := range s.busySpans {
		last = max(last, until)
	}
	return last
}

// HasEvents reports whether any event is on record.
func (s *State) HasEvents() bool { return len(s.events) > 0 }

// DeviceCount returns how many devices are enrolled.
func (s *State) DeviceCount() int { return s.Directory.enrolledDevices }

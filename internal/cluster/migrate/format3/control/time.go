package control

import (
	"northmere.example/rebound/protocol"
)

// Sweep records the time, and forgets old request ids, abandoned imports, and the record past its retention.
// Only a leader that is sure of the time proposes one.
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
	for i := len(s.requests.rows) - 1; i >= 0; i-- {
		if r := &s.requests.rows[i]; now.Sub(r.at) > requestsKept && s.event(r.outcome.Event) == nil {
			s.requests.remove(r.id)
		}
	}
	return Outcome{}, nil
}

// Passed returns a moment that has surely come, however wrong the servers' clocks have been. It is an hour
// or so old. Whatever cannot be undone goes by this, and not by a command's time.
func (s *State) Passed() protocol.Instant { return s.swept.Add(-s.unproven) }

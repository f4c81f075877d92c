package control

import (
	"northmere.example/rebound/protocol"
)

// BackedUp records that a whole backup has been sent.
type BackedUp struct {
	Taken protocol.Instant `wire:"1"`
}

func (b *BackedUp) apply(s *State, _ *Command) (Outcome, error) {
	s.lastBackup = b.Taken // even if that is earlier, or a clock that was ahead would silence the alarm
	return Outcome{}, nil
}

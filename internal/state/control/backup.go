package control

import (
	"fmt"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// backupDue lets a daily backup be half a day late.
const backupDue = 36 * protocol.Hour

// BackedUp records that a whole backup has been saved.
//
//wire:kind 91
type BackedUp struct {
	Taken protocol.Instant `wire:"1"`
}

func (b *BackedUp) apply(s *State, _ *Command) (Outcome, error) {
	s.lastBackup = b.Taken // even if that is earlier, or a clock that was ahead would silence the alarm
	return Outcome{}, nil
}

// LastBackup returns when the latest was taken, or zero.
func (s *State) LastBackup() protocol.Instant { return s.lastBackup }

// Unsaved returns for how long there has been no backup: since the last, or else since the first act.
func (s *State) Unsaved(now protocol.Instant) protocol.Millis {
	switch {
	case s.lastBackup != 0:
		return max(0, now.Sub(s.lastBackup))
	case s.firstUse() != 0 && s.DeviceCount() > 0:
		return max(0, now.Sub(s.firstUse()))
	}
	return 0
}

// firstUse returns when the first act was, or zero.
func (s *State) firstUse() protocol.Instant {
	if s.firstAct == 0 && len(s.actions) > 0 {
		return s.actions[0].at
	}
	return s.firstAct
}

// BackupAlarms warns of an old backup, or of none.
func (s *State) BackupAlarms(now protocol.Instant) []schema.Alarm {
	age := s.Unsaved(now)
	if age <= backupDue {
		return nil
	}
	return []schema.Alarm{{
		ID: "backup_old", Code: "backup_old", Severity: schema.Warning,
		Message: fmt.Sprintf("No backup has been taken for %d hours, and a restore would lose all since. Run 'rebound cluster backup'.", age/protocol.Hour),
	}}
}

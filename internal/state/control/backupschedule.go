package control

import (
	"fmt"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// backups is their policy, and what has come of it.
type backups struct {
	policy  SetBackupPolicy `wire:"1"`
	last    *TookBackup     `wire:"2"`
	failure string          `wire:"3"`
}

// SetBackupPolicy replaces the keys and the schedule.
//
//wire:kind 1070 needs5
type SetBackupPolicy struct {
	Recipients []string `wire:"1"`
	EveryHours int      `wire:"2"`
	Keep       int      `wire:"3"`
}

func (*SetBackupPolicy) subject() subject { return subject{kind: "the policy for backups"} }

func (p *SetBackupPolicy) apply(s *State, c *Command) (Outcome, error) {
	s.backups = backups{policy: *p} // so one is due at once, and a new key is soon of use
	s.note(c, action{verb: schema.VerbAdmin, detail: fmt.Sprintf("set backups: every %d hours, with 0 for never, keeping %d, encrypted to %.70q", p.EveryHours, p.Keep, p.Recipients)})
	return Outcome{}, nil
}

// TookBackup records a scheduled backup that has been verified, or with a Failure one that has not. Only the leader makes one.
//
//wire:kind 1071 needs5
type TookBackup struct {
	Taken   protocol.Instant `wire:"1"`
	Server  string           `wire:"2"`
	Path    string           `wire:"3"`
	Bytes   int64            `wire:"4"`
	Failure string           `wire:"5"`
	// Policy is the version that it was taken under.
	Policy schema.Version `wire:"6"`
}

func (t *TookBackup) apply(s *State, _ *Command) (Outcome, error) {
	if t.Policy != s.BackupPolicy().Version {
		return Outcome{}, nil
	}
	if s.backups.failure = t.Failure; t.Failure == "" {
		s.backups.last, s.lastBackup = t, t.Taken
	}
	return Outcome{}, nil
}

// BackupPolicy returns it, with the outcome of the last attempt.
func (s *State) BackupPolicy() schema.BackupPolicy {
	p := &s.backups.policy
	view := schema.BackupPolicy{Recipients: p.Recipients, EveryHours: p.EveryHours, Keep: p.Keep, Failure: s.backups.failure, Version: s.version(p.subject())}
	if last := s.backups.last; last != nil {
		view.Last = &schema.ScheduledBackup{Taken: last.Taken.Time(), Server: last.Server, Path: last.Path, Bytes: last.Bytes}
	}
	return view
}

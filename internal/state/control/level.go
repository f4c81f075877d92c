package control

import (
	"fmt"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/schema"
)

// RaiseLevel ends an upgrade. What raises the level is the Level of its command: the change tells the shards, and the record.
//
//wire:kind 900 needs5
type RaiseLevel struct{}

func (*RaiseLevel) apply(s *State, c *Command) (Outcome, error) {
	s.settingsChanged()
	s.note(c, action{verb: schema.VerbAdmin, detail: fmt.Sprintf("raised the format level to %d", s.Level)})
	return Outcome{}, nil
}

// Allows returns nil if the cluster's level has a format, and otherwise tells an operator why something of that format is refused.
func (s *State) Allows(format wire.Level, what string) error {
	if s.Level.Has(format) {
		return nil
	}
	return LevelRefusal(&wire.LevelError{What: what, At: s.Level, Needs: format})
}

// LevelRefusal words a refusal for an operator.
func LevelRefusal(e *wire.LevelError) *schema.Error {
	return schema.Errorf(schema.Conflict, "%s needs format %d, and this cluster is still at %d; upgrade every server and gateway, then run 'rebound cluster finish-upgrade'", e.What, e.Needs, e.At)
}

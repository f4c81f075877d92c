package control

import (
	"fmt"

	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/schema"
)

// SetPastOverrides replaces the count of overrides from which promises start.
//
//wire:kind 910 needs5
type SetPastOverrides struct {
	shard.PastOverrides `wire:"1"`
}

func (p *SetPastOverrides) apply(s *State, c *Command) (Outcome, error) {
	if err := (schema.PastOverrides{Overrides: p.Count, HomeHours: p.HomeHours}).Check(); err != nil {
		return Outcome{}, err
	}
	s.pastOverrides = p.PastOverrides
	s.settingsChanged()
	s.note(c, action{verb: schema.VerbAdmin, detail: fmt.Sprintf("set the past overrides to %d in %d home-hours", p.Count, p.HomeHours)})
	return Outcome{}, nil
}

// PastOverrides returns the count, with its version.
func (s *State) PastOverrides() schema.PastOverrides {
	return schema.PastOverrides{Overrides: s.pastOverrides.Count, HomeHours: s.pastOverrides.HomeHours, Version: s.version(subject{kind: pastOverridesSubject})}
}

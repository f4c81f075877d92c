package control

import (
	"fmt"

	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/schema"
)

// FreeHome lifts a home's plans now, on its resident's behalf.
//
//wire:kind 13
type FreeHome struct {
	Home   string `wire:"1"`
	Reason string `wire:"2"`
	Force  bool   `wire:"3"`
}

func (f *FreeHome) apply(s *State, c *Command) (Outcome, error) {
	home, _, err := s.Directory.Home(f.Home)
	if err != nil {
		return Outcome{}, err
	}
	by := record.Action{Operator: c.By, RequestID: c.RequestID, Reason: f.Reason}
	s.act(c, f.Home, shard.Action{Release: &shard.FreeHome{Home: f.Home, Action: by, Force: f.Force}})
	// Only the shard knows whether it fits. It puts the override in the home's own record.
	asked := "asked for"
	if f.Force {
		asked = "forced for"
	}
	s.note(c, action{verb: schema.VerbRelease, transformer: home.Transformer, home: f.Home, filed: true, detail: fmt.Sprintf("%s home %s: %s", asked, f.Home, f.Reason)})
	return Outcome{}, nil
}

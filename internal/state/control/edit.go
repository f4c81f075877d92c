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
}

func (f *FreeHome) apply(s *State, c *Command) (Outcome, error) {
	home, _, err := s.Directory.Home(f.Home)
	if err != nil {
		return Outcome{}, err
	}
	s.act(c, f.Home, shard.Action{Release: &shard.FreeHome{Home: f.Home, Action: record.Action{Operator: c.By, RequestID: c.RequestID, Reason: f.Reason}}})
	// The shard puts the override in the home's own record, so this row does not name the home as its subject.
	s.note(c, action{verb: schema.VerbRelease, transformer: home.Transformer, detail: fmt.Sprintf("home %s: %s", f.Home, f.Reason)})
	return Outcome{}, nil
}

// Revoke ends a device's credential, by having its shard raise its serial.
//
//wire:kind 14
type Revoke struct {
	Device string `wire:"1"`
	// Reset says that the device has also lost its storage.
	Reset bool `wire:"3"`
}

func (r *Revoke) apply(s *State, c *Command) (Outcome, error) {
	home, _, err := s.Directory.Device(r.Device)
	if err != nil {
		return Outcome{}, err
	}
	s.act(c, home.ID, shard.Action{Revoke: &shard.Revoke{Device: r.Device, Reset: r.Reset}})
	verb := schema.VerbRevoke
	if r.Reset {
		verb = schema.VerbReset
	}
	s.note(c, action{verb: verb, home: home.ID, transformer: home.Transformer, detail: "device " + r.Device})
	return Outcome{}, nil
}

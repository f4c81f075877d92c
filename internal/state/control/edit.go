package control

import (
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/schema"
)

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
	if row := s.Directory.homes.get(home.ID); r.Reset && (row.unenrolled || !row.has(r.Device)) {
		return Outcome{}, schema.Errorf(schema.NotFound, "device %q is not enrolled any more, so it has no password to be given; enrol it first", r.Device)
	}
	s.act(c, home.ID, shard.Action{Revoke: &shard.Revoke{Device: r.Device, Reset: r.Reset}})
	verb := schema.VerbRevoke
	if r.Reset {
		verb = schema.VerbReset
	}
	s.note(c, action{verb: verb, home: home.ID, transformer: home.Transformer, detail: "device " + r.Device})
	return Outcome{}, nil
}

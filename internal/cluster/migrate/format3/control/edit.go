package control

import (
	"northmere.example/rebound/internal/cluster/migrate/format3/shard"
	"northmere.example/rebound/schema"
)

// Revoke ends a device's credential, by having its shard raise its serial.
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

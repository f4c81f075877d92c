package control

import (
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
)

// password is what the control group knows of a device's password. Its shard may have given out a later one.
type password struct {
	number uint64 `wire:"1"`
	reset  bool   `wire:"2"`
}

// passwordOf returns what a device keeps through an import. A new one starts in the present generation,
// since a history that was given up may have enrolled it too, and revoked its first password.
func (s *State) passwordOf(device string) password {
	if known := s.Directory.devices.get(device); known != nil {
		return known.password
	}
	return password{number: shard.PasswordNumber(s.generation, 0)}
}

// passwordsOf returns those of some devices that are not the first of a cluster that never went back.
func (s *State) passwordsOf(devices []grid.Device) (passwords []shard.Password) {
	for i := range devices {
		if p := s.passwordOf(devices[i].ID); p.number != 0 {
			passwords = append(passwords, shard.Password{Device: devices[i].ID, Number: p.number, Reset: p.reset})
		}
	}
	return passwords
}

// learnPassword takes a shard's word, while the actions that led to it are still listed.
func (s *State) learnPassword(p shard.Password) {
	row := s.Directory.devices.get(p.Device)
	if row == nil || p.Number <= row.password.number {
		return
	}
	row.password = password{number: p.Number}
	if pending := s.desired.actions.get(row.Home); pending != nil {
		row.password.reset = slices.ContainsFunc(pending.list, func(a askedAction) bool {
			return a.Revoke != nil && a.Revoke.Device == p.Device && a.Revoke.Reset
		})
	}
}

package shard

import (
	"slices"

	"northmere.example/rebound/internal/model/grid"
)

// Password is a device's password number. A shard tells the control group of each that it gives out,
// and is sent it with the home from then on, so that no group's loss alone brings back an old one.
type Password struct {
	Device string `wire:"1"`
	Number uint64 `wire:"2"`
	// Reset says that the device had lost its storage when it was given this one.
	Reset bool `wire:"3"`
}

func (p *Papers) passwordNumber() uint64 { return PasswordNumber(p.RevokedIn, p.Serial) }

// adoptPasswords raises those that are below what the control group knows.
func (a *applier) adoptPasswords(known []Password) {
	for _, p := range known {
		if slot, here := a.slots[p.Device]; here && a.Devices[slot].passwordNumber() < p.Number {
			_ = (&Revoke{Device: p.Device, Reset: p.Reset}).apply(a) // the device is known
			a.Devices[slot].RevokedIn, a.Devices[slot].Serial = uint32(p.Number>>32), uint32(p.Number)
		}
	}
}

// newPasswords appends those of a home's devices that the control group does not know.
func (s *State) newPasswords(found []Password, slots []grid.Slot, known []Password) []Password {
	for _, slot := range slots {
		d := &s.Devices[slot]
		number := d.passwordNumber()
		if number != 0 && !slices.ContainsFunc(known, func(p Password) bool { return p.Device == d.ID && p.Number >= number }) {
			found = append(found, Password{Device: d.ID, Number: number})
		}
	}
	return found
}

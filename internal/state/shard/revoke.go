package shard

import (
	"northmere.example/rebound/schema"
)

// Revoke ends a device's credential. Its plans stay charged, since it may still follow them.
//
//wire:kind 5
type Revoke struct {
	Device string `wire:"1"`
	// Serial is the new one, and the change is void unless it is higher than the old. Zero means the next.
	Serial uint32 `wire:"2"`
	// Reset says that the device has lost its storage, so it holds no plan and numbers its notes from 1 again.
	Reset bool `wire:"3"`
}

func (r *Revoke) apply(a *applier) error {
	// A device that has left counts too, or its password would work again on its return.
	slot, known := a.slots[r.Device]
	if !known {
		return schema.Errorf(schema.NotFound, "no enrolled device is named %q", r.Device)
	}
	d := &a.Devices[slot]
	if r.Serial != 0 && r.Serial <= d.Serial {
		return nil
	}
	d.Serial, d.RevokedIn = max(r.Serial, d.Serial+1), a.Generation
	a.result.Revoked = append(a.result.Revoked, slot)
	if r.Reset {
		a.startAfresh(slot)
		a.result.Reset = append(a.result.Reset, slot)
	}
	a.result.Devices = append(a.result.Devices, slot)
	a.result.Disconnect = append(a.result.Disconnect, slot)
	return nil
}

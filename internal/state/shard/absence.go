package shard

import "northmere.example/rebound/internal/model/grid"

// Absence says which devices have gone out of reach, and which have come back, so that the next
// owner promises nothing on the first before it could have heard them. Only an owner makes one.
//
//wire:kind 52
type Absence struct {
	Away []grid.Slot `wire:"1"`
	Back []grid.Slot `wire:"2"`
}

func (c *Absence) apply(a *applier) error {
	for _, slot := range c.Away {
		if int(slot) < len(a.Devices) {
			a.Unavailable.add(slot)
		}
	}
	for _, slot := range c.Back {
		a.Unavailable.remove(slot)
	}
	return nil
}

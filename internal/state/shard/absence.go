package shard

import (
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// Absence says which devices have gone out of reach, and which have come back, so that the next
// owner promises nothing on the first before it could have heard them. Only an owner makes one.
//
//wire:kind 52
type Absence struct {
	Away []grid.Slot `wire:"1"`
	Back []grid.Slot `wire:"2"`
	// Deaf has those that report, and whose plans have ended unanswered. Each gets one with no caps, so that it is unavailable until it answers that.
	Deaf []grid.Slot `wire:"510"`
}

func (c *Absence) apply(a *applier) error {
	var quieter []int32
	for _, slot := range c.Away {
		if int(slot) < len(a.Devices) {
			a.Unavailable.add(slot)
		}
		if a.Account(slot) != nil {
			quieter = append(quieter, a.Devices[slot].Transformer)
		}
	}
	for _, slot := range c.Back {
		a.Unavailable.remove(slot)
	}
	a.sharePickups(quieter)
	for _, slot := range c.Deaf {
		if a.LeftUnanswered(slot, a.now) {
			a.lift(slot, nil, a.now+protocol.Horizon/2)
		}
	}
	return nil
}

// LeftUnanswered reports whether an enrolled device has yet to answer a plan that is of no more use, and would soon be forgotten.
func (s *State) LeftUnanswered(slot grid.Slot, now protocol.Minute) bool {
	account := s.Account(slot)
	if account == nil || account.Reserved || s.Devices[slot].Standing != Enrolled || s.Devices[slot].UnsureUntil != 0 {
		return false
	}
	return len(account.Unanswered()) > 0 && max(account.End(), account.Newest().AdoptBy) <= now
}

package shard

import (
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// Touches reports whether an event may yet hold back something that a home's resident would notice. Until the cut ends that is any
// home that it could take, since the planner may add one late. Afterwards it is one that may still be held, but for a battery's refill.
func (s *State) Touches(e *Event, home *Home, now protocol.Minute) bool {
	if e.Stage != Admitted || home.Standing == Gone {
		return false
	}
	available := func(slot grid.Slot) bool {
		d := &s.Devices[slot]
		return d.Standing == Enrolled && max(d.ReleasedUntil, d.FreedUntil()) < e.End
	}
	if e.End > max(now, e.Start) && home.Standing == Enrolled && !home.Medical && !home.OptOuts.Overlaps(e.Start, e.End) && s.InScope(&e.Order, home.Behind()) &&
		slices.ContainsFunc(home.Devices, available) && !s.Spared(home, e, now) {
		return true
	}
	return slices.ContainsFunc(home.Devices, func(slot grid.Slot) bool {
		return !s.Devices[slot].Kind.Supplies() && s.MayHoldUntil(e, slot, now) > now
	})
}

// MayHoldLostPlan reports whether a plan that a restore lost may hold back something that a home's resident would notice.
func (s *State) MayHoldLostPlan(home *Home, now protocol.Minute) bool {
	return home.Standing != Gone && slices.ContainsFunc(home.Devices, func(slot grid.Slot) bool {
		d := &s.Devices[slot]
		return d.UnsureUntil > now && d.FreedUntil() <= now && !d.Kind.Supplies() && s.Account(slot) != nil
	})
}

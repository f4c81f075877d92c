package shard

import (
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/permit"
	"northmere.example/rebound/protocol"
)

// HeldUntil returns until when a plan holds its device on one order's account, or zero if it never does.
// A plan may serve several events. Those that overlap share their recovery, and a later cut takes the home over when it begins.
func (s *State) HeldUntil(order *Order, slot grid.Slot, plan *protocol.Plan, serves []protocol.EventID, now protocol.Minute) protocol.Minute {
	until := s.boundUntil(order, slot, plan, serves, now)
	if until != 0 && order.End <= order.Start && s.heldOnlyForOthers(order.Event, slot, plan, serves, now) {
		return 0
	}
	return until
}

// boundUntil is HeldUntil for a device that is known to have been cut or preheated for the order.
func (s *State) boundUntil(order *Order, slot grid.Slot, plan *protocol.Plan, serves []protocol.EventID, now protocol.Minute) protocol.Minute {
	if !slices.Contains(serves, order.Event) || s.Devices[slot].FreedUntil() > now || s.Devices[slot].Astray.Cause == Forgot || plan.Start() > max(order.End, now+Notice) {
		return 0
	}
	limit := plan.End()
	for _, id := range serves {
		if later := s.Event(id); id != order.Event && later != nil && later.cuts() && later.Start >= order.End {
			limit = min(limit, later.Start)
		}
	}
	return max(lastBound(plan.Caps, limit), lastBound(plan.Discharge, limit))
}

// heldOnlyForOthers reports whether the cuts that stand account for all of a plan that also names an event which was cancelled before its start.
func (s *State) heldOnlyForOthers(cancelled protocol.EventID, slot grid.Slot, plan *protocol.Plan, serves []protocol.EventID, now protocol.Minute) bool {
	stands := func(id protocol.EventID) bool { return id != cancelled && s.Event(id) != nil && s.Event(id).cuts() }
	if !slices.ContainsFunc(serves, stands) {
		return false
	}
	p := s.Permit(slot, now)
	return !slices.ContainsFunc(p.GivenUp, func(g permit.GivenUp) bool { return g.Event == cancelled && g.Borne != permit.None }) &&
		!slices.ContainsFunc(p.Outside(nil, s.Account(slot), plan, now), func(e permit.Excess) bool { return e.Event == cancelled })
}

// lastBound returns when a schedule last binds before a limit.
func lastBound(schedule protocol.Schedule, limit protocol.Minute) protocol.Minute {
	for i := len(schedule) - 2; i >= 0; i-- {
		if schedule[i].Watts != protocol.Free && schedule[i].From < limit {
			return min(schedule[i+1].From, limit)
		}
	}
	return 0
}

// IssuedUntil is HeldUntil for a plan that has been issued, or nil.
func (s *State) IssuedUntil(order *Order, slot grid.Slot, plan *protocol.Plan, now protocol.Minute) protocol.Minute {
	if plan == nil {
		return 0
	}
	serves := s.EventsOf(slot, plan.Version)
	if e := s.Event(order.Event); e != nil && e.Inherited.Has(slot) && plan.Version <= s.Devices[slot].AmendedAt {
		serves = append(slices.Clip(serves), e.Event) // it names the event that was amended
	}
	return s.HeldUntil(order, slot, plan, serves, now)
}

// MayHoldUntil returns until when an event holds a device, under the plan that it has or the one on its way.
func (s *State) MayHoldUntil(e *Event, slot grid.Slot, now protocol.Minute) protocol.Minute {
	account := s.Account(slot)
	if account == nil || !e.OnRoll(slot) {
		return 0
	}
	return max(s.IssuedUntil(&e.Order, slot, account.Acknowledged(), now), s.IssuedUntil(&e.Order, slot, account.Newest(), now))
}

// Holds reports whether an event still holds any device.
func (s *State) Holds(e *Event, now protocol.Minute) bool {
	if e.PlansEnd <= now && len(e.Inherited) == 0 {
		return false
	}
	for slot := range grid.Slot(len(s.Devices)) {
		if s.MayHoldUntil(e, slot, now) > now {
			return true
		}
	}
	return false
}

// takesTurnsUntil is MayHoldUntil for a device that is known to have been cut or preheated for the event.
func (s *State) takesTurnsUntil(e *Event, slot grid.Slot, now protocol.Minute) (until protocol.Minute) {
	account := s.Account(slot)
	for _, plan := range [...]*protocol.Plan{account.Acknowledged(), account.Newest()} {
		if plan != nil && e.Planned.Has(slot) {
			until = max(until, s.boundUntil(&e.Order, slot, plan, s.EventsOf(slot, plan.Version), now))
		}
	}
	return until
}

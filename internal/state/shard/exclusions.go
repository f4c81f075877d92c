package shard

import (
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/permit"
	"northmere.example/rebound/protocol"
)

// exclusions returns the times at which nothing may hold a device.
func (s *State) exclusions(slot grid.Slot) permit.Exclusions {
	d := &s.Devices[slot]
	home := &s.Homes[d.home]
	return permit.Exclusions{Unenrolled: d.Standing != Enrolled, Medical: home.Medical, ReleasedUntil: d.ReleasedUntil, Overridden: s.overriddenBeside(d), OptOuts: home.OptOuts}
}

// Excluded reports whether a device must be left out of a plan that serves the given events, and applies between two minutes.
func (s *State) Excluded(slot grid.Slot, events []protocol.EventID, from, until protocol.Minute) bool {
	return s.Exempt(slot, events, from, until) || s.OverriddenBeside(slot, from)
}

// Exempt is Excluded by what operators have entered alone.
func (s *State) Exempt(slot grid.Slot, events []protocol.EventID, from, until protocol.Minute) bool {
	x := s.exclusions(slot)
	return x.Exempts(from, until) || len(x.OptOuts) > 0 && slices.ContainsFunc(events, func(id protocol.EventID) bool {
		e := s.Event(id)
		return e != nil && e.cuts() && x.ExemptsFrom(e.Cut(), from)
	})
}

// OverriddenBeside reports whether a resident's override of another device in the home lasts past a minute, and has not freed this one.
func (s *State) OverriddenBeside(slot grid.Slot, m protocol.Minute) bool {
	return s.overriddenBeside(&s.Devices[slot]).Has(m)
}

// overriddenBeside returns all such minutes. Many homes override all their devices at once, so this one is given Notice to say so.
func (s *State) overriddenBeside(d *Device) (span commitment.Span) {
	devices := s.Homes[d.home].Devices
	if len(devices) < 2 || !s.Level.Has(wire.Format6) {
		return span
	}
	recent := func(e grid.Episode) bool { return e.Kind == grid.Overridden && s.Clock.Minute() < e.By+Notice }
	for _, slot := range devices {
		if other := &s.Devices[slot]; other.OverriddenUntil > span.Until && !slices.ContainsFunc(other.Episodes(), recent) {
			span = commitment.Span{From: d.FreedUntil(), Until: max(span.Until, min(other.OverriddenUntil, other.FreedUntil()))}
		}
	}
	return span
}

// Medical reports whether a device is in a home that must have heat, whatever room there is.
func (s *State) Medical(slot grid.Slot) bool { return s.Homes[s.Devices[slot].home].Medical }

// Floor returns the deepest floor that a device's plans may have, or zero if it does not heat the home.
func (s *State) Floor(slot grid.Slot) protocol.CentiC {
	if d := &s.Devices[slot]; d.Kind.Warms() {
		return s.Homes[d.home].FloorBelow
	}
	return 0
}

// TooDeep reports whether a plan would let its home grow colder than the resident now allows.
func (s *State) TooDeep(slot grid.Slot, plan *protocol.Plan, now protocol.Minute) bool {
	floor := s.Floor(slot)
	return 0 < floor && floor < plan.FloorBelow && s.Withholds(s.Account(slot), plan, now) || s.passesFloor(slot, plan, now)
}

// passesFloor reports whether a plan has a timed hold that is too deep for the present floor. No thermostat would stop at that.
func (s *State) passesFloor(slot grid.Slot, plan *protocol.Plan, now protocol.Minute) bool {
	return plan.Hold.Until > now+Notice && s.Floor(slot) > 0 && plan.Hold.Offset > s.Account(slot).DeepestHold(s.Floor(slot))
}

// NeedsHeat reports whether a device must be freed whatever room there is: its home is medical, or a timed hold would pass its floor.
func (s *State) NeedsHeat(slot grid.Slot, now protocol.Minute) bool {
	return s.Medical(slot) || s.anyPlan(slot, func(plan *protocol.Plan) bool { return s.passesFloor(slot, plan, now) })
}

// longHold is what must be left of a timed hold for it to be worth removing, and not left to end as it was booked.
const longHold protocol.Minute = 30

// HeldThoughExempt reports whether a timed hold may last for a long time yet in a home that an operator has taken out.
func (s *State) HeldThoughExempt(slot grid.Slot, now protocol.Minute) bool {
	return s.anyPlan(slot, func(plan *protocol.Plan) bool {
		return plan.Hold.Until > now+longHold && s.Exempt(slot, plan.Events, max(now, plan.Start()), plan.End())
	})
}

// HeldBesideOverride reports whether a timed hold may outlast a write, in a home whose resident has overridden another of its devices.
func (s *State) HeldBesideOverride(slot grid.Slot, now protocol.Minute) bool {
	return s.anyPlan(slot, func(plan *protocol.Plan) bool {
		return plan.Hold.Until > now+protocol.WriteTime && s.OverriddenBeside(slot, max(now, plan.Start()))
	})
}

func (s *State) anyPlan(slot grid.Slot, is func(*protocol.Plan) bool) bool {
	account := s.Account(slot)
	return account != nil && slices.ContainsFunc(account.Plans, is)
}

package shard

import (
	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/permit"
	"northmere.example/rebound/protocol"
)

// A plan holds its device by its caps, by a battery's supply, or by its pickup schedule. Every rule about holds asks here.

// Withholds reports whether a plan can still keep heat or charge from its device, or spend its charge, once a new one could have arrived.
func (s *State) Withholds(account *ledger.Account, plan *protocol.Plan, now protocol.Minute) bool {
	return permit.Withholds(account, plan, now+Notice, ledger.Never) || s.scheduleEnd(account, plan, now) > now+Notice
}

// HoldEnd returns the minute from which a plan leaves its device alone, unless the power fails later than now.
func (s *State) HoldEnd(account *ledger.Account, plan *protocol.Plan, now protocol.Minute) protocol.Minute {
	return max(plan.End(), s.scheduleEnd(account, plan, now))
}

// scheduleEnd returns when a plan's pickup ends, if that is under way or the power could return now. Otherwise it returns zero.
// A silent device may be in a power cut that began while its schedule stood by.
func (s *State) scheduleEnd(account *ledger.Account, plan *protocol.Plan, now protocol.Minute) protocol.Minute {
	if plan.Pickup == nil || !s.Level.Has(wire.Format6) {
		return 0
	}
	end := account.PickupEndUnder(plan)
	if now < plan.Standby() || s.Unavailable.Has(account.Slot) && now < plan.Standby()+oldestPowerCut {
		end = max(end, now+plan.Pickup.Turns.Until)
	}
	return end
}

// AllowedPickup returns what a plan may keep of its pickup schedule. That is the very same if it may keep all.
func (s *State) AllowedPickup(account *ledger.Account, plan *protocol.Plan, now protocol.Minute) *protocol.Pickup {
	if s.scheduleEnd(account, plan, now) <= now+Notice {
		return plan.Pickup
	}
	d, allowed := &s.Devices[account.Slot], *plan
	allowed.Pickup = ledger.StandingBy(plan.Pickup, max(now, s.Homes[d.home].StandsByUntil(now+Notice)))
	end := s.scheduleEnd(account, &allowed, now)
	if account.PickupEndUnder(plan) <= now { // its power may have failed just now
		end = s.scheduleEnd(account, plan, now)
	}
	if d.releasedFrom(plan) || s.Excluded(account.Slot, nil, now+Notice, end) {
		return nil
	}
	return allowed.Pickup
}

// releasedFrom reports whether a plan is from before the device's last release. Its schedule can outlast that, since nobody knows when power will return.
func (d *Device) releasedFrom(plan *protocol.Plan) bool { return plan.AdoptBy < d.ReleasedUntil }

package shard

import (
	"slices"

	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// A plan with no schedule ends a pickup as it arrives, whatever room there is. Only an exclusion may do that.

// SparePickup keeps a new plan from ending a pickup that its device is in, or may be in by the time that it arrives.
// Either the plan lapses before a power cut could have left the home cold, or it keeps the schedule, with no more standby.
func (s *State) SparePickup(account *ledger.Account, plan *protocol.Plan, now protocol.Minute) {
	ended := s.endedBy(account, plan, now)
	switch soon := now + ledger.BriefCut; {
	case ended == nil:
	case s.Unavailable.Has(account.Slot) || account.PickupEnd() > now+Notice || plan.End() > soon+protocol.Horizon:
		plan.Pickup = ledger.StandingBy(ended.Pickup, now)
		if plan.End() == 0 {
			plan.FloorBelow, plan.Reserve = min(ended.FloorBelow, s.Floor(account.Slot)), ended.Reserve
		}
	default:
		plan.AdoptBy = min(plan.AdoptBy, soon)
	}
}

// endedBy returns the newest plan whose schedule a new one would take away, though its home is not excluded from it, or nil.
func (s *State) endedBy(account *ledger.Account, plan *protocol.Plan, now protocol.Minute) *protocol.Plan {
	if plan.Pickup != nil {
		return nil
	}
	for _, old := range slices.Backward(account.Plans) {
		if s.scheduleEnd(account, old, now) > now+Notice && s.AllowedPickup(account, old, now) != nil && s.Devices[account.Slot].OverriddenUntil <= now {
			return old
		}
	}
	return nil
}

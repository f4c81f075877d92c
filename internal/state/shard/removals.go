package shard

import (
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// Removal is what a thermostat has to catch up once its timed hold is taken away. The shard's owner works that out.
type Removal struct {
	Slot grid.Slot          `wire:"1"`
	Owed ledger.WattMinutes `wire:"2"`
}

// RemovalOf returns that of a device if it were freed now, or as its resident has freed it. Found means that it may have a timed hold.
func (s *State) RemovalOf(a *ledger.Account, now protocol.Minute) (removal Removal, found bool) {
	if a == nil || a.Departed || !a.MayHaveHold() {
		return removal, false
	}
	freed := now
	for _, e := range s.Devices[a.Slot].Episodes() {
		if e.Frees() && e.Until > now {
			freed = min(freed, e.By)
		}
	}
	return Removal{a.Slot, a.HoldDebt(freed, now)}, true
}

// chargeRemoval has a device owe what its removal says, if a list has one.
func chargeRemoval(removals []Removal, a *ledger.Account, now protocol.Minute) {
	if i := findRemoval(removals, a.Slot); i >= 0 {
		a.Owe(removals[i].Owed, now)
	}
}

func findRemoval(removals []Removal, slot grid.Slot) int {
	return slices.IndexFunc(removals, func(r Removal) bool { return r.Slot == slot })
}

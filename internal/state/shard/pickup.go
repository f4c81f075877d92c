package shard

import (
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// sameReturn is the most by which neighbours differ on the minute in which their power came back.
const sameReturn protocol.Minute = 2

// takePickups charges the pickup that a statement tells of, if any. It must precede the acknowledgement, which may rule out the plan that had it.
func (a *applier) takePickups(account *ledger.Account, s *Statement) (began bool) {
	if len(s.Notes) == 0 || !a.Level.Has(wire.Format5) {
		return false
	}
	for _, note := range a.Unrecorded(s.Slot, s.Notes) {
		plan, lost, back := account.Plan(note.Plan), note.At.Minute(), min(note.Until-1, a.now)
		if note.Until == 0 {
			back = min(s.Booted, a.now)
		}
		if note.Kind == protocol.NotePowerCut && plan != nil && plan.Pickup != nil && lost < plan.Standby() && back+protocol.LongestPickup > a.now {
			account.PickUp(ledger.Pickup{Lost: min(lost, a.now), Back: back, Turns: plan.Pickup.Turns}, a.now)
			began = true
		}
	}
	return began
}

// presumePickups charges the silent devices of some transformers for their pickups, where most have told of a power cut or are silent.
func (a *applier) presumePickups(transformers []int32) {
	slices.Sort(transformers)
	for _, t := range slices.Compact(transformers) {
		accounts := a.Transformers[t].Ledger.Accounts
		cut := a.commonCut(accounts)
		for i := 0; cut != nil && i < len(accounts); i++ {
			account := &accounts[i]
			plan, known := account.Acknowledged(), account.Pickup != nil && account.Pickup.Back >= cut.Back-sameReturn
			if !known && a.Unavailable.Has(account.Slot) && plan != nil && plan.Pickup != nil && cut.Lost < plan.Standby() {
				account.PickUp(ledger.Pickup{Lost: cut.Lost, Back: cut.Back, Turns: plan.Pickup.Turns, Presumed: true}, a.now)
			}
		}
	}
}

// commonCut returns the last power cut that a device has told of, if it seems to have been the whole transformer's.
func (a *applier) commonCut(accounts []ledger.Account) (last *ledger.Pickup) {
	for i := range accounts {
		if p := accounts[i].Pickup; p != nil && !p.Presumed && (last == nil || p.Back > last.Back) {
			last = p
		}
	}
	var shared int
	for i := 0; last != nil && i < len(accounts); i++ {
		if p := accounts[i].Pickup; p != nil && p.Back >= last.Back-sameReturn || a.Unavailable.Has(accounts[i].Slot) {
			shared++
		}
	}
	if 2*shared <= len(accounts) {
		return nil
	}
	return last
}

// awaitsPower reports whether a device may be in a power cut that has outlasted its standby. Its plan is then still needed.
func (a *applier) awaitsPower(account *ledger.Account) bool {
	plan := account.Acknowledged()
	return plan != nil && plan.Pickup != nil && len(account.Plans) == 1 && !account.Departed && a.Devices[account.Slot].Standing == Enrolled &&
		a.Unavailable.Has(account.Slot) && a.now < plan.Standby()+oldestPowerCut
}

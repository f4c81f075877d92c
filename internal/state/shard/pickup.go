package shard

import (
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// sameReturn is the most by which neighbours differ on the minute in which their power came back.
const sameReturn protocol.Minute = 4

// pickUp charges a pickup in place of any earlier one, whose cold it inherits.
func (a *applier) pickUp(account *ledger.Account, p ledger.Pickup) {
	if account.Pickup != nil && a.Level.Has(wire.Format6) {
		p.ColdUntil = account.Pickup.Recovered()
	}
	account.PickUp(p, a.now)
}

// takePickups charges the pickup that a statement tells of, if any. It must precede the acknowledgement, which may rule out the plan that had it.
func (a *applier) takePickups(account *ledger.Account, s *Statement) (began bool) {
	if len(s.Notes) == 0 {
		return false
	}
	for _, note := range a.Unrecorded(s.Slot, s.Notes) {
		plan, lost, back := account.Plan(note.Plan), note.At.Minute(), min(note.Until-1, a.now)
		if note.Until == 0 || lost <= s.Booted && s.Booted < back {
			back = min(s.Booted, a.now)
		}
		if d := &a.Devices[s.Slot]; note.Kind == protocol.NotePowerCut && plan != nil && lost < plan.Standby() && d.releasedFrom(plan) && a.Level.Has(wire.Format6) {
			d.release(back + plan.Pickup.Turns.Until) // only now is it known when its hold would have ended
		}
		stoodBy := plan != nil && 0 < lost && lost < plan.Standby() && a.Devices[s.Slot].OverriddenUntil <= back
		// Below format 5 no plan is booked with a pickup, but a device may send one back after a restore.
		if note.Kind == protocol.NotePowerCut && stoodBy && back+protocol.LongestPickup > a.now && a.Level.Has(wire.Format5) {
			a.pickUp(account, ledger.Pickup{Lost: lost, Back: back, Told: back, Turns: plan.Pickup.Turns})
			began = true
		}
	}
	return began
}

// recoverPickup charges a pickup whose note only the lost cluster had. All that is known of its power cut is when that ended.
func (a *applier) recoverPickup(account *ledger.Account, s *Statement) {
	plan, back := account.Acknowledged(), min(s.Booted, a.now)
	if !s.PickingUp || plan == nil || plan.Pickup == nil || plan.Pickup.TakesOver > back || account.Pickup != nil && account.Pickup.Back >= back-sameReturn {
		return
	}
	a.pickUp(account, ledger.Pickup{Lost: back, Back: back, Told: back, Turns: plan.Pickup.Turns, Undated: a.Level.Has(wire.Format6)})
	account.Owed = max(account.Owed, lostDebt(account))
}

// sharePickups sees to the power cuts that some transformers' devices have had together. Clocks that have just been set over
// slow links differ by minutes, so all are given the middle date. Silent devices are charged as if they had told of it too.
func (a *applier) sharePickups(transformers []int32) {
	slices.Sort(transformers)
	for _, t := range slices.Compact(transformers) {
		accounts := a.Transformers[t].Ledger.Accounts
		cut, common := a.commonCut(accounts)
		for i := 0; common && i < len(accounts); i++ {
			switch account, plan := &accounts[i], accounts[i].Acknowledged(); {
			case sameCut(account.Pickup, &cut):
				account.Redate(cut.Back, a.now)
			case a.Unavailable.Has(account.Slot) && plan != nil && plan.Pickup != nil && cut.Lost < plan.Standby():
				a.pickUp(account, ledger.Pickup{Lost: cut.Lost, Back: cut.Back, Turns: plan.Pickup.Turns})
			}
		}
	}
}

func sameCut(p, last *ledger.Pickup) bool {
	return p != nil && p.Back >= last.Back-sameReturn && p.Back >= min(last.Lost, last.Back-1)
}

// commonCut returns the last power cut that a device has told of, and whether most have or are silent.
func (a *applier) commonCut(accounts []ledger.Account) (last ledger.Pickup, common bool) {
	for i := range accounts {
		if p := accounts[i].Pickup; p != nil && p.Told > last.Told {
			last = *p
		}
	}
	if last.Presumed() {
		return last, false
	}
	var shared int
	var told []protocol.Minute
	for i := range accounts {
		p := accounts[i].Pickup
		if sameCut(p, &last) || a.Unavailable.Has(accounts[i].Slot) {
			shared++
		}
		if sameCut(p, &last) && !p.Presumed() {
			told = append(told, p.Told)
		}
	}
	slices.Sort(told)
	last.Back = told[(len(told)-1)/2]
	return last, 2*shared > len(accounts)
}

// awaitsPower reports whether a device may be in a power cut that has outlasted its standby. Its plan is then still needed.
func (a *applier) awaitsPower(account *ledger.Account) bool {
	plan, d := account.Acknowledged(), &a.Devices[account.Slot]
	silent := a.Unavailable.Has(account.Slot)
	if plan == nil || plan.Pickup == nil || account.Departed || !silent && d.UnsureUntil <= a.now || a.now >= plan.Standby()+oldestPowerCut {
		return false
	}
	if !a.Level.Has(wire.Format6) {
		return silent && len(account.Plans) == 1 && d.Standing == Enrolled
	}
	return d.Standing == Enrolled || a.mostlySilent(a.Transformers[d.Transformer]) // one that has been removed is most likely just unplugged
}

func (s *State) mostlySilent(t *Transformer) bool {
	silent := 0
	for i := range t.Ledger.Accounts {
		if slot := t.Ledger.Accounts[i].Slot; s.Unavailable.Has(slot) && s.Devices[slot].Standing == Enrolled {
			silent++
		}
	}
	return 2*silent > len(t.Ledger.Accounts)
}

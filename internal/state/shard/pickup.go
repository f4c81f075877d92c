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
	p.FullDebt = a.Level.Has(wire.Format7)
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
		if note.Kind == protocol.NotePowerCut && 0 < lost && back+protocol.LongestPickup > a.now {
			began = a.takePickup(account, s, note.Plan, ledger.Pickup{Lost: lost, Back: back, Told: back}) || began
		}
	}
	return began
}

// takePickup charges for a power cut that a device has told of, if the plan that it then held may have stood by.
func (a *applier) takePickup(account *ledger.Account, s *Statement, held protocol.Version, cut ledger.Pickup) (began bool) {
	plan, d := account.Plan(held), &a.Devices[s.Slot]
	stoodBy := plan != nil && cut.Lost < plan.Standby()
	switch later := account.Acknowledged(); {
	case !a.Level.Has(wire.Format7):
		// Below format 5 no plan is booked with a pickup, but a device may send one back after a restore.
		if !stoodBy || d.OverriddenUntil > cut.Back || !a.Level.Has(wire.Format5) {
			return false
		}
		cut.Turns = plan.Pickup.Turns
	case stoodBy:
		// An override leaves a device in no pickup. But one that is only counted as overridden has its schedule, and one with no
		// clock does not know that its override is over. So it is charged either way, and its mode will show which it is.
		overrides := func(note protocol.Note) bool { return note.Kind == protocol.NoteOverride }
		cut.Turns, cut.Doubted = plan.Pickup.Turns, d.OverriddenUntil != 0 || slices.ContainsFunc(s.Notes, overrides)
	case 0 < held && held < account.Held && later != nil && later.Pickup != nil && !sameCut(account.Pickup, &cut):
		// The note was queued behind many others, and an acknowledgement has overtaken it. Its turns may be any.
		cut.Turns, cut.Told = protocol.Fallback{On: 1, Period: 1, Until: protocol.LongestPickup}, 0
	default:
		return false
	}
	a.pickUp(account, cut)
	return true
}

// presumePickup charges a silent device for a power cut that its neighbours have had, under each plan that it may have held.
// If it was spared the cut, it is still in any earlier pickup.
func (a *applier) presumePickup(account *ledger.Account, lost, back protocol.Minute) {
	var rotas []ledger.Rota
	for _, plan := range append([]*protocol.Plan{account.Acknowledged()}, account.Unanswered()...) {
		if plan == nil || plan.Pickup == nil || lost >= plan.Standby() || plan != account.Acknowledged() && !a.Level.Has(wire.Format7) {
			continue
		}
		if r := (ledger.Rota{Back: back, Turns: plan.Pickup.Turns}); !slices.Contains(rotas, r) {
			rotas = append(rotas, r)
		}
	}
	if len(rotas) == 0 {
		return
	}
	if account.PickupEnd() > a.now && a.Level.Has(wire.Format7) {
		for r := range account.Pickup.Rotas {
			if r.End() > a.now {
				rotas = append(rotas, r)
			}
		}
	}
	a.pickUp(account, ledger.Pickup{Lost: lost, Back: back, Turns: rotas[0].Turns, Others: append([]ledger.Rota(nil), rotas[1:]...)})
}

// misjudgesPickup reports whether a device's word on whether it follows its schedule would change the state.
func (s *State) misjudgesPickup(account *ledger.Account, follows bool, now protocol.Minute) bool {
	p := account.Pickup
	return p != nil && p.Told != 0 && p.Doubted == follows && account.PickupEnd() > now+Notice && s.Level.Has(wire.Format7)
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
			switch account := &accounts[i]; {
			case sameCut(account.Pickup, &cut):
				account.Redate(cut.Back, a.now)
			case a.Unavailable.Has(account.Slot):
				a.presumePickup(account, cut.Lost, cut.Back)
			}
		}
	}
}

// Wary returns the ledger to plan on. Below format 7 that is a copy with two of that format's charges, so that the planner
// leaves room which replicas do not yet demand: each pickup's full debt, and the pickups of devices that count as overridden.
func (s *State) Wary(l *ledger.Ledger, now protocol.Minute) *ledger.Ledger {
	if s.Level.Has(wire.Format7) || !slices.ContainsFunc(l.Accounts, func(a ledger.Account) bool { return a.PickupEnd() > now }) {
		return l
	}
	wary := *l
	wary.Accounts = slices.Clone(l.Accounts)
	cut, _ := s.commonCut(l.Accounts)
	for i := range wary.Accounts {
		a := &wary.Accounts[i]
		if plan := a.Acknowledged(); !sameCut(a.Pickup, &cut) && s.Devices[a.Slot].Astray.Cause == Disobeys && plan != nil && cut.Told != 0 && cut.Lost < plan.Standby() {
			a.PickUp(ledger.Pickup{Lost: cut.Lost, Back: cut.Back, Turns: plan.Pickup.Turns}, now)
		}
		if a.Pickup != nil {
			a.Pickup = new(*a.Pickup)
			a.Pickup.FullDebt = true
		}
	}
	return &wary
}

func sameCut(p, last *ledger.Pickup) bool {
	return p != nil && p.Back >= last.Back-sameReturn && p.Back >= min(last.Lost, last.Back-1)
}

// commonCut returns the last power cut that a device has told of, and whether most have or are silent.
func (s *State) commonCut(accounts []ledger.Account) (last ledger.Pickup, common bool) {
	for i := range accounts {
		if p := accounts[i].Pickup; p != nil && p.Told > last.Told {
			last = *p
		}
	}
	if last.Told == 0 {
		return last, false
	}
	var shared int
	var told []protocol.Minute
	for i := range accounts {
		p := accounts[i].Pickup
		if sameCut(p, &last) || s.Unavailable.Has(accounts[i].Slot) {
			shared++
		}
		if sameCut(p, &last) && p.Told != 0 {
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

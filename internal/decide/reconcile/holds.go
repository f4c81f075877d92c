package reconcile

import (
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// A timed hold has no turns to give up. It can be taken back before it begins, and after that only be ended sooner, which is a restart that needs room.

// holdStep is the least by which an end is worth moving.
const holdStep protocol.Minute = 5

// changeFrom returns the first minute that a plan made now could change in a thermostat, with so many writes.
func (r *Reconciler) changeFrom(a *ledger.Account, writes protocol.Minute) protocol.Minute {
	var leeway protocol.Leeway
	if r.Leeway != nil {
		leeway = r.Leeway(a.Slot)
	}
	return r.Now + leeway.Lead(writes)
}

// MustFree reports whether a device is lifted whatever room there is: it needs heat, or it has a timed hold in a home that has overridden.
// An override wins for the whole home, and timed neighbours cannot make room for it in time. Below level 8, replicas lift only the first.
func MustFree(s *shard.State, slot grid.Slot, now protocol.Minute) bool {
	return s.NeedsHeat(slot, now) || s.Level.Has(wire.Format8) && s.HeldBesideOverride(slot, now)
}

// endHolds adds a plan to the wave for each timed hold that lies outside its permit, or would pass a floor that has been tightened.
func (r *Reconciler) endHolds() {
	for i := range r.ledger.Accounts {
		a := &r.ledger.Accounts[i]
		old := r.replaceable(i)
		if old == nil || !old.Hold.Any() {
			continue
		}
		p, floor := r.State.Permit(a.Slot, r.Now), r.State.Floor(a.Slot)
		outside, tooDeep := p.Outside(nil, r.State.Account(a.Slot), old, r.Now), r.State.TooDeep(a.Slot, old, r.Now)
		plan, atOnce := *old, tooDeep && old.Hold.Offset > a.DeepestHold(floor)
		plan.Events = r.State.EventsToKeep(old)
		for _, excess := range outside {
			if !excess.Shared {
				plan.CutEnd, atOnce = min(plan.CutEnd, max(excess.From, r.Now)), atOnce || excess.Excluded || !p.LeavesRecovery(old, r.Now)
			}
		}
		switch unwanted := atOnce || plan.CutEnd < old.CutEnd && plan.CutEnd <= old.Hold.From; {
		case unwanted && old.Hold.From >= r.changeFrom(a, 1):
			r.try(i, &protocol.Plan{Events: plan.Events, CutEnd: min(plan.CutEnd, r.Now)})
		case MustFree(r.State, a.Slot, r.Now) || len(a.Unanswered()) > 0: // its owner lifts the first with no booking, and a bridge keeps one write open
		case atOnce:
			r.endSooner(i, &plan)
		case tooDeep:
			plan.FloorBelow = floor
			r.tryHold(i, &plan)
		case plan.CutEnd < old.CutEnd && !r.Planning:
			r.tryHold(i, &plan) // when it ends is the planner's to say
		}
	}
}

// endSooner gives a hold the first end that has room.
func (r *Reconciler) endSooner(account int, old *protocol.Plan) {
	a, was := &r.ledger.Accounts[account], old.Hold
	load, _ := a.RestartAfter(was.Offset, r.draft.Normal(account))
	load = max(load, old.RestartLoad())
	length := max(old.End()-was.Until, ledger.RestartLength(was.Offset, load, r.draft.Normal(account)))
	for until := max(r.changeFrom(a, 2), was.From+1) + protocol.EarlyRise; until <= was.Until-holdStep; until += holdStep {
		plan := *old
		if plan.Hold.Until = until; was.WarmBy != 0 {
			plan.Hold.WarmBy -= was.Until - until
		}
		if plan.Caps = plan.Hold.Caps(load, until+length); r.tryHold(account, &plan) && r.endsHold(a.Slot, until) {
			return
		}
		r.draft.Undo(account)
	}
}

func (r *Reconciler) endsHold(slot grid.Slot, until protocol.Minute) bool {
	return r.EndsHold == nil || r.EndsHold(slot, until)
}

// MayRemove reports whether a thermostat's plans are all answered, and its transformer has room for it to catch up now.
// An end that is moved needs room in every minute until the old one. A removal lands within its window or never, so it needs room only then.
func (r *Reconciler) MayRemove(street Street, slot grid.Slot) bool {
	r.Street = street
	r.open()
	i := slices.IndexFunc(r.ledger.Accounts, func(a ledger.Account) bool { return a.Slot == slot && !a.Departed })
	if i < 0 || r.replaceable(i) == nil || len(r.ledger.Accounts[i].Unanswered()) > 0 {
		return false
	}
	a := &r.ledger.Accounts[i]
	load, _ := a.RestartAfter(a.Newest().Hold.Offset, r.draft.Normal(i))
	return r.draft.BearsRemoval(i, max(load, a.Newest().RestartLoad()), a.HoldDebt(r.Now, r.Now), shard.RemovalWindow) && r.endsHold(slot, r.Now)
}

// chargeDismissed counts the catching up of thermostats whose residents have ended their holds, since those keep their plans.
func (r *Reconciler) chargeDismissed() {
	for i := range r.ledger.Accounts {
		if a := &r.ledger.Accounts[i]; r.State.Devices[a.Slot].OverriddenUntil > r.Now {
			removal, _ := r.State.RemovalOf(a, r.Now)
			a.Owe(removal.Owed, r.Now)
		}
	}
}

func (r *Reconciler) tryHold(account int, plan *protocol.Plan) bool {
	plan.Version = 0
	r.ledger.Accounts[account].FinishHold(plan, r.Now)
	_, fits := r.try(account, plan)
	return fits
}

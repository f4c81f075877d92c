// Package reconcile checks that confirmed changes are in force in homes, and withdraws what need not wait for a planner.
//
// A device's permit says what it may be held for (shard.State.Permit). Outstanding compares that with
// every plan that a device may hold. Withdraw reads only the ledger, and makes only the changes that call for no judgement:
//
//   - A home that has not been held yet is let go, and an excluded one is brought out.
//   - A cut that the planner could not end is ended where the plan stands.
//   - Turns and exports that have lost their room are taken back.
//
// Who recovers when is the planner's to say. A device is charged for its old plan until it acknowledges the new one, so
// each call returns one wave, which fits now and is safe if it turns out to be the last.
//
// It remembers nothing, so a new owner carries on from the state alone. docs/ledger.md has the rules.
package reconcile

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/permit"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// Street is one transformer at one moment.
type Street struct {
	State       *shard.State
	Transformer *shard.Transformer
	Now         protocol.Minute
	// Silent reports whether a device is out of touch.
	Silent func(grid.Slot) bool
	// Unmet, unless it is nil, takes the place of State.Unmet, for a caller that remembers its answers.
	Unmet func(grid.Slot) shard.Unmet
	// RunsStrips, unless it is nil, reports whether a heater's turns must cover its strips.
	RunsStrips func(grid.Slot) bool
	// Leeway, unless it is nil, returns that of a timed thermostat.
	Leeway func(grid.Slot) protocol.Leeway
	// EndsHold, unless it is nil, ends such a thermostat's hold in a simulation of the transformer, or reports that this would overload it.
	EndsHold func(slot grid.Slot, until protocol.Minute) bool
	// Forecast, if it has one, takes the place of the forecast last committed.
	Forecast ledger.Booking
	// Planning means that the planner is about to look at it, so cuts under way and turns at risk are left to that.
	Planning bool
}

// Mark names a device in which some change is not yet in force.
type Mark struct {
	Slot grid.Slot
	// Events lists those for whose cancel or shortening it may still be held.
	Events []protocol.EventID
	// Excluded means that it may be held though it must not be, and TooDeep that it may be held under too low a floor.
	Excluded, TooDeep bool
	// Unasked means that its turns must make room for a device that has strayed, and no operator's change is waiting.
	Unasked bool
}

// Reconciler holds only working memory, so one serves any number of transformers, one at a time.
// The zero value is ready to use.
type Reconciler struct {
	Street
	ledger       ledger.Ledger // as State.Withdrawable gives it
	draft, hoped ledger.Draft
	// followsPickups means that hoped counts only the turns of a pickup while that lasts.
	followsPickups bool
}

// Outstanding appends a mark for each device that may hold more than the state allows, or a turn or export that an operator's change has left no room for.
func (r *Reconciler) Outstanding(marks []Mark, street Street) []Mark {
	squeezed := street.State.Squeezed(street.Transformer, street.Now)
	var exporting []int
	if r.Street = street; squeezed {
		r.open()
		exporting = r.overExporting()
		if following := r.ledger.Following(r.Now); following != &r.ledger {
			r.draft.Open(following, following.Headroom, nil, r.Now, r.draft.Until())
		}
	}
	for i := range r.Transformer.Ledger.Accounts {
		a := &r.Transformer.Ledger.Accounts[i]
		if a.Departed || r.overridden(a) {
			continue
		}
		if unmet := r.unmet(a.Slot); unmet.Any() || squeezed && r.turnAtRisk(a) || slices.Contains(exporting, i) {
			marks = append(marks, Mark{a.Slot, unmet.Events, unmet.Excluded, unmet.TooDeep, !unmet.Any() && !r.State.SqueezedByChange(r.Transformer, r.Now)})
		}
	}
	return marks
}

func (r *Reconciler) unmet(slot grid.Slot) shard.Unmet {
	if r.Unmet != nil {
		return r.Unmet(slot)
	}
	return r.State.Unmet(slot, r.Now)
}

// needsPlan reports whether some change has yet to be made in a device's newest plan. If not, only its answer can be wanting.
func (r *Reconciler) needsPlan(a ledger.Account) bool {
	plan := a.Newest()
	if a.Departed || plan == nil || !r.unmet(a.Slot).Any() {
		return false
	}
	p := r.State.Permit(a.Slot, r.Now)
	return len(p.Outside(nil, &a, plan, r.Now)) > 0 || r.State.TooDeep(a.Slot, plan, r.Now) || r.State.AllowedPickup(&a, plan, r.Now) != plan.Pickup
}

// overridden reports whether a device's resident has freed it until every cut, protecting turn and standby that it may hold is over,
// and after a cancel or a shortening its recovery too. No withdrawal would change what it draws.
func (r *Reconciler) overridden(a *ledger.Account) bool {
	d := &r.State.Devices[a.Slot]
	outlasts := func(plan *protocol.Plan) bool {
		end := plan.End()
		if len(r.State.Permit(a.Slot, r.Now).GivenUp) == 0 && !ledger.Slotless(plan) {
			end = min(end, plan.CutEnd)
		}
		return max(end, plan.Standby()) > d.FreedUntil()
	}
	return d.FreedUntil() > r.Now && max(d.ReleasedUntil, d.UnsureUntil) <= r.Now && !r.State.Medical(a.Slot) && !slices.ContainsFunc(a.Plans, outlasts)
}

// Withdraw returns the next wave, in rising order of account. Its plans have no version yet.
func (r *Reconciler) Withdraw(street Street) (grants []ledger.Grant) {
	if r.Street = street; !r.State.Squeezed(r.Transformer, r.Now) && !slices.ContainsFunc(r.Transformer.Ledger.Accounts, r.needsPlan) {
		return nil // as it mostly is while a silent device keeps a transformer on the list
	}
	r.open()
	reachable, silent := r.leavers()
	waiting := r.letGo(reachable)
	if !slices.ContainsFunc(reachable, r.served) {
		r.letGo(silent) // a plan that is never answered takes room for good, so the silent go last
	}
	if slices.ContainsFunc(reachable, func(l *leaver) bool { return l.untouched && !r.served(l) }) {
		r.freeIdleBatteries()
	}
	r.endHolds()
	r.repeatPlans()
	r.makeRoom(waiting)
	r.lowerExports()
	for i := range r.ledger.Accounts {
		if plan := r.draft.Tried(i); plan != nil {
			grants = append(grants, ledger.Grant{Account: i, Plan: plan})
		}
	}
	return grants
}

// repeatPlans gives a device the caps that it has again, which needs no room. That raises a floor, or removes a pickup schedule,
// which its home no longer allows. And where its newest plan is not being sent, the answer rules that one out.
func (r *Reconciler) repeatPlans() {
	for i := range r.ledger.Accounts {
		switch a, old := &r.ledger.Accounts[i], r.changeable(i); {
		case old == nil || r.draft.Tried(i) != nil || !r.unmet(a.Slot).Any():
		case r.State.TakenBack(a, r.Now):
			held := cmp.Or(a.Acknowledged(), new(protocol.Plan))
			r.try(i, r.successor(i, held, held.Caps))
		case r.State.TooDeep(a.Slot, old, r.Now), r.State.AllowedPickup(a, old, r.Now) != old.Pickup:
			plan := r.successor(i, old, old.Caps)
			if _, fits := r.try(i, plan); !fits { // without the steps that have passed, its next hold is charged as a new plan's first
				plan.Caps = old.Caps
				r.try(i, plan)
			}
		}
	}
}

func (r *Reconciler) open() {
	r.State.Withdrawable(&r.ledger, r.Transformer, &r.Forecast, r.Now)
	r.chargeDismissed()
	// A neighbour that gives up turns may have to end later.
	r.draft.Open(&r.ledger, r.ledger.Headroom, nil, r.Now, max(r.ledger.End(), r.Now)+2*ledger.LongestCatchUp)
	r.draft.SpendsReserve = true
}

// origin returns the first minute that a plan in force may be changed in.
func (r *Reconciler) origin() protocol.Minute { return r.Now + shard.Notice }

// originFor is origin for one device. One that keeps declining plans as late has a slow link, and gets longer notice.
func (r *Reconciler) originFor(a *ledger.Account) protocol.Minute {
	return r.origin() + shard.Notice*protocol.Minute(a.Declines())
}

// changeable is replaceable, for a plan whose caps can be changed one by one.
func (r *Reconciler) changeable(account int) *protocol.Plan {
	if plan := r.replaceable(account); plan != nil && !plan.Hold.Any() {
		return plan
	}
	return nil
}

// replaceable returns the plan that an account's device is expected to follow, if a new one can be built on it.
func (r *Reconciler) replaceable(account int) *protocol.Plan {
	a := &r.ledger.Accounts[account]
	plan := a.Newest()
	if a.Departed || plan == nil || r.State.HoldEnd(a, plan, r.Now) <= r.Now || r.State.Devices[a.Slot].UnsureUntil > r.Now {
		return nil
	}
	if a.AdoptBy(plan, r.Now) <= r.Now {
		return nil // plans that it may hold differ already, and only a report can settle which it has
	}
	return plan
}

// successor returns a copy of a plan with other caps. It drops the steps that have passed.
func (r *Reconciler) successor(account int, old *protocol.Plan, caps protocol.Schedule) *protocol.Plan {
	next := *old
	if floor := r.State.Floor(r.ledger.Accounts[account].Slot); floor > 0 {
		next.FloorBelow = min(next.FloorBelow, floor)
	}
	next.Version, next.AdoptBy, next.Events = 0, ledger.Never, r.State.EventsToKeep(old)
	next.Caps, next.Discharge = fill(caps, 0, r.Now, protocol.Free), fill(old.Discharge, 0, r.Now, protocol.Free)
	next.Pickup = r.State.AllowedPickup(&r.ledger.Accounts[account], old, r.Now)
	ledger.AlignEpisodes(&next)
	return &next
}

// fill returns a copy of a schedule with one value in a range of minutes.
func fill(s protocol.Schedule, from, until protocol.Minute, w protocol.Watts) protocol.Schedule {
	return ledger.Map(s, from, until, func(protocol.Watts) protocol.Watts { return w })
}

// try adds a plan to the wave, if the device could take it and it fits. If not, it returns the minute that is full, or ledger.Never.
func (r *Reconciler) try(account int, plan *protocol.Plan) (full protocol.Minute, fits bool) {
	if !r.admits(account, plan) {
		return ledger.Never, false
	}
	return r.draft.Try(account, plan)
}

func (r *Reconciler) admits(account int, plan *protocol.Plan) bool {
	a := r.ledger.Accounts[account]
	a.Abort()
	if plan.AdoptBy = a.AdoptBy(plan, r.Now); plan.AdoptBy == ledger.Never {
		plan.AdoptBy = r.origin()
	}
	r.State.SparePickup(&a, plan, r.Now)
	issued := *plan
	issued.Version = a.Issued + 1
	return a.Admits(&issued, r.Now) == nil && r.State.Check(nil, &a, &issued, permit.Withdrawal, true, r.Now) == nil
}

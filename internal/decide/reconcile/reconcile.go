// Package reconcile makes confirmed changes take effect in homes.
//
// The replicated state says what each device may be held for (shard.State.Excesses). This package compares that with
// every plan that the device may hold, and works out plans that withdraw the rest:
//
//   - A home that has not been held yet is simply let go.
//   - One that is cold gets an earlier restart slot, and turns until it has caught up.
//   - Where a derating, a release or an excluded home needs room, the neighbours give up turns.
//   - In a freeze, warm homes give up turns to cold ones.
//   - Batteries export no more than the limit that is left.
//
// A device is charged for its old plan until it acknowledges the new one, so a full ledger cannot take all of that at
// once. Each call returns one wave, which fits now and is safe if it turns out to be the last. Its acknowledgements
// make room for the next.
//
// It needs no event or planner, and remembers nothing, so a new owner carries on from the state
// alone. docs/ledger.md has the rules.
package reconcile

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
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
	// Forecast, if it has one, takes the place of the forecast last committed.
	Forecast ledger.Booking
	// Feeder returns the room on its feeder. Only Withdraw asks, and only to end a cut early.
	Feeder func() *Feeder
	// Cramped lists the accounts whose turns are too small for their heaters, if no planner will replace those.
	Cramped []int
	// Stopped lists those whose heaters use no turn, if no planner will let them go.
	Stopped []int
}

// Mark names a device in which some change is not yet in force.
type Mark struct {
	Slot grid.Slot
	// Events lists those for whose cancel or shortening it may still be held.
	Events []protocol.EventID
	// Excluded means that it may be held though it must not be.
	Excluded bool
}

// Reconciler holds only working memory, so one serves any number of transformers, one at a time.
// The zero value is ready to use.
type Reconciler struct {
	Street
	ledger       ledger.Ledger // as State.Cautious gives it
	draft, hoped ledger.Draft
	spans        []ledger.Span
	feeder       *Feeder   // nil until it is needed
	allotted     allotment // of its room
	// starved means that the transformer has too little room for turns to warm its homes.
	starved bool
	// unattended means that it has lost room, and no planner will fit its plans to what is left.
	unattended bool
	needed     []int
	missed     []missedTurn
}

// Outstanding appends a mark for each device that may hold more than the state allows, or a turn, refill or export that an operator's change has left no room for.
func (r *Reconciler) Outstanding(marks []Mark, street Street) []Mark {
	squeezed := street.State.Squeezed(street.Transformer, street.Now)
	var exporting []int
	if r.Street = street; squeezed {
		r.open()
		exporting = r.overExporting()
	}
	for i := range r.Transformer.Ledger.Accounts {
		a := &r.Transformer.Ledger.Accounts[i]
		if a.Departed {
			continue
		}
		if unmet := r.State.Unmet(a.Slot, r.Now); unmet.Any() || squeezed && (r.turnAtRisk(a) || r.refillAtRisk(i)) || slices.Contains(exporting, i) {
			marks = append(marks, Mark{a.Slot, unmet.Events, unmet.Excluded})
		}
	}
	return marks
}

// Withdraw returns the next wave, in rising order of account. Its plans have no version or adopt-by time yet.
func (r *Reconciler) Withdraw(street Street) []ledger.Grant {
	r.Street, r.needed, r.missed = street, r.needed[:0], r.missed[:0]
	r.open()
	defer r.returnFeeder()
	r.unattended = r.State.Frozen && r.State.Squeezed(r.Transformer, r.Now)
	if r.starved = r.isStarved(); r.starved || r.unattended {
		r.borrowFeeder()
	}
	if r.starved && r.State.Squeezed(r.Transformer, r.Now) {
		// Turns above the no-event peak must go before their homes are freed, or the same load would come with no cap.
		if r.takeTurns(nil, true, lacksSpare); len(r.wave()) > 0 {
			r.lowerExports()
			return r.wave()
		}
	}
	parts := r.parts()
	var all, waiting []*leaver
	// A plan may have several parts to withdraw. Each device gives up the first in which it can make any progress.
	for k := 0; slices.ContainsFunc(parts, func(own []part) bool { return k < len(own) }); k++ {
		reachable, silent := r.leavers(parts, k)
		all, waiting = append(all, reachable...), append(waiting, r.letGo(reachable)...)
		if !slices.ContainsFunc(all, r.served) {
			// A plan that is never answered takes room for good, so the silent go last.
			r.letGo(silent)
		}
	}
	r.letStoppedGo()
	r.repeatHeldPlans()
	r.raiseFloors()
	r.makeRoom(all, waiting, r.widenTurns())
	r.lowerExports()
	r.tradeTurns()
	return r.wave()
}

// Needed lists the accounts that, after the last wave, are held beside a cut that stands only because its promise needs them.
func (r *Reconciler) Needed() []int { return r.needed }

// borrowFeeder allots the transformer its part of the feeder's room, unless it has that already.
func (r *Reconciler) borrowFeeder() *Feeder {
	if r.feeder == nil {
		r.feeder = r.Feeder()
		heaters, turn := r.heaters()
		r.feeder.lend(&r.allotted, r.Transformer.ID, heaters, turn)
	}
	return r.feeder
}

func (r *Reconciler) returnFeeder() {
	if r.feeder != nil {
		r.feeder.takeBack(&r.allotted)
		r.feeder = nil
	}
}

// repeatHeldPlans gives a device the plan that it holds again, if its newest is not being sent and nothing better fits.
// That needs no room, and its answer rules the other out, so that the next wave can build on what it has.
func (r *Reconciler) repeatHeldPlans() {
	for i := range r.ledger.Accounts {
		if a := &r.ledger.Accounts[i]; r.changeable(i) != nil && r.draft.Tried(i) == nil && r.State.TakenBack(a, r.Now) {
			held := cmp.Or(a.Acknowledged(), new(protocol.Plan))
			r.try(i, r.successor(i, held, held.Caps))
		}
	}
}

// raiseFloors gives a new plan to each home whose resident no longer allows its floor. In a freeze no planner
// will fit its cut to the new one, so it is brought out if there is room.
func (r *Reconciler) raiseFloors() {
	for i := range r.ledger.Accounts {
		old := r.changeable(i)
		if old == nil || r.draft.Tried(i) != nil || !r.State.TooDeep(r.ledger.Accounts[i].Slot, old, r.Now) {
			continue
		}
		if r.State.Frozen {
			l := r.leaver(i, part{Excess: shard.Excess{Until: ledger.Never, Excluded: true}})
			if _, fits := r.try(i, r.whole(l, l.From)); fits {
				continue
			}
		}
		r.try(i, r.successor(i, old, old.Caps))
	}
}

// heaters returns how many the transformer has, and the largest turn of any.
func (r *Reconciler) heaters() (n int, turn protocol.Watts) {
	for i := range r.ledger.Accounts {
		if a := &r.ledger.Accounts[i]; !a.Departed && !a.Nameplate.Battery {
			n, turn = n+1, max(turn, a.Draws())
		}
	}
	return n, turn
}

func (r *Reconciler) wave() (grants []ledger.Grant) {
	for i := range r.ledger.Accounts {
		if plan := r.draft.Tried(i); plan != nil {
			grants = append(grants, ledger.Grant{Account: i, Plan: plan})
		}
	}
	return grants
}

func (r *Reconciler) open() {
	r.State.Cautious(&r.ledger, r.Transformer, &r.Forecast, r.Now)
	// A withdrawal drops its device's reserved plan, so what that is charged cannot pay for the withdrawal.
	for i := range r.ledger.Accounts {
		if a := &r.ledger.Accounts[i]; r.State.Overtaken(a, r.Now) {
			a.Abort()
		}
	}
	// A neighbour that gives up turns may have to end later.
	const postponement = 4 * 60
	r.draft.Open(&r.ledger, r.ledger.Headroom, nil, r.Now, max(r.ledger.End(), r.Now)+postponement+ledger.LongestCatchUp)
	r.draft.SpendsReserve = true
}

// isStarved reports whether, over the next hours, the homes' normal draw passes the limit, or hardly a turn fits.
// The ledger then lets them go a few at a time, up to the load that the transformer would carry with no event.
func (r *Reconciler) isStarved() bool {
	blocks := protocol.Watts(8)
	if r.unattended {
		blocks = 12 // its homes can be given turns once the evening's peak is over
	}
	var normal, room, available protocol.Watts
	for i := range r.ledger.Accounts {
		if a := &r.ledger.Accounts[i]; !a.Departed && !a.Nameplate.Battery {
			normal += r.draft.Normal(i)
		}
	}
	h := &r.ledger.Headroom
	for i := range protocol.Minute(blocks) {
		other, reserve, _ := h.Parts(r.Now + i*ledger.Block)
		room, available = room+(h.Limit-other)/blocks, available+(h.Limit-other-reserve)/blocks
	}
	_, turn := r.heaters()
	// Where no plan can end later, turns that only match the normal draw would keep cold homes at their floors for hours.
	return room < normal || available < turn || r.unattended && room < normal+turn
}

// origin returns the first minute that a plan in force may be changed in.
func (r *Reconciler) origin() protocol.Minute { return r.Now + shard.Notice }

// originFor is origin for one device. One that keeps declining plans as late has a slow link, and gets longer notice.
func (r *Reconciler) originFor(a *ledger.Account) protocol.Minute {
	const perDecline, mostDeclines = 3, 3
	newest := a.Newest().Version
	if a.Issued.Generation() != newest.Generation() || a.Issued <= newest+1 {
		return r.origin()
	}
	return r.origin() + perDecline*protocol.Minute(min(a.Issued-newest-1, mostDeclines))
}

// changeable returns the plan that an account's device is expected to follow, if a new one can be built on it.
func (r *Reconciler) changeable(account int) *protocol.Plan {
	a := &r.ledger.Accounts[account]
	plan := a.Newest()
	if a.Departed || plan == nil || plan.End() <= r.Now || r.State.Devices[a.Slot].UnsureUntil > r.Now {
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
	next.Caps, next.Discharge = since(caps, r.Now), since(old.Discharge, r.Now)
	return &next
}

// since returns the part of a schedule from minute m on.
func since(s protocol.Schedule, m protocol.Minute) protocol.Schedule {
	return append(protocol.Schedule(nil).Then(m, s.At(m)), s[s.Index(m)+1:]...)
}

// fill returns a copy of a schedule with one value in a range of minutes.
func fill(s protocol.Schedule, from, until protocol.Minute, w protocol.Watts) protocol.Schedule {
	if from >= until {
		return s
	}
	result := slices.Clone(s[:s.Index(from-1)+1]).Then(from, w)
	if until == ledger.Never {
		return result
	}
	return append(result.Then(until, s.At(until)), s[s.Index(until)+1:]...)
}

// try adds a plan to the wave, if the device could take it and it fits.
func (r *Reconciler) try(account int, plan *protocol.Plan) (full protocol.Minute, fits bool) {
	if !r.admits(account, plan) {
		return ledger.Never, false
	}
	return r.draft.Try(account, plan)
}

func (r *Reconciler) admits(account int, plan *protocol.Plan) bool {
	a, issued := r.ledger.Accounts[account], *plan
	a.Abort()
	issued.Version, issued.AdoptBy = a.Issued+1, a.AdoptBy(plan, r.Now)
	if issued.AdoptBy == ledger.Never {
		issued.AdoptBy = r.origin()
	}
	plan.AdoptBy = issued.AdoptBy
	return a.Admits(&issued, r.Now) == nil
}

// Package reconcile makes confirmed changes take effect in homes.
//
// The replicated state says what each device may be held for (shard.State.Excess). This package compares that with
// every plan that the device may hold, and works out plans that withdraw the rest:
//
//   - A home that has not been held yet is simply let go.
//   - One that is cold gets an earlier restart slot, and turns until it has caught up.
//   - Where a derating, a release or an excluded home needs room, the neighbours give up turns.
//
// A device is charged for its old plan until it acknowledges the new one, so a full ledger cannot take all of that at
// once. Each call returns one wave, which fits now and is safe if it turns out to be the last. Its acknowledgements
// make room for the next.
//
// It needs no event or planner, and remembers nothing, so a new owner carries on from the state
// alone. docs/ledger.md has the rules.
package reconcile

import (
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
}

// Mark names a device in which some change is not yet in force.
type Mark struct {
	Slot grid.Slot
	// Event is the one that was cancelled or shortened, if that is the change.
	Event protocol.EventID
}

// Reconciler holds only working memory, so one serves any number of transformers, one at a time.
// The zero value is ready to use.
type Reconciler struct {
	Street
	ledger       ledger.Ledger // as State.Cautious gives it
	draft, hoped ledger.Draft
	spans        []ledger.Span
	allotted     allotment // of the feeder's room
	// starved means that the transformer has too little room for turns to warm its homes.
	starved bool
}

// Outstanding appends a mark for each device that may hold more than the state allows, or a turn that an operator's change has left no room for.
func (r *Reconciler) Outstanding(marks []Mark, street Street) []Mark {
	squeezed := street.State.Squeezed(street.Transformer, street.Now)
	if r.Street = street; squeezed {
		r.open()
	}
	for i := range r.Transformer.Ledger.Accounts {
		a := &r.Transformer.Ledger.Accounts[i]
		if a.Departed {
			continue
		}
		if excess, found := r.State.MayExceed(a.Slot, r.Now); found || squeezed && r.turnAtRisk(a) {
			marks = append(marks, Mark{a.Slot, excess.Event})
		}
	}
	return marks
}

// Withdraw returns the next wave, in rising order of account. Its plans have no version or adopt-by time yet.
func (r *Reconciler) Withdraw(street Street) []ledger.Grant {
	r.Street = street
	r.open()
	r.starved = r.isStarved()
	if r.starved && r.State.Squeezed(r.Transformer, r.Now) {
		// Turns above the no-event peak must go before their homes are freed, or the same load would come with no cap.
		if r.takeTurns(nil, true, lacksSpare); len(r.wave()) > 0 {
			return r.wave()
		}
	}
	reachable, silent := r.leavers()
	if slices.ContainsFunc(slices.Concat(reachable, silent), (*leaver).keepsCeiling) {
		feeder := r.Feeder()
		heaters, turn := r.heaters()
		feeder.lend(&r.allotted, heaters, turn)
		defer feeder.takeBack(&r.allotted)
	}
	waiting := r.letGo(reachable)
	if !slices.ContainsFunc(reachable, r.served) {
		// A plan that is never answered takes room for good, so the silent go last.
		r.letGo(silent)
	}
	r.makeRoom(reachable, waiting)
	return r.wave()
}

// heaters returns how many the transformer has, and the largest turn of any.
func (r *Reconciler) heaters() (n int, turn protocol.Watts) {
	for i := range r.ledger.Accounts {
		if a := &r.ledger.Accounts[i]; !a.Departed && !a.Nameplate.Battery {
			n, turn = n+1, max(turn, a.Nameplate.Rated)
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
		if a := &r.ledger.Accounts[i]; a.Reserved && !a.Departed {
			if _, leaves := r.State.MayExceed(a.Slot, r.Now); leaves {
				a.Abort()
			}
		}
	}
	// A neighbour that gives up turns may have to end later.
	const postponement = 4 * 60
	r.draft.Open(&r.ledger, r.ledger.Headroom, nil, r.Now, max(r.ledger.End(), r.Now)+postponement+ledger.LongestCatchUp)
}

// isStarved reports whether, over the next hours, the homes' normal draw passes the limit, or hardly a turn fits.
// The ledger then lets them go a few at a time, up to the load that the transformer would carry with no event.
func (r *Reconciler) isStarved() bool {
	const blocks = 8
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
	return room < normal || available < turn
}

// origin returns the first minute that a plan in force may be changed in.
func (r *Reconciler) origin() protocol.Minute { return r.Now + shard.Notice }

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
func (r *Reconciler) successor(old *protocol.Plan, caps protocol.Schedule) *protocol.Plan {
	next := *old
	next.Version, next.AdoptBy = 0, ledger.Never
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

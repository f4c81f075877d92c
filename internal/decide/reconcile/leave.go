package reconcile

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

const (
	// staggerMinutes is the time over which a transformer's cold homes restart, however much room it has.
	staggerMinutes = 10
	// slotStep is how far apart the restart slots are that a home tries for.
	slotStep protocol.Minute = 5
	// tinyFeeder is the most heaters that a feeder can have whose peak, with no event too, is a matter of which happen to be on together.
	tinyFeeder = 100
	// worthMoving is the least by which a slot is brought forward once its cut is withdrawn.
	worthMoving protocol.Minute = 30
)

// leaver is a device whose plan holds more than it may, in one part.
type leaver struct {
	account int
	old     *protocol.Plan
	part
	// owed is what it has to catch up where the part begins.
	owed ledger.WattMinutes
	// cooler is how much more it lacks by its temperature, if it has made no cut. Its debt is then mostly a guess at its place in its swing.
	cooler ledger.WattMinutes
	// turn is the cap under which it catches up.
	turn protocol.Watts
	// unanswered means that it has a plan to answer, so it gets no other unless that is the last.
	unanswered bool
	// turnless means that it is let go with no turns: it has not been cut, its home is medical, or its transformer has none to give.
	turnless bool
	// keepsEnd means that it only gets more turns, until leavesAt. Homes that were freed as they caught up would cycle in step.
	keepsEnd bool
	// leavesAt is when it is let go, caught up or not.
	leavesAt protocol.Minute
	// keepsCeiling means that what it is given must make no new peak on the feeder. An excluded home's heat comes
	// before that, and a home that has not been held adds nothing.
	keepsCeiling bool
	// unpaced means that only its transformer bounds it after all, because its cut has not begun and its feeder is tiny.
	unpaced bool
	medical bool
}

// margin returns the room that must be left beside a turn that it is given. If it keeps its end, nothing will replan that when a neighbour overrides.
func (l *leaver) margin() protocol.Watts {
	if l.keepsEnd {
		return l.turn
	}
	return 0
}

// slot returns its restart slot. A plan may have kept that of an earlier cut, which has passed. While
// its own cut goes on, or it has no turn, the slot to move is the one that it would have named otherwise.
func (l *leaver) slot() protocol.Minute {
	if p := l.old; p.Restart <= l.From && p.Restart < p.CutEnd && (l.From < p.CutEnd || p.RestartLoad() == 0) {
		return ledger.FirstTurn(p, p.CutEnd)
	}
	return l.old.Restart
}

// leavers lists the devices that have a part k and no plan in this wave yet, neediest first.
func (r *Reconciler) leavers(parts [][]part, k int) (reachable, silent []*leaver) {
	for i, own := range parts {
		switch {
		case k >= len(own) || r.draft.Tried(i) != nil:
		case !r.Silent(r.ledger.Accounts[i].Slot):
			reachable = append(reachable, r.leaver(i, own[k]))
		case !own[k].hastened:
			silent = append(silent, r.leaver(i, own[k]))
		}
	}
	slices.SortStableFunc(reachable, func(a, b *leaver) int {
		return cmp.Or(r.precedence(a, b), cmp.Compare(b.owed+b.cooler, a.owed+a.cooler))
	})
	return reachable, silent
}

// precedence puts excluded homes before all others, and heat before charge.
func (r *Reconciler) precedence(a, b *leaver) int {
	rank := func(l *leaver) int {
		switch {
		case r.ledger.Accounts[l.account].Nameplate.Battery:
			return 2
		case l.Excluded:
			return 0
		}
		return 1
	}
	return rank(a) - rank(b)
}

func (r *Reconciler) leaver(account int, p part) *leaver {
	a := &r.ledger.Accounts[account]
	old, battery := a.Newest(), a.Nameplate.Battery
	l := &leaver{account: account, old: old, part: p, unanswered: len(a.Unanswered()) > 0, turn: a.Draws(), leavesAt: ledger.Never}
	if battery {
		l.turn = cmp.Or(old.RestartLoad(), l.turn)
	} else if l.medical = r.State.Medical(a.Slot); old.RestartLoad() <= l.turn+l.turn/10 {
		l.turn = max(l.turn, old.RestartLoad())
	} else if a.Running == 0 {
		l.turn = old.RestartLoad() // the plan was made elsewhere, by a planner that knew its draw
	}
	// A plan that is declined as late is made again, so one that has not begun tries for the next minute.
	l.From = max(l.From, r.Now+1)
	if origin := r.originFor(a); origin > r.origin() || !shard.Untouched(a, old, l.From, r.Now) {
		l.From = max(l.From, origin)
	}
	untouched := shard.Untouched(a, old, l.From, r.Now)
	if !untouched {
		l.owed = r.owes(l, old.Caps, l.From)
	}
	// A battery that has supplied nothing has no use for turns, and the ledger keeps room for it after its slot.
	full := battery && l.owed == 0 && l.hastened && !l.amends && l.Until == ledger.Never
	l.turnless = !l.Shared && (r.starved || untouched || l.medical || full)
	if l.keepsCeiling = !l.Excluded && !l.turnless; !l.keepsCeiling {
		return l
	}
	made, served := r.cutMade(old, l.From)
	if l.amends && (!served || l.Until != ledger.Never) {
		l.keepsEnd = true // a restore has lost its event, or a later cut stands, so its plan runs its course
		return l
	}
	warm := r.borrowFeeder().warm(a.Slot)
	if !served {
		l.cooler = r.colder(account)
	}
	// Even a warm home gets turns once it is well into the cut, or charged for its strips. A turn finds room sooner than a whole run.
	l.turnless = !l.Shared && !served && warm && r.Now < made.Start+ledger.Block && !r.chargedForStrips(l)
	l.unpaced = !l.Shared && !served && made.Start > r.Now && len(r.feeder.heaters) <= tinyFeeder
	l.keepsEnd = l.Shared || served && l.Until == ledger.Never
	if !l.Shared && !l.turnless {
		l.leavesAt = made.Settled() + constraint.LeavingTime*protocol.Minute(account)/protocol.Minute(len(r.ledger.Accounts))
	}
	return l
}

// chargedForStrips reports whether a leaver would need more room with no cap than in a turn.
func (r *Reconciler) chargedForStrips(l *leaver) bool {
	a := &r.ledger.Accounts[l.account]
	debt := a.Debt(r.draft.Normal(l.account), r.Now)
	debt.Hold(max(0, l.old.Caps.At(r.Now)), 0, l.From-r.Now)
	return debt.Free(1) > a.Draws()
}

// cutMade returns the cut that a plan's home has to recover from in minute m, and whether any event that stands asked for it.
func (r *Reconciler) cutMade(plan *protocol.Plan, m protocol.Minute) (made constraint.Cut, served bool) {
	made = constraint.Cut{Start: m, End: m}
	for _, id := range plan.Events {
		if e := r.State.Event(id); e != nil && e.Start < min(e.End, m) {
			if !served {
				made.End = 0
			}
			made.Start, made.End, served = min(made.Start, e.Start), max(made.End, e.End), true
		} else if e != nil && !served {
			made.Start = min(made.Start, e.Start) // its device may have been out of reach, and cut all the same
		}
	}
	return made, served
}

// owes returns what a leaver would have to catch up as minute m begins, under the given caps.
func (r *Reconciler) owes(l *leaver, caps protocol.Schedule, m protocol.Minute) ledger.WattMinutes {
	return r.ledger.Accounts[l.account].Behind(&protocol.Plan{Caps: caps, Discharge: l.Withdrawn(l.old.Discharge)}, r.Now, m)
}

// nearlyCaughtUp reports whether a debt is no more than the ledger charges any device that is let go.
func (r *Reconciler) nearlyCaughtUp(l *leaver, owed ledger.WattMinutes) bool {
	spare := r.ledger.Accounts[l.account].Draws() - r.draft.Normal(l.account)
	return owed <= ledger.WattMinutes(max(spare, 0))*ledger.WattMinutes(ledger.ShortestCatchUp)
}

// topping returns for how long a leaver is taken to run on once it has caught up.
func (r *Reconciler) topping(l *leaver) protocol.Minute {
	if r.ledger.Accounts[l.account].Nameplate.Battery {
		return 0
	}
	return ledger.ShortestCatchUp
}

// served reports whether a leaver has a plan in this wave.
func (r *Reconciler) served(l *leaver) bool { return r.draft.Tried(l.account) != nil }

// letGo gives each leaver as much as fits. All that it wants is best. Failing that, restart slots go first, since a
// move needs room in every minute between two slots, and none would be left once the turns were shared out.
// It returns the neediest of those that wait for room.
func (r *Reconciler) letGo(leavers []*leaver) (waiting []*leaver) {
	if !r.starved && !slices.ContainsFunc(leavers, func(l *leaver) bool { return l.keepsEnd }) && r.letAllGo(leavers) {
		return nil
	}
	if r.State.Unsure(r.Transformer, r.Now) && r.freeFromTheFront(leavers) {
		return nil
	}
	var sharing []*leaver
	moved := false
	for i, l := range leavers {
		soonest := r.staggered(leavers, i)
		switch {
		case (l.Excluded || l.turnless && (!r.starved || l.old.Start() > r.Now && l.owed == 0)) && r.tryWhole(l, soonest):
		case l.unanswered, l.medical:
		case l.Shared && r.ledger.Accounts[l.account].Nameplate.Battery:
			r.try(l.account, r.relabel(l, l.old.Caps))
		case !r.cutGoesOn(l) && !r.slotIsLate(l):
			sharing = append(sharing, l)
		case r.moveSlot(l, soonest):
			moved = true
		case r.ledger.Accounts[l.account].Nameplate.Battery && r.cutGoesOn(l):
			r.stopSupply(l)
		case (l.Excluded || (r.cutGoesOn(l) || r.keepsUncutHeld(l, leavers)) && len(waiting) < keptTurns) && r.lacksRoomForGood(l):
			l.turnless, l.keepsEnd, l.keepsCeiling = true, false, false
			sharing = append(sharing, l)
		case r.endCutInPlace(l):
			moved = true
		default:
			if waiting = append(waiting, l); !r.cutGoesOn(l) {
				sharing = append(sharing, l)
			}
		}
	}
	if moved {
		return nil
	}
	waiting = waiting[:min(len(waiting), keptTurns)]
	r.share(sharing, waiting)
	return waiting
}

// keepsUncutHeld reports whether a leaver has a turn where a home that has made no cut was left a hold by an earlier wave.
// That home cannot be freed beside a turn on a full transformer.
func (r *Reconciler) keepsUncutHeld(l *leaver, leavers []*leaver) bool {
	return !l.keepsEnd && slices.ContainsFunc(leavers, func(uncut *leaver) bool {
		if uncut.hastened || !uncut.turnless || uncut.owed > 0 || uncut.old.CutEnd > r.Now {
			return false
		}
		for m := uncut.From; m < uncut.old.Caps.End(); m++ {
			if uncut.old.Caps.At(m) == 0 && l.old.Caps.At(m) > 0 {
				return true
			}
		}
		return false
	})
}

// stopSupply has a battery stop supplying its home at once. It can wait for room to charge.
// A turn before its restart slot would bring that forward, which needs room, so it gives those up if it must.
// An excluded home may get no new hold, so its plan keeps the turns, and the cut's end and slot that they need.
func (r *Reconciler) stopSupply(l *leaver) {
	plan := r.relabel(l, l.old.Caps)
	switch _, fits := r.try(l.account, plan); {
	case fits:
	case !l.Excluded:
		noTurn := func(_ protocol.Minute, was protocol.Watts) protocol.Watts { return min(was, 0) }
		r.try(l.account, r.relabel(l, ledger.Rewrite(l.old.Caps, l.From, l.slot(), noTurn)))
	case l.old.Discharge.End() > l.From:
		plan.CutEnd, plan.Restart = l.old.CutEnd, l.old.Restart
		r.try(l.account, plan)
	}
}

// lacksRoomForGood reports whether a leaver's first turn would not fit even once every reachable neighbour had given up its own.
// With no cap it is charged only its normal draw and its catching up, and that may fit.
func (r *Reconciler) lacksRoomForGood(l *leaver) bool {
	r.hope([]ledger.Grant{{Account: l.account, Plan: r.restartingAt(l, l.From)}})
	yielding := r.neighbours(false)
	for m := l.From; m <= max(l.From, l.slot()); m++ {
		for lacksRoom(&r.hoped, m) {
			if !r.takeTurn(yielding, m) {
				return true
			}
		}
	}
	return false
}

// letAllGo gives every leaver all that it wants, or else none of them anything.
func (r *Reconciler) letAllGo(leavers []*leaver) bool {
	allotted := slices.Clone(r.allotted.left)
	for i, l := range leavers {
		if !r.tryWhole(l, r.staggered(leavers, i)) {
			copy(r.allotted.left, allotted)
			for _, l := range leavers[:i] {
				r.draft.Undo(l.account)
			}
			return false
		}
	}
	return true
}

// staggered returns the soonest that the leaver at position i may restart.
func (r *Reconciler) staggered(leavers []*leaver, i int) protocol.Minute {
	l := leavers[i]
	if l.Excluded || l.hastened || l.turnless {
		return l.From
	}
	return l.From + protocol.Minute(i*staggerMinutes/len(leavers))
}

// tryWhole adds a leaver's last plan to the wave, and reports whether it has all that it wants.
func (r *Reconciler) tryWhole(l *leaver, start protocol.Minute) bool {
	plan := r.whole(l, start)
	if !r.worthSending(l, plan) {
		return true
	}
	run := r.spellOf(l, l.old.Caps, start)
	if !l.turnless {
		run.draw = l.turn
	}
	if l.keepsCeiling && !l.unpaced && !r.allotted.fits(l.old.Caps, start, run.runsUntil, run.draw) {
		return false
	}
	if _, fits := r.try(l.account, plan); !fits || !l.keepsCeiling {
		return fits
	}
	spare := slices.Clone(r.draft.Spare)
	r.allowForRunningOn(spare)
	if (&allotment{r.Now, spare}).lacks(start, run.runsUntil) {
		r.draft.Undo(l.account)
		return false
	}
	r.allotted.give(l.old.Caps, start, run.runsUntil, run.draw)
	return true
}

// spellOf returns what a leaver would draw if it were free from minute m, as far as the feeder's room goes.
func (r *Reconciler) spellOf(l *leaver, caps protocol.Schedule, m protocol.Minute) spell {
	if r.feeder == nil || l.turnless && l.owed == 0 {
		return spell{}
	}
	if h := r.feeder.heaters[r.ledger.Accounts[l.account].Slot]; h != nil {
		return spellOf(&r.ledger.Accounts[l.account], h, caps, r.Now, m)
	}
	until := m + min(protocol.Minute(r.owes(l, caps, m)/ledger.WattMinutes(max(l.turn, 1))), ledger.LongestCatchUp)
	return spell{until, until, l.turn}
}

// whole returns the plan that a leaver would get with room to spare: one turn until it has caught up, and no cap after that.
func (r *Reconciler) whole(l *leaver, start protocol.Minute) *protocol.Plan {
	end := min(l.Until, l.old.Caps.End())
	caps := fill(l.old.Caps, start, end, l.turn)
	free := start
	for topped := protocol.Minute(0); !l.turnless && free < end && l.old.Caps.At(free) != protocol.Free; free += slotStep {
		if r.nearlyCaughtUp(l, r.owes(l, caps, free)) {
			if topped += slotStep; topped > r.topping(l) {
				break
			}
		}
	}
	return r.relabel(l, fill(caps, min(free, end), l.Until, protocol.Free))
}

// relabel makes a leaver's next plan from its caps. Its cut ends where the excess begins, and its slot is its next turn.
func (r *Reconciler) relabel(l *leaver, caps protocol.Schedule) *protocol.Plan {
	plan := r.successor(l.account, l.old, caps)
	plan.Discharge = l.Withdrawn(plan.Discharge)
	if plan.End() <= r.Now {
		return &protocol.Plan{Events: plan.Events}
	}
	if l.Until != ledger.Never {
		if !l.Shared && !l.amends && plan.BoostUntil <= l.Until {
			plan.BoostUntil = min(plan.BoostUntil, l.From)
		}
		return plan // a later cut stands, and the slot is after it
	}
	plan.Fallback = fallbackFor(l, plan, r.Now)
	plan.CutEnd, plan.BoostUntil = min(plan.CutEnd, l.From), min(plan.BoostUntil, l.From)
	if plan.Restart > l.From && !l.turnless {
		plan.Restart = min(plan.Restart, ledger.FirstTurn(plan, l.From))
	}
	plan.Restart = min(plan.Restart, plan.End())
	return plan
}

// fallbackFor returns what is left of a leaver's fallback, so that a device which loses its clock is held no longer than its new plan holds it.
func fallbackFor(l *leaver, plan *protocol.Plan, now protocol.Minute) protocol.Fallback {
	if l.Excluded {
		return protocol.Fallback{}
	}
	f := plan.Fallback
	if sooner := l.old.End() - plan.End(); sooner > 0 {
		f.Until = min(f.Until, max(f.Until-sooner, plan.End()-now))
		f.Wait = min(f.Wait, f.Until)
	}
	return f
}

// heatsFrom returns the first minute, from the given one on, in which caps let a device draw.
func heatsFrom(caps protocol.Schedule, m protocol.Minute) protocol.Minute {
	if caps.At(m) != 0 {
		return m
	}
	return caps[caps.Index(m)+1].From
}

// cutGoesOn reports whether a leaver's plan still names a cut that only a move of its restart slot can end.
func (r *Reconciler) cutGoesOn(l *leaver) bool {
	return !l.turnless && !l.hastened && l.Until == ledger.Never && min(l.old.CutEnd, l.slot()) > l.From
}

// slotIsLate reports whether a leaver's restart slot is still worth moving.
func (r *Reconciler) slotIsLate(l *leaver) bool {
	return !l.turnless && l.Until == ledger.Never && min(l.slot(), heatsFrom(l.old.Caps, l.From)) >= l.From+staggerMinutes+r.leastMove(l)
}

// leastMove returns worthMoving, or less for a cold home which no planner looks after.
func (r *Reconciler) leastMove(l *leaver) protocol.Minute {
	if r.trades() && r.feeder != nil && r.callsForHeat(l.account, l.old.Caps, l.From) {
		return ledger.Block
	}
	return worthMoving
}

// latestSlot returns the last that a leaver's slot may move to.
func (r *Reconciler) latestSlot(l *leaver) protocol.Minute {
	latest := min(heatsFrom(l.old.Caps, l.From), l.slot())
	if !r.cutGoesOn(l) {
		latest -= r.leastMove(l)
	}
	return latest
}

// wishedSlot returns the slot that neighbours make room for.
func (r *Reconciler) wishedSlot(l *leaver) protocol.Minute {
	return min(l.From+staggerMinutes, r.latestSlot(l))
}

// moveSlot ends a leaver's cut, with the first turn that there is room for.
func (r *Reconciler) moveSlot(l *leaver, soonest protocol.Minute) bool {
	latest := r.latestSlot(l)
	for slot := min(soonest, latest); slot <= latest; slot = min(slot+slotStep, max(latest, slot+1)) {
		until := r.firstTurnEnd(l, slot)
		lastChance := slot == latest && r.cutGoesOn(l) // ending the cut comes before the feeder's ceiling
		if l.keepsCeiling && !l.unpaced && !lastChance && !r.allotted.fits(l.old.Caps, slot, until, l.turn) {
			continue
		}
		if _, fits := r.try(l.account, r.restartingAt(l, slot)); fits {
			r.allotted.give(l.old.Caps, slot, until, l.turn)
			return true
		}
	}
	return false
}

// endCutInPlace ends the cut of a leaver whose slot is before its first turn, where moveSlot finds no room for another. It then waits for that as its neighbours do.
func (r *Reconciler) endCutInPlace(l *leaver) bool {
	if !r.cutGoesOn(l) || l.slot() >= heatsFrom(l.old.Caps, l.From) {
		return false
	}
	_, fits := r.try(l.account, r.relabel(l, l.old.Caps))
	return fits
}

// firstTurnEnd returns when the turn ends that a leaver gets with a new slot.
func (r *Reconciler) firstTurnEnd(l *leaver, slot protocol.Minute) protocol.Minute {
	return min(slot+max(ledger.Block, r.ledger.Accounts[l.account].Nameplate.Run), heatsFrom(l.old.Caps, l.From))
}

// restartingAt returns a leaver's plan with one more turn, which is its first.
func (r *Reconciler) restartingAt(l *leaver, slot protocol.Minute) *protocol.Plan {
	return r.relabel(l, fill(l.old.Caps, slot, r.firstTurnEnd(l, slot), l.turn))
}

// gains reports whether a plan is worth sending in place of an old one.
func gains(old, next *protocol.Plan, now protocol.Minute) bool {
	var gained protocol.Minute
	for m := now; m < old.Caps.End() && gained < slotStep; m++ {
		if was := old.Caps.At(m); was != protocol.Free && next.Caps.At(m) != was && next.Caps.At(m) != 0 {
			gained++
		}
	}
	return gained >= slotStep
}

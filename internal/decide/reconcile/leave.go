package reconcile

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

const (
	// staggerMinutes is the time over which a transformer's cold homes restart, however much room it has.
	staggerMinutes = 10
	// slotStep is how far apart the restart slots are that a home tries for.
	slotStep protocol.Minute = 5
	// runningOnUncapped also covers an error in the ledger's debt, where no turn bounds what a home draws.
	runningOnUncapped = 2 * shard.RunningOn
	// worthMoving is the least by which a slot is brought forward once its cut is withdrawn.
	worthMoving protocol.Minute = 30
)

// leaver is a device whose plan holds more than it may.
type leaver struct {
	account int
	old     *protocol.Plan
	shard.Excess
	// owed is what it has to catch up where its excess begins.
	owed ledger.WattMinutes
	// turn is the cap under which it catches up.
	turn protocol.Watts
	// unanswered means that it has a plan to answer, so it gets no other unless that is the last.
	unanswered bool
	// turnless means that it is let go with no turns: its cut has not begun, or its transformer has none to give.
	turnless bool
	// keepsEnd means that it only gets more turns. Homes that were freed as they caught up would cycle in step, and the old ends are staggered.
	keepsEnd bool
	// hastened means that its cut is withdrawn already, and only its recovery could be sooner.
	hastened bool
}

// keepsCeiling reports whether its added turns must make no new peak. An excluded home's heat comes before that.
func (l *leaver) keepsCeiling() bool { return l.keepsEnd && !l.Excluded }

// leavers lists the devices to withdraw from, neediest first.
func (r *Reconciler) leavers() (reachable, silent []*leaver) {
	for i := range r.ledger.Accounts {
		a := &r.ledger.Accounts[i]
		if a.Departed {
			continue
		}
		switch l := r.leaver(i); {
		case l == nil:
		case !r.Silent(a.Slot):
			reachable = append(reachable, l)
		case !l.hastened:
			silent = append(silent, l)
		}
	}
	slices.SortStableFunc(reachable, func(a, b *leaver) int { return cmp.Or(r.precedence(a, b), cmp.Compare(b.owed, a.owed)) })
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

func (r *Reconciler) leaver(account int) *leaver {
	a, old := &r.ledger.Accounts[account], r.changeable(account)
	if old == nil {
		return nil
	}
	excess, found := r.State.Excess(a.Slot, old, r.Now)
	hastened := !found
	if hastened {
		excess, found = r.State.Hastened(a.Slot, old, r.Now)
	}
	if !found && r.starved && r.State.Frozen && r.State.Squeezed(r.Transformer, r.Now) {
		// Its turns are being taken away, and no planner will end its plan before it is cold.
		excess, found = shard.Excess{From: max(old.CutEnd, r.origin()), Until: ledger.Never}, true
	}
	if !found {
		return nil
	}
	l := &leaver{account: account, old: old, Excess: excess, hastened: hastened, unanswered: len(a.Unanswered()) > 0, turn: a.Nameplate.Rated}
	if a.Nameplate.Battery {
		l.turn = cmp.Or(old.RestartLoad(), l.turn)
	}
	// A plan that is declined as late is made again, so one that has not begun tries for the next minute.
	if l.From = max(l.From, r.Now+1); r.owes(l, old.Caps, l.From) > 0 {
		l.From = max(l.From, r.origin())
	}
	l.owed = r.owes(l, old.Caps, l.From)
	e := r.State.Event(excess.Event)
	l.turnless = r.starved || l.owed == 0 || excess.From == 0 && e != nil && r.Now < e.Start
	l.keepsEnd = !l.turnless && excess.From != 0 && excess.Until == ledger.Never
	return l
}

// owes returns what a leaver would have to catch up as minute m begins, under the given caps.
func (r *Reconciler) owes(l *leaver, caps protocol.Schedule, m protocol.Minute) ledger.WattMinutes {
	a := r.ledger.Accounts[l.account]
	a.Owed, a.OwedAt = a.Owes(r.Now), r.Now
	a.Plans = []*protocol.Plan{{Caps: caps, Discharge: fill(l.old.Discharge, l.From, l.Until, protocol.Free)}}
	return a.Owes(m)
}

// nearlyCaughtUp reports whether a debt is no more than the ledger charges any device that is let go.
func (r *Reconciler) nearlyCaughtUp(l *leaver, owed ledger.WattMinutes) bool {
	spare := r.ledger.Accounts[l.account].Nameplate.Rated - r.draft.Normal(l.account)
	return owed <= ledger.WattMinutes(max(spare, 0))*ledger.WattMinutes(ledger.ShortestCatchUp)
}

// topping returns for how long a leaver is taken to run on once it has caught up.
func (r *Reconciler) topping(l *leaver) protocol.Minute {
	switch {
	case r.ledger.Accounts[l.account].Nameplate.Battery:
		return 0
	case r.starved:
		return runningOnUncapped
	}
	return shard.RunningOn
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
	var sharing []*leaver
	moved := false
	for i, l := range leavers {
		soonest := r.staggered(leavers, i)
		switch {
		case (l.Excluded || l.turnless && (!r.starved || l.old.Start() > r.Now && l.owed == 0)) && r.tryWhole(l, soonest):
		case l.unanswered:
		case !r.cutGoesOn(l) && !r.slotIsLate(l):
			sharing = append(sharing, l)
		case r.moveSlot(l, soonest):
			moved = true
		case r.ledger.Accounts[l.account].Nameplate.Battery && r.cutGoesOn(l):
			// It stops supplying its home at once, and can wait for room to charge.
			r.try(l.account, r.relabel(l, l.old.Caps))
		case (l.Excluded || r.cutGoesOn(l) && len(waiting) < keptTurns) && r.lacksRoomForGood(l):
			l.turnless, l.keepsEnd = true, false
			sharing = append(sharing, l)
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

// lacksRoomForGood reports whether a leaver's first turn would not fit even once every reachable neighbour had given up its own.
// With no cap it is charged only its normal draw and its catching up, and that may fit.
func (r *Reconciler) lacksRoomForGood(l *leaver) bool {
	r.hope([]ledger.Grant{{Account: l.account, Plan: r.restartingAt(l, l.From)}})
	yielding := r.neighbours(false)
	for m := l.From; m <= max(l.From, l.old.Restart); m++ {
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
	for i, l := range leavers {
		if !r.tryWhole(l, r.staggered(leavers, i)) {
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
	if l.hastened && !gains(l.old, plan, r.Now) {
		return true
	}
	_, fits := r.try(l.account, plan)
	return fits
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
	plan := r.successor(l.old, caps)
	plan.Discharge = fill(plan.Discharge, l.From, l.Until, protocol.Free)
	if plan.End() <= r.Now {
		return &protocol.Plan{Events: plan.Events}
	}
	if l.Until != ledger.Never {
		return plan // a later cut stands, and the slot is after it
	}
	plan.CutEnd, plan.BoostUntil = min(plan.CutEnd, l.From), min(plan.BoostUntil, l.From)
	if plan.Restart > l.From && !l.turnless {
		plan.Restart = min(plan.Restart, ledger.FirstTurn(plan, l.From))
	}
	plan.Restart = min(plan.Restart, plan.End())
	return plan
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
	return !l.turnless && !l.hastened && l.Until == ledger.Never && min(l.old.CutEnd, l.old.Restart) > l.From
}

// slotIsLate reports whether a leaver's restart slot is still worth moving.
func (r *Reconciler) slotIsLate(l *leaver) bool {
	return !l.turnless && l.Until == ledger.Never && min(l.old.Restart, heatsFrom(l.old.Caps, l.From)) >= l.From+staggerMinutes+worthMoving
}

// moveSlot ends a leaver's cut, with the first turn that there is room for.
func (r *Reconciler) moveSlot(l *leaver, soonest protocol.Minute) bool {
	latest := min(heatsFrom(l.old.Caps, l.From), l.old.Restart)
	if !r.cutGoesOn(l) {
		latest -= worthMoving
	}
	for slot := min(soonest, latest); slot <= latest; slot = min(slot+slotStep, max(latest, slot+1)) {
		until := min(slot+ledger.Block, heatsFrom(l.old.Caps, l.From))
		lastChance := slot == latest && r.cutGoesOn(l) // ending the cut comes before the feeder's ceiling
		if l.keepsCeiling() && !lastChance && !r.allotted.fits(l.old.Caps, slot, until, l.turn) {
			continue
		}
		if _, fits := r.try(l.account, r.restartingAt(l, slot)); fits {
			r.allotted.give(l.old.Caps, slot, until, l.turn)
			return true
		}
	}
	return false
}

// restartingAt returns a leaver's plan with one more turn, which is its first.
func (r *Reconciler) restartingAt(l *leaver, slot protocol.Minute) *protocol.Plan {
	return r.relabel(l, fill(l.old.Caps, slot, min(slot+ledger.Block, heatsFrom(l.old.Caps, l.From)), l.turn))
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

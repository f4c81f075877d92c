package reconcile

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/permit"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// leaver is a device whose plan holds more than it may, in one part.
type leaver struct {
	permit.Excess
	account int
	old     *protocol.Plan
	// owed is what it has to catch up where the part begins.
	owed ledger.WattMinutes
	// untouched means that its plan has left it free until then, and unanswered that it has a plan to answer, so it gets no other unless that is the last.
	untouched, unanswered    bool
	battery, medical, silent bool
	// freedUntil, unless zero, is when an override ends that its plan outlasts. No planner sees to it until then.
	freedUntil protocol.Minute
}

// leavers lists the parts that can be withdrawn with no planner: excluded homes' first, heat before charge, and then the neediest.
func (r *Reconciler) leavers() (reachable, silent []*leaver) {
	for i := range r.ledger.Accounts {
		old := r.changeable(i)
		slot := r.ledger.Accounts[i].Slot
		if old == nil || !r.unmet(slot).Any() {
			continue
		}
		p := r.State.Permit(slot, r.Now)
		for _, excess := range p.Outside(nil, r.State.Account(slot), old, r.Now) {
			l := r.leaver(i, excess, p.Borne())
			cutGoesOn := l.Until == ledger.Never && old.CutEnd > l.From
			switch {
			case l.Shared || !l.Excluded && !l.untouched && l.freedUntil == 0 && (r.Planning || !cutGoesOn):
			case l.silent:
				silent = append(silent, l)
			default:
				reachable = append(reachable, l)
			}
			if l.Excluded {
				break
			}
		}
	}
	rank := func(l *leaver) int { return slices.Index([]bool{l.Excluded && !l.battery, !l.battery, true}, true) }
	slices.SortStableFunc(reachable, func(a, b *leaver) int {
		return cmp.Or(rank(a)-rank(b), cmp.Compare(b.owed, a.owed), cmp.Compare(a.From, b.From))
	})
	return reachable, silent
}

func (r *Reconciler) leaver(account int, excess permit.Excess, borne bool) *leaver {
	a := &r.ledger.Accounts[account]
	l := &leaver{
		Excess: excess, account: account, old: a.Newest(), unanswered: len(a.Unanswered()) > 0,
		battery: a.Nameplate.Kind.Supplies(), silent: r.Silent(a.Slot), medical: !a.Nameplate.Kind.Supplies() && r.State.Medical(a.Slot),
	}
	if until := r.State.Devices[a.Slot].FreedUntil(); r.Now < until && until < min(l.old.End(), l.Until) && !l.Excluded {
		l.freedUntil = until
	}
	// A plan that is declined as late is made again, so one that has not begun tries for the next minute.
	l.From = max(l.From, r.Now+1)
	if origin := r.originFor(a); origin > r.origin() || !r.untouched(a, l.From, borne) {
		l.From = max(l.From, origin)
	}
	if l.untouched = r.untouched(a, l.From, borne); !l.untouched {
		l.owed = a.Behind(l.old, r.Now, l.From)
	}
	return l
}

// untouched reports whether a device's newest plan has left it free until minute m.
// What it may owe for plans that a restore lost is charged as ever, but is no reason to let a cut begin, unless it has borne some already.
func (r *Reconciler) untouched(a *ledger.Account, m protocol.Minute, borne bool) bool {
	plan := a.Newest()
	return permit.Untouched(a, plan, m, r.Now) || r.hadLostPlans(*a) && m <= plan.Start() && m < plan.CutEnd && !borne
}

// hadLostPlans reports whether a device may still be charged for catching up after plans that a restore lost.
func (r *Reconciler) hadLostPlans(a ledger.Account) bool {
	until := r.State.Devices[a.Slot].Traces.Get().LostUntil
	return until != 0 && r.Now < until+ledger.LongestCatchUp
}

// crampedByRestore reports whether the ledger charges for plans that it does not know, or for what they may have left owing.
func (r *Reconciler) crampedByRestore() bool {
	return r.State.Unsure(r.Transformer, r.Now) || slices.ContainsFunc(r.ledger.Accounts, r.hadLostPlans)
}

// served reports whether a leaver has a plan in this wave.
func (r *Reconciler) served(l *leaver) bool { return r.draft.Tried(l.account) != nil }

// letGo gives each leaver its way out, or else as much as fits. It returns the ways out that neighbours should make room for.
func (r *Reconciler) letGo(leavers []*leaver) (waiting []ledger.Grant) {
	for _, l := range leavers {
		if !r.served(l) {
			r.try(l.account, r.wayOut(l))
		}
	}
	if r.crampedByRestore() && r.freeFromTheFront(leavers) {
		return nil
	}
	// Slots move a few at a time, or every turn would be taken for them at once.
	const mostWaiting = 2
	for _, l := range leavers {
		if r.served(l) || slices.ContainsFunc(waiting, func(g ledger.Grant) bool { return g.Account == l.account }) {
			continue
		}
		way := ledger.Grant{Account: l.account, Plan: r.wayOut(l)}
		switch {
		case l.medical, l.unanswered && l.Excluded:
		case l.battery && !l.unanswered && r.keepOnlySupply(l):
		case l.unanswered, l.battery && r.stopSupply(l), !l.Excluded && !l.untouched && len(waiting) >= mostWaiting:
			continue
		case l.untouched || r.lacksRoomForGood(way):
			if r.freeWhatFits(l); !l.Excluded {
				continue
			}
		}
		waiting = append(waiting, way)
	}
	return waiting
}

// wayOut returns the plan that ends a leaver's excess. Where a planner will see to its recovery, that only ends its cut.
// Otherwise it is one turn until it has caught up, and no cap after that.
func (r *Reconciler) wayOut(l *leaver) *protocol.Plan {
	switch {
	case l.untouched || l.medical:
		return r.relabel(l, fill(l.old.Caps, l.From, l.Until, protocol.Free), false)
	case l.freedUntil >= l.From: // it catches up while it is overridden
		return r.relabel(l, fill(l.old.Caps, l.freedUntil, l.Until, protocol.Free), true)
	case !l.Excluded && !l.silent && l.freedUntil == 0:
		return r.relabel(l, l.old.Caps, true)
	}
	a, start := &r.ledger.Accounts[l.account], l.From
	if !l.Excluded {
		start += ledger.ShortestTurn * protocol.Minute(l.account) / protocol.Minute(len(r.ledger.Accounts))
	}
	turn := max(a.Draws(), l.old.RestartLoad()) // a plan that came with the home was made by a planner that knew its draw
	if l.battery {
		turn = cmp.Or(l.old.RestartLoad(), turn)
	} else if r.RunsStrips != nil && r.RunsStrips(a.Slot) {
		turn = max(turn, a.Nameplate.Rated+a.Nameplate.Strips)
	}
	run := protocol.Plan{Caps: fill(l.old.Caps, start, l.old.Caps.End(), turn), Discharge: fill(l.old.Discharge, l.From, l.Until, protocol.Free)}
	end := start
	for l.old.Caps.At(end) != protocol.Free && (end < start+ledger.ShortestCatchUp || a.Behind(&run, r.Now, end) > 0) {
		end++
	}
	return r.relabel(l, fill(run.Caps, end, ledger.Never, protocol.Free), true)
}

// relabel makes a leaver's next plan from its caps. Its cut ends where the excess begins, and if it restarts, its slot is its next turn.
func (r *Reconciler) relabel(l *leaver, caps protocol.Schedule, restarts bool) *protocol.Plan {
	plan := r.successor(l.account, l.old, caps)
	if plan.Discharge = fill(plan.Discharge, l.From, l.Until, protocol.Free); plan.End() <= r.Now {
		// After a restore, this may be all that shows how much of the cut was made.
		return &protocol.Plan{Events: plan.Events, CutEnd: min(plan.CutEnd, r.Now)}
	}
	if l.Excluded {
		plan.Pickup = nil
	}
	if plan.BoostUntil <= l.Until {
		plan.BoostUntil = min(plan.BoostUntil, l.From)
	}
	if l.Until != ledger.Never {
		return plan // a later cut stands, and the slot is after it
	}
	// A device that loses its clock is held no longer than its new plan holds it.
	if f, sooner := &plan.Fallback, l.old.End()-plan.End(); l.Excluded {
		*f = protocol.Fallback{}
	} else if sooner > 0 {
		f.Until = min(f.Until, max(f.Until-sooner, plan.End()-r.Now))
		f.Wait = min(f.Wait, f.Until)
	}
	plan.CutEnd = min(plan.CutEnd, l.From)
	if ledger.AlignEpisodes(plan); restarts {
		plan.Restart = min(plan.Restart, ledger.FirstTurn(plan, l.From))
	}
	plan.Restart = min(plan.Restart, plan.End())
	return plan
}

// stopSupply has a battery stop supplying its home at once, and reports whether it did. It can wait for room to charge.
// A turn before its restart slot would bring that forward, which needs room, so it gives those up if it must.
// An excluded home may get no new hold, so its plan keeps the turns, and the cut's end and slot that they need.
func (r *Reconciler) stopSupply(l *leaver) bool {
	if l.untouched || l.old.Discharge.End() <= l.From && (l.Excluded || l.old.CutEnd <= l.From) {
		return false
	}
	plan := r.relabel(l, l.old.Caps, true)
	switch _, fits := r.try(l.account, plan); {
	case fits:
	case l.Excluded:
		plan.CutEnd, plan.Restart, plan.Earlier = l.old.CutEnd, l.old.Restart, l.old.Earlier
		r.try(l.account, plan)
	default:
		r.try(l.account, r.relabel(l, ledger.Map(l.old.Caps, l.From, l.old.Restart, func(was protocol.Watts) protocol.Watts { return min(was, 0) }), true))
	}
	return r.served(l)
}

// keepOnlySupply reports whether turns rest on a battery's supply. If so, it stops the rest, and those turns are to be taken back.
func (r *Reconciler) keepOnlySupply(l *leaver) bool {
	plan := r.successor(l.account, l.old, l.old.Caps)
	was := plan.Discharge
	if plan.Discharge = fill(was, l.From, l.Until, protocol.Free); !r.draft.KeepSupply(l.account, plan) {
		return false
	}
	if !slices.Equal(was, plan.Discharge) {
		r.try(l.account, plan)
	}
	return true
}

// freeWhatFits frees a leaver wherever it had a turn, which adds no load, and wherever else there is room.
// Once nobody has a turn, the ledger lets homes draw what they would with no event.
func (r *Reconciler) freeWhatFits(l *leaver) {
	least := l.old.Caps
	if !l.battery { // with no cap it would charge faster than in its turn
		least = ledger.Map(least, l.From, l.Until, func(was protocol.Watts) protocol.Watts {
			if was == 0 {
				return 0
			}
			return protocol.Free
		})
	}
	for caps := fill(least, l.From, l.Until, protocol.Free); ; {
		plan := r.relabel(l, ledger.KeepingSlot(l.old, caps, r.Now), false)
		if !gains(l.old, plan, r.Now) {
			return
		}
		full, fits := r.try(l.account, plan)
		if fits || slices.Equal(caps, least) {
			return
		}
		if from, tried := max(l.From, full/ledger.Block*ledger.Block), caps; full == ledger.Never {
			caps = least
		} else if caps = graft(tried, least, from, max(from, full)+ledger.Block); slices.Equal(caps, tried) {
			// It is the catching up or the slot that lacks room, so the plan keeps its old end, or else all its holds.
			if caps = graft(tried, least, from, max(from, least.End())); slices.Equal(caps, tried) {
				caps = least
			}
		}
	}
}

// graft returns one schedule with another's values in a range of minutes.
func graft(s, other protocol.Schedule, from, until protocol.Minute) protocol.Schedule {
	return ledger.Rewrite(s, from, until, func(m protocol.Minute, _ protocol.Watts) protocol.Watts { return other.At(m) })
}

// gains reports whether a plan that frees its device in more minutes is worth sending in place of an old one.
func gains(old, next *protocol.Plan, now protocol.Minute) bool {
	var freed protocol.Minute
	for m := now; m < old.Caps.End() && freed < shard.Notice; m++ {
		if old.Caps.At(m) != protocol.Free && next.Caps.At(m) == protocol.Free {
			freed++
		}
	}
	return freed == shard.Notice || next.CutEnd < old.CutEnd || next.RestartLoad() < old.RestartLoad() || next.End() < old.End()
}

// Devices in doubt leave a ledger so little room that homes which have not been held yet may not fit beside each other's
// old plans, though they would all fit with none. Freeing each wherever there is room would leave it holds here and there,
// and the catching up after those would take the room for good. So their plans are taken away from the front instead:
// a first turn can always go, and its room lets the neighbours' first holds go in the next wave.

// freeFromTheFront puts off the start of such leavers' plans as far as there is room, and reports whether any has a new plan.
func (r *Reconciler) freeFromTheFront(leavers []*leaver) (moving bool) {
	for _, shorten := range [...]func(*leaver) bool{r.putOffStart, r.dropSteps} {
		for _, l := range leavers {
			if l.old.Start() >= l.From && l.Until == ledger.Never && l.untouched {
				moving = r.served(l) || !l.unanswered && shorten(l) || moving
			}
		}
		if moving {
			break
		}
	}
	return moving
}

func (r *Reconciler) putOffStart(l *leaver) bool {
	start, fits := r.try(l.account, r.wayOut(l))
	for ; !fits && start > l.old.Start() && start != ledger.Never; start = (start - 1) / ledger.Block * ledger.Block {
		_, fits = r.try(l.account, r.successor(l.account, l.old, fill(l.old.Caps, l.From, start, protocol.Free)))
	}
	return fits
}

// dropSteps frees a leaver of each hold or turn that can go whole, where its start can be put off no further.
func (r *Reconciler) dropSteps(l *leaver) bool {
	caps := l.old.Caps
	for i, step := range l.old.Caps {
		if step.Watts != protocol.Free {
			without := fill(caps, step.From, l.old.Caps[i+1].From, protocol.Free)
			if _, fits := r.try(l.account, r.relabel(l, without, false)); fits {
				caps = without
			}
		}
	}
	return r.served(l)
}

package reconcile

import (
	"iter"
	"slices"

	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// horizons are how far ahead a change to a plan's turns is tried, until one fits.
var horizons = [...]protocol.Minute{ledger.Reach, 4 * 60, 60, ledger.Block}

// neighbour is a device that could give up turns.
type neighbour struct {
	account int
	old     *protocol.Plan
	caps    protocol.Schedule
	// owed is what it would lack in the minute whose turns are being taken, and colder its part of that which the ledger does not know of.
	owed, colder ledger.WattMinutes
	silent       bool
	// chilled means that it would fall to its floor without the turn in that minute. It keeps that unless the limit itself is in the way.
	chilled bool
}

// makeRoom takes back the turns that an operator's change has left no room for, and those that keep
// an excluded home held, a restart slot from moving, or any other wish from fitting.
func (r *Reconciler) makeRoom(leavers, waiting []*leaver, wishes []ledger.Grant) {
	for _, l := range leavers {
		if l.Excluded && !r.isFreed(l) {
			wishes = append(wishes, ledger.Grant{Account: l.account, Plan: r.whole(l, l.From)})
		} else if slices.Contains(waiting, l) && !r.served(l) {
			wishes = append(wishes, ledger.Grant{Account: l.account, Plan: r.restartingAt(l, r.wishedSlot(l))})
		}
	}
	squeezed := r.State.Squeezed(r.Transformer, r.Now)
	if len(wishes) > 0 || squeezed {
		r.takeTurns(wishes, squeezed, lacksRoom)
	}
}

// takeTurns adds plans with fewer turns to the wave, until no minute would lack anything once they were answered and the wishes granted.
func (r *Reconciler) takeTurns(wishes []ledger.Grant, silentToo bool, lacks func(*ledger.Draft, protocol.Minute) bool) {
	for neighbours := r.neighbours(silentToo); len(neighbours) > 0; {
		if r.hope(wishes); r.starved {
			r.allowForRunningOn(r.hoped.Spare)
		}
		if r.unattended {
			r.putOffRefills(neighbours)
		}
		for m := r.origin(); m < r.ledger.End(); m++ {
			for lacks(&r.hoped, m) && r.takeTurn(neighbours, m) {
			}
		}
		// Where one cannot give up its turns after all, those that have not been asked yet give up theirs.
		refused := false
		neighbours = slices.DeleteFunc(neighbours, func(n neighbour) bool {
			asked := !slices.Equal(n.caps, n.old.Caps)
			refused = asked && !r.lower(&n) || refused
			return asked
		})
		if !refused {
			return
		}
	}
}

// isFreed reports whether this wave brings a leaver within what it may be held for.
func (r *Reconciler) isFreed(l *leaver) bool {
	plan := r.draft.Tried(l.account)
	if plan == nil {
		return false
	}
	return !r.exceeds(l, plan)
}

// exceeds reports whether a leaver would still have anything to withdraw under a plan.
func (r *Reconciler) exceeds(l *leaver, plan *protocol.Plan) bool {
	return len(r.State.Excesses(nil, r.ledger.Accounts[l.account].Slot, plan, r.Now)) > 0
}

// hope works out the sums as they would be once every reachable device had answered, and some wishes were granted on top.
func (r *Reconciler) hope(wishes []ledger.Grant) {
	hoped := ledger.Ledger{Headroom: r.ledger.Headroom, Accounts: slices.Clone(r.ledger.Accounts)}
	for i := range hoped.Accounts {
		a := &hoped.Accounts[i]
		if a.Departed || r.Silent(a.Slot) {
			continue
		}
		if a.Abort(); r.draft.Tried(i) != nil {
			a.Add(numbered(r.draft.Tried(i), a), r.Now, false)
		}
		if newest := a.Newest(); newest != nil {
			a.Acknowledge(newest.Version, 0, r.Now)
		}
	}
	for _, wish := range wishes {
		a := &hoped.Accounts[wish.Account]
		a.Add(numbered(wish.Plan, a), r.Now, false)
	}
	r.hoped.Open(&hoped, hoped.Headroom, nil, r.Now, r.draft.Until())
}

func numbered(plan *protocol.Plan, a *ledger.Account) *protocol.Plan {
	next := *plan
	next.Version = a.Issued + 1
	return &next
}

// neighbours lists the devices whose turns could be taken. A silent one is asked only once, and only for room that is lacking already.
func (r *Reconciler) neighbours(silentToo bool) (neighbours []neighbour) {
	r.borrowFeeder() // it has their temperatures
	for i := range r.ledger.Accounts {
		a, old := &r.ledger.Accounts[i], r.changeable(i)
		if old == nil || r.draft.Tried(i) != nil || !r.State.Yields(a, r.Now) {
			continue
		}
		if silent := r.Silent(a.Slot); !silent || silentToo && a.Pending() == 0 {
			neighbours = append(neighbours, neighbour{account: i, old: old, caps: old.Caps, colder: r.colder(i), silent: silent})
		}
	}
	return neighbours
}

// takeTurn takes the turn in minute m from the neighbour that can best spare it, and reports whether any had one.
func (r *Reconciler) takeTurn(neighbours []neighbour, m protocol.Minute) bool {
	var best *neighbour
	for i := range neighbours {
		if n := &neighbours[i]; n.caps.At(m) > 0 && !r.wouldCutAgain(n, m) {
			if n.chilled = r.chills(n, m); n.chilled && !lacksSpare(&r.hoped, m) {
				continue
			}
			n.owed = n.colder + r.ledger.Accounts[n.account].Behind(&protocol.Plan{Caps: n.caps, Discharge: n.old.Discharge}, r.Now, m)
			if best == nil || r.sparesBefore(n, best) {
				best = n
			}
		}
	}
	if best == nil {
		return false
	}
	turn := best.caps.At(m)
	m, until := r.turnAround(best, m)
	best.caps = fill(best.caps, m, until, 0)
	for ; m < until; m++ {
		r.hoped.Room[m-r.Now] += turn
		r.hoped.Spare[m-r.Now] += turn
	}
	return true
}

// wouldCutAgain reports whether minute m is one that an event has given up, and that a neighbour's plan still has within its cut.
func (r *Reconciler) wouldCutAgain(n *neighbour, m protocol.Minute) bool {
	recalls := r.State.Devices[r.ledger.Accounts[n.account].Slot].Recalls
	return slices.ContainsFunc(recalls, func(recall shard.Recall) bool {
		return recall.From <= m && m < recall.Until && recall.Until == n.old.CutEnd
	})
}

// turnAround returns the minutes that go with minute m, if that is taken from a neighbour's turn.
func (r *Reconciler) turnAround(n *neighbour, m protocol.Minute) (from, until protocol.Minute) {
	step, shortestTurn := n.caps.Index(m), r.ledger.Accounts[n.account].Nameplate.ShortestTurn()
	if from, until = n.caps[step].From, n.caps[step+1].From; from < r.origin() || m-from >= shortestTurn {
		from = m
	}
	if until >= m+ledger.Block+shortestTurn {
		until = m + ledger.Block
	}
	return from, until
}

// chills reports whether a neighbour would fall to its floor without its turn in minute m. It would then run all the same, at a time that nobody has booked.
// Where no turn could warm it, its turns go regardless, and it is let go instead.
func (r *Reconciler) chills(n *neighbour, m protocol.Minute) bool {
	from, until := r.turnAround(n, m)
	return !r.starved && r.fallsToFloor(n, fill(n.caps, from, until, 0), from)
}

// fallsToFloor reports whether a neighbour would come near its floor after minute m, under some caps.
func (r *Reconciler) fallsToFloor(n *neighbour, caps protocol.Schedule, m protocol.Minute) bool {
	const margin = 20
	h := r.feeder.heaters[r.ledger.Accounts[n.account].Slot]
	return h != nil && n.old.FloorBelow != 0 && deepest(h, caps, r.Now, m) > n.old.FloorBelow-margin
}

// sparesBefore puts those near their floors last, and otherwise the reachable before the silent, then batteries before heaters, then the warmer before the colder.
func (r *Reconciler) sparesBefore(a, b *neighbour) bool {
	isBattery := func(n *neighbour) bool { return r.ledger.Accounts[n.account].Nameplate.Battery }
	switch {
	case a.chilled != b.chilled:
		return b.chilled
	case a.silent != b.silent:
		return b.silent
	case isBattery(a) != isBattery(b):
		return isBattery(a)
	}
	return a.owed < b.owed
}

// lower adds a neighbour's plan to the wave. With fewer turns it ends colder, and its catching up may then lack room.
// So it ends later, if it may. Otherwise it gives up only some for now. It reports whether it gave up any.
func (r *Reconciler) lower(n *neighbour) bool {
	a := &r.ledger.Accounts[n.account]
	for caps := range r.retreats(n) {
		plan := r.successor(n.account, n.old, caps)
		if _, fits := r.try(n.account, plan); fits {
			return true
		}
		if r.State.MayEndLater(a) && r.draft.Fit(n.account, plan, n.old, r.origin()) {
			if r.admits(n.account, plan) && (!r.State.Frozen || r.mayPutOff(n, plan)) {
				return true
			}
			r.draft.Undo(n.account)
		}
	}
	return false
}

// retreats yields the caps that a neighbour tries for, best first. Turns that pass the limit by themselves go however far ahead they
// are, if they can. Otherwise the nearer turns, given up minute by minute, could use all the room for its catching up.
func (r *Reconciler) retreats(n *neighbour) iter.Seq[protocol.Schedule] {
	return func(yield func(protocol.Schedule) bool) {
		tried := []protocol.Schedule{n.old.Caps}
		for _, pastLimitToo := range [...]bool{true, false} {
			for _, ahead := range append(horizons[:], 0) {
				caps := n.caps
				if from := r.origin() + ahead; from < caps.End() {
					caps = ledger.Rewrite(caps, from, caps.End(), func(m protocol.Minute, asked protocol.Watts) protocol.Watts {
						if pastLimitToo && n.old.Caps.At(m) > 0 && r.draft.Granted[m-r.Now] > r.ledger.Headroom.Limit {
							return asked
						}
						return n.old.Caps.At(m)
					})
				}
				if slices.ContainsFunc(tried, func(other protocol.Schedule) bool { return slices.Equal(caps, other) }) {
					continue
				}
				if tried = append(tried, caps); !yield(caps) {
					return
				}
			}
		}
	}
}

// turnAtRisk reports whether a device may hold a turn that has no room, and that is far enough ahead to be taken back.
func (r *Reconciler) turnAtRisk(a *ledger.Account) bool {
	if d := &r.State.Devices[a.Slot]; d.FreedUntil() >= a.End() && d.ReleasedUntil <= r.Now {
		return false // its resident has ended its plans, so no withdrawal would change what it draws
	}
	for _, plan := range a.Plans {
		for i, step := range plan.Caps {
			for m := max(step.From, r.origin()); step.Watts > 0 && m < plan.Caps[i+1].From; m++ {
				if lacksRoom(&r.draft, m) {
					return true
				}
			}
		}
	}
	return false
}

func lacksRoom(d *ledger.Draft, m protocol.Minute) bool {
	return d.Room[m-d.From] < 0 || lacksSpare(d, m)
}

func lacksSpare(d *ledger.Draft, m protocol.Minute) bool { return d.Spare[m-d.From] < 0 }

package reconcile

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/permit"
	"northmere.example/rebound/protocol"
)

// neighbour is a device that could give up turns.
type neighbour struct {
	account int
	old     *protocol.Plan
	caps    protocol.Schedule
	// rank puts the reachable before the silent, and then batteries before heaters.
	rank int
}

// makeRoom adds plans with fewer turns to the wave, until no minute would lack room once they were answered and some wishes granted.
func (r *Reconciler) makeRoom(wishes []ledger.Grant) {
	squeezed := !r.Planning && r.State.Squeezed(r.Transformer, r.Now)
	if len(wishes) == 0 && !squeezed {
		return
	}
	// Where one cannot give up its turns after all, those that have not been asked yet give up theirs.
	for neighbours, refused := r.neighbours(squeezed), true; refused; {
		r.hope(wishes...)
		for m, end := r.origin(), r.ledger.End(); m < end; m++ {
			for lacksRoom(&r.hoped, m) && r.takeTurn(neighbours, m) {
			}
		}
		refused = false
		neighbours = slices.DeleteFunc(neighbours, func(n neighbour) bool {
			asked := !slices.Equal(n.caps, n.old.Caps)
			refused = asked && !r.lower(&n) || refused
			return asked
		})
	}
}

// freeIdleBatteries frees those that owe nothing for a cut that was given up, and came back too late to have it withdrawn.
// They have no turn to give, but the ledger keeps room for each after its slot.
func (r *Reconciler) freeIdleBatteries() {
	for _, n := range r.neighbours(false) {
		a := &r.ledger.Accounts[n.account]
		over := n.old.CutEnd <= r.origin() && !ledger.Slotless(n.old) && len(r.State.Permit(a.Slot, r.Now).GivenUp) > 0
		if a.Nameplate.Kind.Supplies() && over && len(a.Unanswered()) == 0 && n.old.Restart > r.originFor(a) && a.Owes(r.Now) == 0 {
			l := &leaver{Excess: permit.Excess{From: r.originFor(a), Until: ledger.Never}, account: n.account, old: n.old, untouched: true}
			r.freeWhatFits(l)
		}
	}
}

// lacksRoomForGood reports whether a plan's turns would not fit even once every reachable neighbour had given up its own.
// With no cap a device is charged only its normal draw and its catching up, and that may fit.
func (r *Reconciler) lacksRoomForGood(wish ledger.Grant) bool {
	r.hope(wish)
	old := r.ledger.Accounts[wish.Account].Newest()
	yielding := slices.DeleteFunc(r.neighbours(false), func(n neighbour) bool { return n.account == wish.Account })
	for m := r.origin(); m <= max(wish.Plan.End(), old.Restart); m++ {
		needed := wish.Plan.Caps.At(m) != old.Caps.At(m) || wish.Plan.Restart <= m && m <= old.Restart
		for needed && lacksRoom(&r.hoped, m) {
			if !r.takeTurn(yielding, m) {
				return true
			}
		}
	}
	return false
}

// hope works out the sums as they would be once every reachable device had answered, and some wishes were granted on top.
func (r *Reconciler) hope(wishes ...ledger.Grant) {
	hoped := r.ledger
	hoped.Accounts = slices.Clone(hoped.Accounts)
	add := func(a *ledger.Account, plan protocol.Plan) {
		plan.Version = a.Issued + 1
		a.Add(&plan, r.Now, false)
	}
	for i := range hoped.Accounts {
		a := &hoped.Accounts[i]
		if a.Departed || r.Silent(a.Slot) {
			continue
		}
		if a.Abort(); r.draft.Tried(i) != nil {
			add(a, *r.draft.Tried(i))
		}
		if newest := a.Newest(); newest != nil {
			a.Acknowledge(newest.Version, 0, r.Now)
		}
	}
	for _, wish := range wishes {
		add(&hoped.Accounts[wish.Account], *wish.Plan)
	}
	// A wish needs room in the ledger, which charges a device in a pickup for its caps too. To take those away makes no real room.
	if r.followsPickups = len(wishes) == 0; r.followsPickups {
		hoped = *hoped.Following(r.Now)
	}
	r.hoped.Open(&hoped, hoped.Headroom, nil, r.Now, r.draft.Until())
}

// neighbours lists the devices whose turns could be taken. A silent one is asked only once, and only for room that is lacking already.
func (r *Reconciler) neighbours(silentToo bool) (neighbours []neighbour) {
	for i := range r.ledger.Accounts {
		a, old := &r.ledger.Accounts[i], r.changeable(i)
		if old == nil || r.draft.Tried(i) != nil || !r.State.Yields(a, r.Now) {
			continue
		}
		if silent, battery := r.Silent(a.Slot), a.Nameplate.Kind.Supplies(); !silent || silentToo && a.Pending() == 0 {
			neighbours = append(neighbours, neighbour{i, old, old.Caps, slices.Index([]bool{!silent && battery, !silent, battery, true}, true)})
		}
	}
	return neighbours
}

// takeTurn takes the turn in minute m from the neighbour that owes least, and reports whether any had one.
func (r *Reconciler) takeTurn(neighbours []neighbour, m protocol.Minute) bool {
	var best *neighbour
	var least ledger.WattMinutes
	for i := range neighbours {
		if r.followsPickups && r.origin() < r.ledger.Accounts[neighbours[i].account].PickupEndUnder(neighbours[i].old) {
			continue
		}
		if n := &neighbours[i]; n.caps.At(m) > 0 && (r.pastLimit(m) || !r.chills(n, m)) {
			owed := r.ledger.Accounts[n.account].Behind(&protocol.Plan{Caps: n.caps, Discharge: n.old.Discharge}, r.Now, m)
			if best == nil || cmp.Or(n.rank-best.rank, cmp.Compare(owed, least)) < 0 {
				best, least = n, owed
			}
		}
	}
	if best == nil {
		return false
	}
	from, until := r.turnAround(best, m)
	turn := best.caps.At(m)
	if !r.ledger.Accounts[best.account].Nameplate.Kind.Supplies() && r.overWithNoEvent(m) && r.hoped.Spare[m-r.Now] >= 0 {
		// No turn could ever fit, but the same heat does with no cap, within what the transformer carries anyway.
		best.caps = fill(best.caps, from, until, protocol.Free)
		return true
	}
	best.caps = fill(best.caps, from, until, 0)
	for m = from; m < until; m++ {
		r.hoped.Room[m-r.Now] += turn
		r.hoped.Spare[m-r.Now] += turn
	}
	return true
}

// turnAround returns the minutes that go with minute m, if that is taken from a neighbour's turn. What is left must be long enough to use.
func (r *Reconciler) turnAround(n *neighbour, m protocol.Minute) (from, until protocol.Minute) {
	step, shortest := n.caps.Index(m), r.ledger.Accounts[n.account].Nameplate.ShortestTurn()
	if from, until = n.caps[step].From, n.caps[step+1].From; from < r.origin() || m-from >= shortest {
		from = m
	}
	if until >= m+ledger.Block+shortest {
		until = m + ledger.Block
	}
	return from, until
}

// chills reports whether a home would owe more without its turn in minute m than its plan ever has it owing, and enough to be near its floor.
// It would then run all the same, at a time that nobody has booked. So it keeps the turn unless the limit itself is in the way.
func (r *Reconciler) chills(n *neighbour, m protocol.Minute) bool {
	a := &r.ledger.Accounts[n.account]
	deepest := func(caps protocol.Schedule) (most ledger.WattMinutes) {
		for _, owed := range a.Debts(caps, a.Normal, r.Now) {
			most = max(most, owed)
		}
		return most
	}
	from, until := r.turnAround(n, m)
	return a.Nameplate.Kind.Warms() && deepest(fill(n.caps, from, until, 0)) > max(deepest(n.old.Caps), a.Needs(ledger.LongestCatchUp/2))
}

// lower adds a neighbour's plan to the wave, and reports whether it could. With fewer turns it ends colder, and
// its catching up may then lack room. So it ends later, if it may. Otherwise it gives up only its next turn for now.
func (r *Reconciler) lower(n *neighbour) bool {
	plan := r.successor(n.account, n.old, n.caps)
	if r.draft.Fit(n.account, plan, n.old, r.origin()) && r.admits(n.account, plan) {
		return true
	}
	r.draft.Undo(n.account)
	nearest := graft(n.old.Caps, n.caps, r.origin(), r.origin()+ledger.Block)
	if slices.Equal(nearest, n.old.Caps) {
		return false
	}
	_, fits := r.try(n.account, r.successor(n.account, n.old, nearest))
	return fits
}

// turnAtRisk reports whether a device may hold a turn that has no room, and that is far enough ahead to be taken back.
func (r *Reconciler) turnAtRisk(a *ledger.Account) bool {
	for _, plan := range a.Plans {
		if a.PickupEndUnder(plan) > r.origin() {
			continue // its caps are fitted afresh as a plan takes over
		}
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
	return d.Room[m-d.From] < 0 || d.Spare[m-d.From] < 0
}

// pastLimit reports whether minute m would lack room even with no reserve.
func (r *Reconciler) pastLimit(m protocol.Minute) bool {
	_, reserve, _ := r.ledger.Headroom.Parts(m)
	return r.hoped.Room[m-r.Now]+reserve < 0 || r.hoped.Spare[m-r.Now] < 0
}

// overWithNoEvent reports whether the homes' normal draw passes the limit in minute m.
func (r *Reconciler) overWithNoEvent(m protocol.Minute) bool {
	load, _, _ := r.ledger.Headroom.Parts(m)
	for i := range r.ledger.Accounts {
		load += r.draft.Normal(i)
	}
	return load > r.ledger.Headroom.Limit
}

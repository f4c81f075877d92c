package reconcile

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

const (
	// keptTurns is the room, in turns, that is kept for restart slots that have yet to move.
	keptTurns = 2
	// runningOnUncapped covers an error in the ledger's debt, where no turn bounds what a home draws.
	runningOnUncapped = ledger.RunningOn
	// maxRetreats bounds the work spent on fitting one plan.
	maxRetreats = 32
)

// claim is a leaver while the room is being shared out.
type claim struct {
	*leaver
	// caps are those awarded so far, and least those that it gets even with no room.
	caps, least protocol.Schedule
	// charged is what the ledger charges it already, by minute of the draft.
	charged []ledger.Span
	owing   ledger.WattMinutes
	// colder is how much more its home lacks, by its temperature, than the ledger has it owing.
	colder ledger.WattMinutes
	// awarded is when its last award ends.
	awarded protocol.Minute
	// topped counts its minutes of turns since it caught up.
	topped protocol.Minute
	// free is what it does in the minutes that it has last been freed for, unless it has been held since.
	free *spell
	// crowded means that its transformer has kept from it something that the feeder had room for.
	crowded bool
}

// place returns 0 for a claim that stays free if it can, and 1 for any other. Where there is too little room to warm them all, homes are freed in rotation.
func (r *Reconciler) place(c *claim) int {
	if c.owing == 0 || c.free != nil && !r.starved {
		return 0
	}
	return 1
}

// colder returns how much more an account's home lacks, by its temperature, than the ledger has it owing. It is zero if that is not known.
func (r *Reconciler) colder(account int) ledger.WattMinutes {
	a := &r.ledger.Accounts[account]
	if r.feeder == nil || r.feeder.heaters[a.Slot] == nil || r.feeder.heaters[a.Slot].Blind {
		return 0
	}
	_, lack := energies(r.feeder.heaters[a.Slot], r.Now)
	return ledger.WattMinutes(lack) - a.Owes(r.Now)
}

// budget is what is left to share in each minute, under the bounds of ledger.Draft's Room and Spare.
type budget struct {
	room, spare []protocol.Watts
	// overLimit is the part of Spare that lies above the limit, up to the peak with no event. Only turnless leavers may use it.
	overLimit protocol.Watts
}

// share hands out the room that is left, a quarter of an hour at a time. It only ever adds to a home's heat,
// so no home is worse off than under its old plan. Some room is kept for those whose slots are waiting to move.
func (r *Reconciler) share(leavers, waiting []*leaver) {
	if len(leavers) == 0 {
		return
	}
	left := budget{slices.Clone(r.draft.Room), slices.Clone(r.draft.Spare), r.ledger.Ceiling(&r.ledger.Headroom, nil, r.Now) - r.ledger.Headroom.Limit}
	for _, l := range waiting {
		for m := l.From; m <= max(l.slot(), r.wishedSlot(l)+ledger.Block); m++ {
			left.room[m-r.Now] -= l.turn
			left.spare[m-r.Now] -= l.turn
		}
	}
	r.allowForRunningOn(left.spare)
	claims, end := make([]claim, len(leavers)), r.Now
	for i, l := range leavers {
		least := r.least(l)
		claims[i], end = claim{leaver: l, caps: least, least: least, charged: r.charges(l.account), colder: r.colder(l.account)}, max(end, l.old.Caps.End())
	}
	for from := r.Now + 1; from < end; {
		until := (from + ledger.ShortestTurn + ledger.Block - 1) / ledger.Block * ledger.Block
		for i := range claims {
			c := &claims[i]
			if c.owing = c.owed; from > c.From {
				c.owing = r.owes(c.leaver, fill(c.caps, from, ledger.Never, protocol.Free), from)
			}
		}
		// A home that is free stays so if it can, and then the coldest come first.
		slices.SortStableFunc(claims, func(a, b claim) int {
			return cmp.Or(r.precedence(a.leaver, b.leaver), cmp.Compare(r.place(&a), r.place(&b)), cmp.Compare(b.owing+b.colder, a.owing+a.colder))
		})
		for i := range claims {
			c := &claims[i]
			r.award(c, left, max(from, c.From), min(until, c.Until, c.old.Caps.End()))
		}
		from = until
	}
	for i := range claims {
		c := &claims[i]
		if r.book(c); c.Shared && !c.hastened && !c.crowded {
			r.needed = append(r.needed, c.account)
		}
	}
}

// allowForRunningOn takes from some spare room what freed homes will draw after the ledger has them caught up. The
// ledger goes by their plans alone, and this by their temperatures too. It takes nothing unless some home's are needed.
func (r *Reconciler) allowForRunningOn(spare []protocol.Watts) {
	for account := 0; r.feeder != nil && account < len(r.ledger.Accounts); account++ {
		a := &r.ledger.Accounts[account]
		h, plan := r.feeder.heaters[a.Slot], cmp.Or(r.draft.Tried(account), a.Newest())
		if h == nil || plan == nil || a.Departed || plan.Start() > r.Now {
			continue
		}
		from, _ := firstFree(plan.Caps, r.Now)
		until := spellOf(a, h, plan.Caps, r.Now, from).runsUntil
		r.spans = r.draft.AppendCharge(r.spans[:0], account)
		for _, span := range r.spans {
			if span.CatchUp > 0 && r.starved {
				until = max(until, span.Until+runningOnUncapped)
			}
			for m := max(span.From, from); m < min(span.Until, until); m++ {
				if plan.Caps.At(m) == protocol.Free {
					spare[m-r.Now] -= max(0, a.Draws()-max(span.Load, span.CatchUp))
				}
			}
		}
	}
}

// least returns the caps that a leaver can have with no room at all. A turnless one is free wherever it had a turn.
// That adds no load, and once nobody has a turn the ledger lets homes draw what they would with no event.
func (r *Reconciler) least(l *leaver) protocol.Schedule {
	end := min(l.Until, l.old.Caps.End())
	if !l.turnless || l.From >= end {
		return l.old.Caps
	}
	return ledger.Rewrite(l.old.Caps, l.From, end, func(_ protocol.Minute, was protocol.Watts) protocol.Watts {
		if was == 0 || r.ledger.Accounts[l.account].Nameplate.Battery && was > 0 {
			return was // a battery with no cap would charge faster than in its turn
		}
		return protocol.Free
	})
}

// charges returns what an account is charged in each minute of the draft.
func (r *Reconciler) charges(account int) []ledger.Span {
	charged := make([]ledger.Span, 0, len(r.draft.Room))
	r.spans = r.draft.AppendCharge(r.spans[:0], account)
	for _, span := range r.spans {
		for range span.Until - span.From {
			charged = append(charged, span)
		}
	}
	return charged
}

// award gives a claim a turn in a range of minutes, or no cap if it has caught up or its time is up, provided that there is room.
func (r *Reconciler) award(c *claim, left budget, from, until protocol.Minute) {
	if from = max(from, c.awarded); from >= until {
		return
	}
	limit, load, draw, wants := r.wish(c, from)
	if limit > 0 && c.caps.At(from-1) == 0 { // a turn that is shorter than its compressor's run would go unused
		until = max(until, min(from+r.ledger.Accounts[c.account].Nameplate.Run, c.Until, c.old.Caps.End()))
	}
	free := c.free
	if limit == protocol.Free && free == nil {
		free = new(r.spellOf(c.leaver, c.caps, from))
	}
	if limit == protocol.Free && from < free.runsUntil {
		draw = r.ledger.Accounts[c.account].Draws()
	}
	fitsFeeder := func() bool {
		if limit != protocol.Free {
			return r.allotted.fits(c.caps, from, until, limit)
		}
		return c.free != nil || from >= c.leavesAt || r.allotted.fits(c.caps, from, free.runsUntil, free.draw)
	}
	wants = wants && (!c.keepsCeiling || c.unpaced || fitsFeeder())
	if !wants || !r.spend(c, left, from, until, limit, load, draw) {
		c.crowded = c.crowded || wants
		if wants && limit > 0 && c.caps.At(from) == 0 && r.trades() && from < r.Now+tradeAhead {
			r.missed = append(r.missed, missedTurn{c.leaver, from, until})
		}
		if c.caps.At(until-1) != protocol.Free {
			c.free = nil
		}
		return
	}
	switch {
	case limit != protocol.Free:
		r.allotted.give(c.caps, from, until, limit)
		free = nil
	case c.free == nil:
		r.allotted.give(c.caps, from, free.runsUntil, free.draw)
	case c.keepsCeiling && from >= free.restsUntil:
		r.allotted.give(c.caps, from, until, load)
	}
	if c.free, c.awarded = free, until; c.owing == 0 || r.nearlyCaughtUp(c.leaver, c.owing) && !c.turnless {
		c.topped += until - from
	}
	c.caps = ledger.Rewrite(c.caps, from, until, func(_ protocol.Minute, was protocol.Watts) protocol.Watts {
		if was == protocol.Free || limit == protocol.Free {
			return protocol.Free
		}
		return max(was, limit)
	})
}

// wish returns the cap that a claim should have from a minute on, if it should have any other than its own, with what the ledger would then charge as its load and as its draw.
func (r *Reconciler) wish(c *claim, from protocol.Minute) (limit, load, draw protocol.Watts, wants bool) {
	normal, caughtUp, due := r.draft.Normal(c.account), r.nearlyCaughtUp(c.leaver, c.owing), from >= c.leavesAt
	switch {
	case !c.turnless && c.Until == ledger.Never && from < c.old.Restart:
		return 0, 0, 0, false // its slot stays where it is
	case c.amends && !c.turnless && r.nearlyCaughtUp(c.leaver, r.owes(c.leaver, c.caps, min(c.Until, c.caps.End())-1)+c.colder):
		return 0, 0, 0, false
	case c.keepsEnd && !due && (caughtUp || c.caps.At(from) == protocol.Free):
		return 0, 0, 0, false
	case !c.turnless && !due && c.caps.At(from) != protocol.Free && (!caughtUp || c.topped < r.topping(c.leaver)):
	case c.owing == 0 && (!r.starved || c.owed == 0 || c.topped >= runningOnUncapped):
		return protocol.Free, normal, normal, true
	case c.turnless || caughtUp || due:
		return protocol.Free, normal, r.ledger.Accounts[c.account].Draws(), true
	}
	return c.turn, c.turn, c.turn, true
}

// spend takes what a wish adds to a claim's charge out of the budget, if all of it is there.
func (r *Reconciler) spend(c *claim, left budget, from, until protocol.Minute, limit, load, draw protocol.Watts) bool {
	if c.turnless || from >= c.leavesAt {
		left.overLimit = 0
	}
	added := func(i protocol.Minute) (toLoad, toDraw protocol.Watts) {
		was := &c.charged[i]
		return max(0, load-was.Load), max(0, draw-max(was.Load, was.CatchUp))
	}
	for i := from - r.Now; i < until-r.Now; i++ {
		room := left.room[i]
		switch {
		case limit != protocol.Free && c.keepsEnd:
			room -= c.margin()
		case limit == protocol.Free && r.draft.Granted[i] == 0:
			room = load // it binds only where somebody has a turn
		case c.turnless:
			room += r.draft.Spendable(r.Now + i)
		}
		if toLoad, toDraw := added(i); toLoad > max(0, room) || toDraw > max(0, left.spare[i]-left.overLimit) {
			return false
		}
	}
	for i := from - r.Now; i < until-r.Now; i++ {
		toLoad, toDraw := added(i)
		left.room[i], left.spare[i] = left.room[i]-toLoad, left.spare[i]-toDraw
	}
	return true
}

// book adds a claim's plan to the wave. Wherever the ledger finds no room after all, the old caps stand.
func (r *Reconciler) book(c *claim) {
	oldCap := func(m protocol.Minute, _ protocol.Watts) protocol.Watts { return c.least.At(m) }
	for range maxRetreats {
		if len(c.caps) > protocol.MaxSteps {
			c.caps = ledger.Rewrite(c.caps, c.caps[len(c.caps)*2/3].From, c.old.Caps.End(), oldCap)
			continue
		}
		plan := r.relabel(c.leaver, r.keepingSlot(c.leaver, c.caps))
		if !r.worthSending(c.leaver, plan) {
			return
		}
		full, fits := r.try(c.account, plan)
		if c.crowded = c.crowded || !fits; fits || full == ledger.Never {
			return
		}
		from := max(c.From, full/ledger.Block*ledger.Block)
		retreat := ledger.Rewrite(c.caps, from, max(from, full)+ledger.Block, oldCap)
		if slices.Equal(retreat, c.caps) {
			// It is the catching up or the slot that lacks room, so the plan keeps its old end.
			if retreat = ledger.Rewrite(c.caps, from, max(from, c.old.Caps.End()), oldCap); slices.Equal(retreat, c.caps) {
				return
			}
		}
		c.caps = retreat
	}
}

// worthSending reports whether a plan ends a leaver's excess, or brings it materially nearer.
func (r *Reconciler) worthSending(l *leaver, plan *protocol.Plan) bool {
	return !l.hastened && !r.exceeds(l, plan) || gains(l.old, plan, r.Now) || !slices.Equal(plan.Discharge, since(l.old.Discharge, r.Now)) ||
		l.turnless && (plan.RestartLoad() < l.old.RestartLoad() || plan.End() < l.old.End())
}

// keepingSlot keeps one minute of a turnless leaver's plan, if that would otherwise end before its restart slot.
// A slot needs room to move while its plan has turns, and none once they are gone, so the next wave can drop that minute.
func (r *Reconciler) keepingSlot(l *leaver, caps protocol.Schedule) protocol.Schedule {
	slot := l.old.Restart
	if !l.turnless || l.old.RestartLoad() == 0 || caps.End() <= r.Now || caps.End() >= slot {
		return caps
	}
	if l.old.Caps.At(slot-1) == 0 {
		return fill(caps, slot-1, slot, 0) // an excluded home may get no hold that it did not have
	}
	m := min(slot, l.old.Caps.End()-1)
	if l.old.Caps.At(m) == protocol.Free {
		m = l.old.Caps[l.old.Caps.Index(m)+1].From
	}
	return fill(caps, m, m+1, 0)
}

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
	// topped counts its minutes of turns since it caught up.
	topped protocol.Minute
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
		for m := l.From; m <= l.old.Restart; m++ {
			left.room[m-r.Now] -= l.turn
			left.spare[m-r.Now] -= l.turn
		}
	}
	if r.starved {
		r.allowForRunningOn(left.spare)
	}
	claims, end := make([]claim, len(leavers)), r.Now
	for i, l := range leavers {
		least := r.least(l)
		claims[i], end = claim{leaver: l, caps: least, least: least, charged: r.charges(l.account)}, max(end, l.old.Caps.End())
	}
	for from := r.Now + 1; from < end; {
		until := (from + shortestTurn + ledger.Block - 1) / ledger.Block * ledger.Block
		for i := range claims {
			claims[i].owing = r.owes(claims[i].leaver, claims[i].caps, max(from, claims[i].From))
		}
		// A home that is free stays so if it can, and then the coldest come first.
		slices.SortStableFunc(claims, func(a, b claim) int {
			return cmp.Or(r.precedence(a.leaver, b.leaver), cmp.Compare(min(a.owing, 1), min(b.owing, 1)), cmp.Compare(b.owing, a.owing))
		})
		for i := range claims {
			c := &claims[i]
			r.award(c, left, max(from, c.From), min(until, c.Until, c.old.Caps.End()))
		}
		from = until
	}
	for i := range claims {
		r.book(&claims[i])
	}
}

// allowForRunningOn takes from the spare room what homes that are freed with no turns draw after the ledger has them caught up.
func (r *Reconciler) allowForRunningOn(spare []protocol.Watts) {
	for account := range r.ledger.Accounts {
		a := &r.ledger.Accounts[account]
		plate, left := &a.Nameplate, runningOnUncapped
		for left > 0 && a.Owes(r.Now-runningOnUncapped+left) == 0 { // it may have caught up a while ago
			left -= slotStep
		}
		for i, span := range r.charges(account) {
			if span.CatchUp > 0 {
				left = runningOnUncapped
			} else if left > 0 && span.Load > 0 && !plate.Battery {
				spare[i], left = spare[i]-max(0, plate.Rated-span.Load), left-1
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

// award gives a claim a turn in a range of minutes, or no cap if it has caught up, provided that there is room.
func (r *Reconciler) award(c *claim, left budget, from, until protocol.Minute) {
	normal := r.draft.Normal(c.account)
	limit, load, draw := c.turn, c.turn, c.turn
	caughtUp := r.nearlyCaughtUp(c.leaver, c.owing)
	switch {
	case !c.turnless && c.Until == ledger.Never && from < c.old.Restart:
		return // its slot stays where it is
	case c.keepsEnd && (caughtUp || c.caps.At(from) == protocol.Free), c.keepsCeiling() && !r.allotted.fits(c.caps, from, until, c.turn):
		return
	case !c.turnless && c.caps.At(from) != protocol.Free && (!caughtUp || c.topped < r.topping(c.leaver)):
	case c.owing == 0 && (!r.starved || c.owed == 0 || c.topped >= r.topping(c.leaver)):
		limit, load, draw = protocol.Free, normal, normal
	case c.turnless || caughtUp:
		limit, load, draw = protocol.Free, normal, r.ledger.Accounts[c.account].Nameplate.Rated
	}
	if c.turnless {
		left.overLimit = 0
	}
	var kept protocol.Watts
	if c.keepsCeiling() {
		kept = c.turn // nothing will replan these turns when a neighbour overrides
	}
	added := func(i protocol.Minute) (toLoad, toDraw protocol.Watts) {
		was := &c.charged[i]
		return max(0, load-was.Load), max(0, draw-max(was.Load, was.CatchUp))
	}
	for i := from - r.Now; i < until-r.Now; i++ {
		// Room binds only where somebody has a turn.
		toLoad, toDraw := added(i)
		if toLoad > max(0, left.room[i]-kept) && (limit != protocol.Free || r.draft.Granted[i] > 0) || toDraw > max(0, left.spare[i]-left.overLimit) {
			return
		}
	}
	for i := from - r.Now; i < until-r.Now; i++ {
		toLoad, toDraw := added(i)
		left.room[i], left.spare[i] = left.room[i]-toLoad, left.spare[i]-toDraw
	}
	if from < until {
		r.allotted.give(c.caps, from, until, c.turn)
		if c.owing == 0 || caughtUp && !c.turnless {
			c.topped += until - from
		}
		c.caps = ledger.Rewrite(c.caps, from, until, func(_ protocol.Minute, was protocol.Watts) protocol.Watts {
			if was == protocol.Free {
				return was
			}
			return limit
		})
	}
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
		if fits || full == ledger.Never {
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
	_, exceeds := r.State.Excess(r.ledger.Accounts[l.account].Slot, plan, r.Now)
	return !exceeds && !l.hastened || gains(l.old, plan, r.Now) || !slices.Equal(plan.Discharge, since(l.old.Discharge, r.Now)) ||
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

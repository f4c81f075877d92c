package planner

import (
	"slices"

	"northmere.example/rebound/internal/decide/planner/allocate"
	"northmere.example/rebound/internal/decide/planner/compile"
	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// Mandate says what a device's next plan may do. Cancels, freezes, restores and opt-outs all reach the planner as one.
type Mandate = allocate.Mandate

// Aftermath returns an order that asks for nothing, and stands for the cuts that no longer do, which were made until a minute.
// It gives the homes that are still held for them a recovery to be planned in.
func Aftermath(end protocol.Minute, ceilingPct int32) Order {
	return Order{Start: end - commitment.Preheat, End: end, CeilingPct: ceilingPct, Only: []int{}}
}

// under leaves out the orders that a device may not be cut for.
func (s served) under(home *grid.Home, d *Device) served {
	if !d.RecoverOnly {
		return s.within(home)
	}
	s = servedBy(slices.DeleteFunc(slices.Clone(s.orders), func(o Order) bool {
		return !slices.ContainsFunc(d.MayCut, func(cut commitment.Span) bool { return cut.From == o.Start && cut.Until <= o.End })
	}), s.position, s.now)
	s.cutEnd = 0
	for _, cut := range d.MayCut {
		s.cutEnd = max(s.cutEnd, cut.Until)
	}
	return s
}

// within leaves out the orders that a home has opted out of, so that it still serves the others. One plan cannot
// span an opt-out, so of orders on both sides of one it keeps the earlier. If none would be left, it leaves out none.
func (s served) within(home *grid.Home) served {
	optedOut := func(part served) bool {
		return home.OptOuts.Overlaps(part.claim.From, part.before(home, s.street).claim.Until)
	}
	if !optedOut(s) {
		return s.before(home, s.street)
	}
	orders := slices.DeleteFunc(slices.Clone(s.orders), func(o Order) bool {
		return o.End <= o.Start || !o.covers(s.position) || optedOut(servedBy([]Order{o}, s.position, s.now))
	})
	slices.SortStableFunc(orders, func(a, b Order) int { return int(a.End - b.End) })
	for ; len(orders) > 0; orders = orders[:len(orders)-1] {
		if part := servedBy(orders, s.position, s.now); !optedOut(part) {
			return part.before(home, s.street)
		}
	}
	return s
}

// before ends the claim on a home where an opt-out begins in the recovery, if its street has room for it to leave early.
// Such a home catches up uncapped, so it needs three neighbours that can wait for it. With the whole of the
// leaving time, one home in three can go whatever the others do. See journal/opt-outs-beside-events.md.
func (s served) before(home *grid.Home, street []Home) served {
	leaves, early := s.cutShort(home)
	if !early {
		return s
	}
	var staying, leaving, rank int
	for i := range street {
		other := street[i].Enrolment
		if _, too := s.cutShort(other); too && !other.Medical {
			leaving++
		} else if !other.Medical && !other.OptOuts.Overlaps(s.claim.From, s.claim.Until) {
			staying++
		}
		if other.ID == home.ID {
			rank = leaving
		}
	}
	// The third is rounded by position, so that small streets add up to it too.
	if rank <= staying/3 || leaves >= s.cutEnd+constraint.LeavingTime && rank <= (len(street)+s.position%3)/3 {
		s.claim.Until = leaves
	}
	return s
}

// cutShort returns when a home's next opt-out begins, and whether that is within the claim but after the time that the cuts need.
func (s *served) cutShort(home *grid.Home) (protocol.Minute, bool) {
	next, found := home.OptOuts.Next(s.claim.From)
	return next.From, found && next.From < s.claim.Until && next.From >= max(s.now+1, commitment.Needed(commitment.Span{Until: s.cutEnd}).Until)
}

// on returns s for a transformer's homes.
func (s served) on(street []Home) served {
	s.street = street
	return s
}

// cuts yields those of the orders that are served.
func (s *served) cuts(yield func(commitment.Span) bool) {
	for i := range s.orders {
		if o := &s.orders[i]; o.Start < o.End && o.covers(s.position) && !yield(o.cut()) {
			return
		}
	}
}

// applyMandate gives a unit its device's mandate, narrowed by its home's opt-outs.
func (r *round) applyMandate(s *site, u *allocate.Unit, m *member, home *grid.Home, d *Device) {
	own := s.under(home, d)
	u.Mandate, u.Excluded = d.Mandate, !own.enrolled(home, d, r.Origin())
	switch {
	case d.RecoverOnly:
		m.own = new(own)
	case own.claim != s.claim:
		m.own = new(own)
		u.MayCut = slices.Collect(m.own.cuts)
		// Neighbours that must all be free by then leave at different times.
		u.FreeBy = own.claim.Until - min(constraint.LeavingTime, (own.claim.Until-own.cutEnd)/2)*protocol.Minute(u.Home)/protocol.Minute(s.Homes)
	}
	if u.Dismissed = s.dismissed; m.own != nil {
		u.Dismissed = r.unclaimed(m.own)
	}
}

// unclaimed returns the steps in which no cut that is served gives any reason to hold a home.
func (r *round) unclaimed(s *served) (steps allocate.Steps) {
	for k := range r.Steps {
		claimed := false
		for cut := range s.cuts {
			claimed = claimed || commitment.Held(cut).Has(r.Steps[k].From)
		}
		if !claimed {
			steps.Add(k)
		}
	}
	return steps
}

// confine keeps a wish within what may be added to an old plan for recovery alone. The simulation has done that only to the nearest step.
func confine(w *compile.Wish, old *protocol.Plan, freeBy, now protocol.Minute) {
	plan := w.Plan
	plan.Events, plan.CutEnd = old.Events, min(plan.CutEnd, old.CutEnd)
	if next := old.Caps.Index(now) + 1; old.Caps.At(now) == protocol.Free && next < len(old.Caps) {
		w.From = max(w.From, old.Caps[next].From)
	}
	if freeBy != 0 {
		plan.Caps = ledger.Map(plan.Caps, freeBy, ledger.Never, func(protocol.Watts) protocol.Watts { return protocol.Free })
	}
	if len(plan.Discharge) > 0 {
		plan.Discharge = ledger.Rewrite(plan.Discharge, plan.Discharge[0].From, plan.Discharge.End(), func(m protocol.Minute, supply protocol.Watts) protocol.Watts {
			return min(supply, old.Discharge.At(m))
		})
	}
}

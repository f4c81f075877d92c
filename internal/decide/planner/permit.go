package planner

import (
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/planner/allocate"
	"northmere.example/rebound/internal/decide/planner/compile"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/permit"
	"northmere.example/rebound/protocol"
)

// This file reads devices' permits. Cancels, freezes, restores and opt-outs never stop the planner: they only narrow those.

// terms returns what the simulation needs of a device's permit.
func (d *Device) terms(now protocol.Minute) allocate.Terms {
	terms := allocate.Terms{RecoverOnly: d.RecoverOnly, Outdated: d.Outdated}
	if d.Replaced == nil {
		return terms
	}
	terms.Preheated = d.Permit.Has(permit.Leaving)
	for i := 0; d.Outdated && i < len(d.Permit.GivenUp); i++ {
		terms.GivenUp = append(terms.GivenUp, d.Permit.GivenUp[i].Span)
	}
	if d.RecoverOnly {
		terms.MayCut = d.mayCut()
		if !d.Permit.LeavesRecovery(d.Replaced, now) {
			terms.FreeBy = d.Replaced.End()
		}
	}
	return terms
}

// awaitsRebooking reports whether a device's plan needs a successor, even one that is the same in all but its version. Replicas cannot
// tell which of two cuts a hold is for, so only a planner's booking shows that the hold is not for the one that was given up.
func (d *Device) awaitsRebooking() bool {
	return d.Outdated && slices.ContainsFunc(d.Permit.GivenUp, func(g permit.GivenUp) bool {
		return g.Outdates(d.Replaced.Version) && (!g.Replanned || slices.ContainsFunc(d.Permit.CutsOf(d.Replaced), g.Overlaps))
	})
}

// mayCut returns the only cuts that a RecoverOnly device may be held for: what stands of those that its plan has.
func (d *Device) mayCut() []commitment.Span {
	if d.Replaced == nil {
		return nil
	}
	return d.Permit.CutsOf(d.Replaced)
}

// Rehearse returns the plans that a whole round would wish for now, however many waves they would take.
func Rehearse(problem Problem) map[grid.Slot]*protocol.Plan {
	plans := map[grid.Slot]*protocol.Plan{}
	new(Crew).each(problem, func(p *Planner, part part, own Problem) {
		if own = own.with(InReach(own.Now.Minute(), own.Asks)); !own.hasCuts() {
			return
		}
		r := newRound(own, part.Outlook())
		defer r.close()
		r.addAll()
		p.steer(r, true)
		for i := range r.sites {
			for _, w := range r.wishes(&r.sites[i], true) {
				plans[w.Slot] = w.Plan
			}
		}
	})
	return plans
}

// under leaves out the orders that a device may not be cut for.
func (s served) under(home *grid.Home, d *Device) served {
	if s = s.drawnFor(home); s.spared && !d.RecoverOnly {
		return s
	}
	s = s.oneAtATime(d)
	if !d.RecoverOnly {
		return s.allowed(d).within(home)
	}
	mayCut := d.mayCut()
	s = servedBy(slices.DeleteFunc(slices.Clone(s.orders), func(o Order) bool {
		return !slices.ContainsFunc(mayCut, func(cut commitment.Span) bool { return cut.From == o.Start && cut.Until <= o.End })
	}), s.position, s.now)
	s.cutEnd = 0
	for _, cut := range mayCut {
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
	if rank <= staying/3 || leaves >= s.cutEnd+commitment.LeavingTime && rank <= (len(street)+s.position%3)/3 {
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

// applyPermit gives a unit its terms, and the steps in which nothing gives any reason to hold it.
func (r *round) applyPermit(s *site, u *allocate.Unit, m *member, home *grid.Home, d *Device) {
	own := s.under(home, d)
	u.Terms, u.Excluded = d.terms(r.now.Minute()), !own.enrolled(home, d, r.Origin())
	switch {
	case d.RecoverOnly:
		m.own = new(own)
	case own.claim != s.claim || len(own.standing) < len(s.standing):
		m.own = new(own)
		// Neighbours that must all be free by then leave at different times.
		u.FreeBy = own.claim.Until - min(commitment.LeavingTime, (own.claim.Until-own.cutEnd)/2)*protocol.Minute(u.Home)/protocol.Minute(s.Homes)
	}
	u.WarmFrom = r.warmFrom(&own, home, d)
	if d.Replaced != nil && d.Permit.Borne() {
		return
	}
	if u.Dismissed = s.dismissed; m.own != nil {
		u.Dismissed = r.unclaimed(m.own)
	}
	for k := 0; k < len(r.Steps) && r.Steps[k].From < own.claim.From; k++ {
		if r.Steps[k].From >= u.WarmFrom {
			u.Dismissed.Remove(k)
		}
	}
	// A plan that cannot be made afresh has no other use for the minutes that were given up.
	for k := 0; d.RecoverOnly && d.Replaced != nil && d.Permit.GivenUp != nil && k < len(r.Steps); k++ {
		within := func(span commitment.Span) bool {
			return span.Overlaps(commitment.Span{From: r.Steps[k].From, Until: r.Steps[k].Until})
		}
		givenUp := func(g permit.GivenUp) bool { return within(g.Span) }
		if slices.ContainsFunc(d.Permit.GivenUp, givenUp) && !slices.ContainsFunc(u.MayCut, within) && r.Steps[k].Ahead() {
			u.Dismissed.Add(k)
		}
	}
}

// warmFrom returns the minute from which a device may be warmed for the next cut that it serves, if that is sooner than any may.
// A cancel frees a thermostat at once only if it resumes its own call. Any other would wait for hours more.
func (r *round) warmFrom(own *served, home *grid.Home, d *Device) protocol.Minute {
	if !d.Abilities.Has(protocol.Resumes) && !d.Abilities.Has(protocol.Fills) {
		return ledger.Never
	}
	from := own.warmFrom
	after := func(barred commitment.Span) {
		if barred.From < own.claim.From+commitment.Preheat {
			from = max(from, barred.Until)
		}
	}
	for _, optOut := range home.OptOuts {
		after(commitment.Span(optOut))
	}
	for _, g := range d.Permit.GivenUp {
		after(g.Span)
	}
	return from
}

// unclaimed returns the steps in which no cut that is served gives any reason to hold a home.
func (r *round) unclaimed(s *served) (steps allocate.Steps) {
	for k := range r.Steps {
		claimed := false
		for i := range s.orders {
			if o, from := &s.orders[i], r.Steps[k].From; o.Start < o.End && o.covers(s.position) {
				claimed = claimed || o.Start-commitment.Preheat <= from && from < o.Held().Until
			}
		}
		if !claimed {
			steps.Add(k)
		}
	}
	return steps
}

// confine keeps a wish within what may be added to an old plan for recovery alone. The simulation has done that only to the nearest step.
func confine(w *compile.Wish, old *protocol.Plan, m *allocate.Terms, now protocol.Minute) {
	plan := w.Plan
	plan.Events, plan.CutEnd = old.Events, min(plan.CutEnd, old.CutEnd)
	if next := old.Caps.Index(now) + 1; old.CutEnd > now && old.Caps.At(now) == protocol.Free && next < len(old.Caps) {
		w.From = max(w.From, old.Caps[next].From)
	}
	if m.FreeBy != 0 {
		plan.Caps = ledger.Map(plan.Caps, m.FreeBy, ledger.Never, func(protocol.Watts) protocol.Watts { return protocol.Free })
	}
	if len(plan.Discharge) > 0 {
		plan.Discharge = ledger.Rewrite(plan.Discharge, plan.Discharge[0].From, plan.Discharge.End(), func(minute protocol.Minute, supply protocol.Watts) protocol.Watts {
			return min(supply, old.Discharge.At(minute))
		})
	}
}

// guardPromises deepens what is promised by any lull that thermostats would have had together, where plans are for recovery alone.
// Turns that are given back in a cut then stay given, since no later round may cut afresh.
//
// A moved target is met closely instead. A device whose plan is unknown is not counted on for it, but no neighbour makes up for it either.
func (r *round) guardPromises() {
	recovering := !slices.ContainsFunc(r.sites, func(s site) bool { return !s.view.Recovering })
	for k := range r.Steps {
		switch step := &r.Steps[k]; {
		case r.followsTarget(k):
			overcharged := r.overcharged(k)
			step.Ask, step.Promised = max(0, step.Ask-overcharged), max(0, step.Promised-overcharged)
		case recovering && step.Promised > 0:
			step.Promised += max(0, r.Feeder.Baseline[k]-r.Mean(&r.Outlook.Load, k))
		}
	}
}

// followsTarget reports whether an order that is in force in step k has had its target moved.
func (r *round) followsTarget(k int) bool {
	return slices.ContainsFunc(r.orders, func(o Order) bool { return o.Followed && o.cut().Has(r.Steps[k].From) })
}

// overcharged returns the kW by which the heaters in scope whose plans are unknown are taken to pass their usual draw in step k.
func (r *round) overcharged(k int) (kW float32) {
	for i := range r.sites {
		for j, m := range r.sites[i].members {
			if u := &r.sites[i].Units[j]; m.unsure && u.Felt && r.sites[i].InScope.Has(k) {
				kW += max(0, u.Full-u.Drain[k])
			}
		}
	}
	return kW
}

// findSurplus marks the steps in which the plans in force, which have just been simulated, give far more than a moved target.
// Plans for recovery alone keep their cuts in all others.
func (r *round) findSurplus() {
	const far = 1.25
	for k := range r.Steps {
		step := &r.Steps[k]
		step.Surplus = r.followsTarget(k) && r.Given(k) > far*max(step.Ask, step.Promised)+r.Feeder.Swing()
	}
}

// Distrust returns a transformer's forecast, which begins in some minute, with no less other load than a trusted one has.
func Distrust(outlook *forecast.Transformer, start protocol.Minute, trusted *ledger.Headroom) *forecast.Transformer {
	if len(trusted.Other) == 0 {
		return outlook
	}
	raised := *outlook
	for block := range raised.Other {
		if other, _, covered := trusted.Parts(start + protocol.Minute(block)*forecast.BlockMinutes); covered && other > 0 {
			raised.Other[block] = max(raised.Other[block], other)
		}
	}
	return &raised
}

// Package planner proposes plans for one section of a feeder. The ledger decides.
//
// It describes each device as a store (resource), works out the limits on them (constraint) with
// margins for error (risk), simulates who runs when (allocate), and writes that as plans (compile).
//
// Every few minutes it simulates twice, with the plans now held and with fresh
// ones, and replaces a transformer's plans only if that is materially better.
// docs/planner.md has the whole picture.
package planner

import (
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/planner/allocate"
	"northmere.example/rebound/internal/decide/planner/compile"
	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

const (
	// roundInterval is the time between whole rounds.
	roundInterval = 10 * protocol.OneMinute
	// A wave of overrides, of alarmOverrides plus alarmShare of the homes, brings it down to alarmInterval.
	alarmOverrides, alarmShare = 5, 0.015
	alarmInterval              = 3 * protocol.OneMinute
	// arrivalShare is the share of homes whose return brings on a whole round at once.
	arrivalShare = 0.15
	// settling is the pause after a new event, in which its first plans are acknowledged.
	settling = 30 * protocol.Second
	// listening is the pause of a new owner that finds a cut under way, in which every device reports.
	listening = 12 * protocol.Second
	// A cut is sized in every round of the last brink before it. In the last before its end, making it
	// shallower would spare homes little and cost all its firm power.
	brink protocol.Minute = 30
	// restInterval is the least time between replans of a transformer, unless orders or limits change.
	restInterval = 19 * protocol.OneMinute
	// quarterRest takes its place where rounds come every quarter hour. If only every other one could change plans, the load would swing with them.
	quarterRest = 14 * protocol.OneMinute
)

// Planner plans one section. What it remembers only saves work or time, so a new
// owner starts with the zero value. It is not safe for concurrent use.
type Planner struct {
	// orders is as last seen, and recovers whether there was a Recovery then.
	orders               []Order
	recovers             bool
	lastRound, nextRound protocol.Instant
	// sized is when the cut was last sized. It then had this end, and this ask in kW.
	sized  protocol.Instant
	cutEnd protocol.Minute
	ask    float32
	// overrides counts those since the last whole round, and homes the section's homes then.
	overrides, homes int
	// arrivals counts the devices that have since been found with no plan for a cut to come.
	arrivals int
	// returningUntil is until when homes that have missed a cancel are left to whole rounds.
	returningUntil protocol.Instant
	// deferred means that a local round has since left it to a whole one to move turns into promised minutes.
	deferred bool
	// undrawn is the kW by which the section has lately drawn less than was expected, outside cuts, and scatter the variance of one round's figure.
	undrawn, scatter float32
	// leisure is as the last rounds' verdicts had it.
	leisure allocate.Leisure
	// haste is the share of its margins that the last whole round spent, to end in no peak.
	haste float32
	// behindUntil is until when its recovery counts as running late.
	behindUntil protocol.Minute
	// outlook and guide are from the last whole round.
	outlook  *forecast.Outlook
	guide    allocate.Guide
	steering steering
	check    check
	notes    []notes // by position
	view     Transformer
}

// notes is what a Planner remembers of one transformer.
type notes struct {
	touched bool
	lull
	// crowded means that many devices with no plan have found the ledger too full for their ideals.
	crowded bool
	// replanned is when all its devices last got new plans, and waved when any did.
	replanned, waved protocol.Instant
	// left holds the wishes that the ledger had no room for.
	left  []compile.Wish
	waves int
	// passedOver lists the devices that the last round could have given a plan, and had no use for, in rising order.
	passedOver []grid.Slot
	// foreseen is what the last whole round expected it to draw.
	foreseen protocol.Schedule
	// overload is what its plans were expected to cause when a whole round last replaced them, if it has lasted since.
	overload float32
	// The rest is as it was when it was last simulated.
	limit                           protocol.Watts
	overrides, accounts, silentHubs int
}

func (n *notes) passOver(slot grid.Slot) {
	i, _ := slices.BinarySearch(n.passedOver, slot)
	n.passedOver = slices.Insert(n.passedOver, i, slot)
}

func (n *notes) hasPassedOver(slot grid.Slot) bool {
	_, found := slices.BinarySearch(n.passedOver, slot)
	return found
}

func bySlot(wishes []compile.Wish) map[grid.Slot]*compile.Wish {
	found := make(map[grid.Slot]*compile.Wish, len(wishes))
	for i := range wishes {
		found[wishes[i].Slot] = &wishes[i]
	}
	return found
}

// Touch says that something has changed at a transformer: a plan was
// acknowledged or declined, a silent device returned, a resident overrode or changed a reserve, or
// its limit or enrolment changed. The next Solve looks at it.
func (p *Planner) Touch(transformer int) {
	if transformer < len(p.notes) {
		p.notes[transformer].touched = true
	}
	p.check.touch(transformer)
}

// replan returns the bookings that would improve on the plans now held. It returns quickly if there is nothing to do.
func (p *Planner) replan(problem Problem) (proposals []Proposal) {
	due := p.due(problem)
	if due.Whole {
		return p.replanSection(problem)
	}
	if len(due.Checks) > 0 {
		p.recheck(problem, due.Checks)
	}
	for _, position := range due.Positions {
		proposals = p.attend(proposals, problem, position)
	}
	if due.Trims {
		proposals = p.trim(proposals, problem)
	}
	return proposals
}

// due takes note of the orders, and returns all that replan would read.
func (p *Planner) due(problem Problem) (due Reading) {
	now, section := problem.Now, problem.Section
	p.noteOrders(now, InReach(now.Minute(), problem.Asks), problem.Recovery.From != 0)
	if len(p.orders) == 0 && !p.recovers {
		*p = Planner{}
		return due
	}
	if missing := section.Len() - len(p.notes); missing > 0 {
		p.notes = append(p.notes, make([]notes, missing)...)
	}
	if now >= p.nextRound || p.crowded() && now.Sub(p.lastRound) >= settling || p.alarmed() && now.Sub(p.lastRound) >= alarmInterval {
		return Reading{Whole: true}
	}
	for position := range section.Len() {
		if p.notes[position].touched && p.outlook != nil {
			due.Positions = append(due.Positions, position)
		}
	}
	due.leaveUnread(func(position int) bool { return p.notes[position].waits })
	if due.Trims = p.trimDue(&problem); p.outlook != nil {
		due.Checks = p.check.due(now)
	}
	return due
}

// Retry says that the last Solve was broken off, or that its proposals were dropped. The next makes a whole round.
func (p *Planner) Retry() {
	if p.outlook != nil {
		p.nextRound, p.outlook = p.lastRound, nil
	}
}

// Deferring reports whether homes that have missed a cancel wait for a whole round, which comes within half a minute.
func (p *Planner) Deferring(now protocol.Instant) bool { return p.deferred && now < p.returningUntil }

// alarmed reports whether so many residents have overridden that the section cannot wait for its next round.
func (p *Planner) alarmed() bool {
	return p.outlook != nil && p.many(p.overrides)
}

// many reports whether so many homes matter to the whole section.
func (p *Planner) many(homes int) bool {
	return homes > alarmOverrides+int(alarmShare*float32(p.homes))
}

// crowded reports whether so many devices have returned that the cut should be sized again.
func (p *Planner) crowded() bool {
	return p.outlook != nil && p.arrivals > alarmOverrides+int(arrivalShare*float32(p.homes))
}

// noteOrders brings the next whole round forward if the orders have changed.
func (p *Planner) noteOrders(now protocol.Instant, orders []Order, recovers bool) {
	hasten := func(pause protocol.Millis) {
		// A round that was already brought forward is not put back.
		if due := now.Add(pause); p.outlook != nil || p.nextRound == 0 || due < p.nextRound {
			p.nextRound, p.outlook = due, nil
		}
	}
	for _, o := range orders {
		switch i := slices.IndexFunc(p.orders, func(seen Order) bool { return seen.Event == o.Event }); {
		case i < 0 && o.Start+constraint.Lead < now.Minute():
			hasten(listening)
		case i < 0:
			hasten(settling)
		case p.orders[i].Start != o.Start || p.orders[i].End != o.End || p.orders[i].Ask != o.Ask || len(p.orders[i].Holdout.Homes) > len(o.Holdout.Homes):
			hasten(0)
		}
	}
	if recovers && !p.recovers {
		hasten(0)
	}
	for _, seen := range p.orders {
		if seen.End > now.Minute() && !slices.ContainsFunc(orders, func(o Order) bool { return o.Event == seen.Event }) {
			p.nextRound, p.outlook = now, nil // it was cancelled before it began
		}
	}
	p.orders, p.recovers = append(p.orders[:0], orders...), recovers
}

// replanSection runs a whole round.
func (p *Planner) replanSection(problem Problem) (proposals []Proposal) {
	now, section := problem.Now, problem.Section
	changed := p.outlook == nil
	urgent := changed || p.alarmed() || p.deferred
	if p.crowded() {
		p.sized = 0
	}
	p.arrivals, p.deferred = 0, false
	sinceLast := now.Sub(p.lastRound)
	p.outlook, p.lastRound, p.nextRound, p.overrides = section.Outlook(), now, now.Add(roundInterval), 0
	r := newRound(problem.with(p.orders), p.outlook)
	defer r.close()
	r.Behind = now.Minute() < p.behindUntil
	r.addAll()
	p.nextRound = r.onTheQuarter(p.nextRound)
	r.guardPromises()
	p.followMeters(r, sinceLast)
	p.keepInHand(r)
	r.simulate(allocate.AsPlanned)
	r.findSurplus()
	p.check.restart(r, changed)
	p.steer(r, changed)
	p.steering.noteAims(r)
	p.homes = r.Feeder.Homes
	p.leisure.Follow(r.Verdict)
	if c := r.Steps[1].Cut; c != nil && c.End <= r.Origin()+brink && r.Verdict.Cold > allocate.Alarming*allocate.Alarming*allocate.MostCold {
		p.behindUntil = c.Due + constraint.FineMargin
	}
	rested := func(s *site) bool {
		n, rest := &p.notes[s.position], restInterval
		if r.Feeder.Homes >= constraint.SmallFeeder && !r.Steps[1].Cutting {
			rest = quarterRest
		}
		if s.view.Recovering && n.overload > 0 && !r.gainsMaterially(s) && !r.nearsAFloor(s) {
			rest *= 2 // the last replan did not mend its overload, and no home needs another
		}
		return urgent || now.Sub(n.replanned) >= rest || r.gainsGreatly(s)
	}
	// Plans that are for recovery alone cannot mend every overload, and one that the last replan left is no reason for another so soon.
	pressing := func(s *site) bool {
		left := p.notes[s.position].overload
		return s.overloaded() && (!s.view.Recovering || s.Following.Overload < left || s.Following.Overload > left+materialOverload*s.Limit)
	}
	for i, replace := range r.choose(rested, pressing) {
		s := &r.sites[i]
		if n := &p.notes[s.position]; !s.overloaded() {
			n.overload = 0
		} else if replace {
			n.overload = s.Following.Overload
		}
		if !changed && p.steering.steers(now.Minute()) && !s.overloaded() && !s.view.Recovering {
			s.steeredUntil = min(r.Origin()+steeredMinutes, r.Steps[1].Until)
		}
		if changed {
			p.notes[s.position].left = nil
		}
		expected := &s.Following
		if replace {
			expected = &s.Ideal
		}
		r.reserveCatchUp(s, expected)
		r.foresee(&p.notes[s.position], s, expected)
		proposals = p.propose(proposals, r, s, replace)
	}
	return proposals
}

// onTheQuarter puts a large section's next round off until its plans would begin with a step, unless a cut is near. At other times their
// first step is up to 24 minutes long. It then spans two of the old plans' turns, and the mix of old and new swings by a tenth of the load.
func (r *round) onTheQuarter(next protocol.Instant) protocol.Instant {
	origin := next.Minute() + constraint.Lead
	if step := &r.Steps[1]; r.Feeder.Homes < constraint.SmallFeeder || step.Cut != nil && step.Cut.Start-brink-constraint.FineStep <= origin && origin < step.Cut.End {
		return next
	}
	if late := origin % constraint.FineStep; late > constraint.Phases {
		return (next.Minute() + constraint.FineStep - late).Start().Add(next.Sub(next.Minute().Start()))
	}
	return next
}

// steer works out a whole round's ideal. A cut is sized when its orders change and until it begins,
// and is then held flat, unless the guards come to be at risk.
func (p *Planner) steer(r *round, changed bool) {
	r.easeLimit()
	next := r.Steps[1].Cut
	begun := next == nil || next.Start < r.Steps[0].From
	// Only a change to the cut itself may deepen it once it has begun.
	flat := begun && next != nil && p.guide.Level > 0 && p.cutEnd == next.End && p.ask == r.Steps[1].Ask
	if !changed && (begun || next.Start-r.Origin() > brink && p.sized != 0) {
		r.Guide.Keep(&p.guide)
		if next == nil || next.Last <= 0 || next.End-r.Origin() < brink || !r.AtRisk() {
			r.KeepFlat()
			p.simulateIdeal(r)
			p.guide = r.Guide
			return
		}
	}
	if next != nil && next.Last > 0 {
		r.DrawSample(r.pool(next.Last))
	}
	if flat {
		r.Size(allocate.Alarming)
	} else if begun || p.sized != 0 || !r.keepsSizing() {
		r.Size(1)
	}
	if flat && next.Last > 0 {
		r.simulate(allocate.Sizing)
		r.Guide.Level = min(p.guide.Level, max(r.DepthOf(next).Level, 1e-3))
		r.KeepFlat()
	}
	p.simulateIdeal(r)
	if next != nil && next.Last > 0 {
		r.Guide.Level, p.cutEnd, p.ask = max(r.DepthOf(next).Level, 1e-3), next.End, r.Steps[next.First].Ask
	}
	p.guide, p.sized = r.Guide, r.now
}

// propose books a site's ideal: for all its devices, or only for those whose plans are stale.
func (p *Planner) propose(proposals []Proposal, r *round, s *site, all bool) []Proposal {
	n := &p.notes[s.position]
	n.limit, n.overrides, n.accounts = s.view.Limit, countOverrides(&s.view, r.now.Minute()), len(s.view.Ledger.Accounts)
	n.silentHubs, n.lull = s.view.silentHubs(r.now.Minute()), lull{}
	wishes := r.wishes(s, all)
	n.passedOver, n.crowded = n.passedOver[:0], false
	for i, m := range s.members {
		if u := &s.Units[i]; u.Spared() || u.Movable && (!s.planned(i) || u.Outdated || m.stale && r.harms(u)) {
			n.passOver(s.view.Ledger.Accounts[m.account].Slot)
		}
	}
	fell := s.headroomFell(r.now.Minute())
	if len(wishes) == 0 && !fell {
		return proposals
	}
	proposal, left := r.book(s, wishes)
	if !r.First && len(left) > 0 && s.crowded(wishes) {
		// Their plans count on room that is not there yet, so they must wait for first plans of their own.
		wishes, n.touched, n.crowded = slices.DeleteFunc(wishes, s.isNewcomer), true, true
		proposal, left = r.book(s, wishes)
	}
	if late := s.newcomers(wishes); all && !r.First && len(late) > 1 && len(late) < len(wishes) && len(left) > 0 {
		// Their plans are made for their neighbours' new ones, so they follow once those are answered.
		proposal, left = r.book(s, slices.DeleteFunc(slices.Clone(wishes), s.isNewcomer))
		for _, w := range late {
			w.Follows = true
			left = append(left, w)
		}
	}
	// A newcomer that has no safe plan yet waits for a wave, since another round would do no better.
	for _, w := range s.unbooked(proposal.Booking.Grants, left) {
		n.passOver(w.Slot)
	}
	if all {
		n.replanned, n.left = r.now, nil
	}
	if len(n.left) > 0 {
		replaced := bySlot(wishes)
		n.left = slices.DeleteFunc(n.left, func(old compile.Wish) bool { return replaced[old.Slot] != nil })
	}
	for _, w := range left {
		n.left, n.waves = append(n.left, w.Lasting()), 1
	}
	// Headroom that has fallen is committed even with no plan, so that operators see what is at risk.
	if len(proposal.Booking.Grants) > 0 {
		n.waved = r.now
	} else if !fell {
		return proposals
	}
	return append(proposals, proposal)
}

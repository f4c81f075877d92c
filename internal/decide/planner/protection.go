package planner

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/decide/planner/allocate"
	"northmere.example/rebound/internal/decide/planner/compile"
	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/decide/planner/protect"
	"northmere.example/rebound/internal/decide/planner/risk"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// A limit that Holds is kept by turns of its own. Its plans serve no cut. A device that has an event's plan takes them in that, until the event needs it.

// handover is how long before an event's plan ends a protecting one may be joined on to it.
const handover protocol.Minute = 45

// Provisional is how far ahead a protecting turn may lack room with no cause for alarm. It is planned again before then.
const Provisional protocol.Minute = 75

// Protecting returns the limit that keeps each of some transformers under its own rating for some minutes.
func Protecting(positions []int, span commitment.Span) Limit {
	return Limit{Only: positions, Watts: protocol.Schedule{{From: span.From, Watts: everything}, {From: span.Until, Watts: protocol.Free}}, Holds: true}
}

// protects reports whether some limit holds the homes of the transformer at a position in any of some minutes.
func (p *Problem) protects(position int, span commitment.Span) bool {
	return slices.ContainsFunc(p.Limits, func(l Limit) bool {
		_, applies := slices.BinarySearch(l.Only, position)
		return applies && l.Holds && l.Watts[0].From < span.Until && span.From < l.Watts.End()
	})
}

// protectedUntil returns the last minute, up to now, at which a limit that held a transformer's homes ended, or zero.
func (p *Problem) protectedUntil(position int, now protocol.Minute) (until protocol.Minute) {
	for _, l := range p.Limits {
		if _, applies := slices.BinarySearch(l.Only, position); applies && l.Holds && l.Watts.End() <= now {
			until = max(until, l.Watts.End())
		}
	}
	return until
}

// Protective reports whether a plan, which may be nil, was made for a limit and not for an event.
// Replicas refuse such a plan in a booking for a cut.
func Protective(plan *protocol.Plan) bool { return plan != nil && ledger.Slotless(plan) }

// deferToProtection has a round for events leave a unit's protecting turns alone until a cut needs it.
func (r *round) deferToProtection(s *site, i int) {
	u, m := &s.Units[i], &s.members[i]
	if !r.problem.hasCuts() || m.plan == nil {
		return
	}
	u.Protected, u.Uncalled = Protective(m.plan), Protective(m.plan)
	switch {
	case u.Protected && (s.servedBy(i).cutEnd <= r.Origin() || u.RecoverOnly || u.Excluded):
		u.Movable, m.stale = false, false
	case !m.stale && len(r.Cuts) > 0 && r.Cuts[0].Start > r.Origin() && m.plan.CutEnd >= r.Cuts[0].End:
		// An event's plan begins with the turns that its device had.
		u.Protected = r.problem.protects(s.position, commitment.Span{From: r.Origin(), Until: r.Cuts[0].Start})
	case !m.stale && r.problem.Protective:
		_, start := Claim(r.orders, m.plan) // the first cut is over, or is that of other homes
		u.Protected = start > r.Origin() && r.problem.protects(s.position, commitment.Span{From: r.Origin(), Until: start})
	}
}

// obeyProtection keeps an event's recovery under a protected site's limit, and not only under the peak that it would have reached.
// Where even its mean load does not fit, homes are still let go past the limit, since no turns could warm them.
// But that waits until protection has had time to take the recovery over.
func (r *round) obeyProtection(s *site) {
	for k := range r.Steps {
		m := r.Steps[k].Middle()
		if r.problem.protects(s.position, commitment.Span{From: m, Until: m + 1}) && (s.Spare[k]+s.Withheld[k] >= 0 || s.cutEnd <= m && m < s.cutEnd+rescueTime) {
			s.Harmless[k], s.Relief[k] = min(s.Harmless[k], s.Limit), 0
		}
	}
}

// protectedSite is a site under protection.
type protectedSite struct {
	protect.Street
	*round
	site *site
	// forecast is its booking with no plans, and no room made by batteries.
	forecast ledger.Booking
	// recovering lists the units that could be moved, but for an event's recovery.
	recovering []int
}

// newProtectingRound returns a round with no orders, in which sites are worked on one at a time.
func newProtectingRound(problem Problem, outlook *forecast.Outlook, length protocol.Minute) *round {
	problem.Recovery = Recovery{}
	r := newRoundOver(length, problem.with(nil), cmp.Or(outlook.IfColder, outlook))
	r.events = problem.Asks
	r.First = true // any plan may be the last, so thermostats are taken to resume their own calls
	r.shareOut()
	return r
}

// protectedSite loads the transformer at a position, in place of the last. It returns nil if there is no forecast for it.
func (r *round) protectedSite(position int) *protectedSite {
	if r.freeSite == nil {
		r.overriding = r.Overriding()
		r.freeSite = r.Mark()
	}
	r.freeSite()
	r.sites, r.Sites = r.sites[:0], r.Sites[:0]
	if r.add(position); len(r.sites) == 0 {
		return nil
	}
	s := &r.sites[0]
	outlook := r.outlookOf(&s.view, position)
	st := &protectedSite{round: r, site: s, Street: protect.Street{Site: s.Site, Steps: r.Steps, Covers: measure.Hours(protect.Ahead), Error: r.Series(), Bookable: r.Series(), Simulating: r.section.Simulating}}
	st.forecast = ledger.Booking{Headroom: r.protectedHeadroom(s, outlook), Normal: s.normal(), Running: s.running()}
	s.Ceiling = measure.KW(s.view.Ledger.Ceiling(&st.forecast.Headroom, st.forecast.Normal, r.now.Minute()))
	for k := range r.Steps {
		from, until := r.Boundary(k, s.Phase), r.Boundary(k+1, s.Phase)
		st.Error[k] = r.Mean(&outlook.Error, k)
		st.Bookable[k] = measure.KW(min(st.forecast.Headroom.Available(from), st.forecast.Headroom.Available(until-1)))
		if r.problem.protects(position, commitment.Span{From: from, Until: from + 1}) {
			st.Ordered.Add(k)
		}
	}
	st.Claimed = make([]protect.Claim, len(s.Units))
	st.Unmetered = outlook.Meter != forecast.MeterLive && outlook.Meter != forecast.MeterDark && outlook.Meter != forecast.MeterUnconfirmed
	st.allowForPickups()
	st.ExcusedUntil = s.view.powerCut(r.now.Minute()).back + warmingTime
	for home, d := range s.view.devices {
		if i := s.unitOf[d.Account]; i < len(s.members) && s.members[i].account == d.Account {
			st.allow(i, home, d)
		}
	}
	st.takeShare()
	return st
}

// protectedHeadroom returns a site's headroom in blocks that begin with its steps. Turns keep a margin of their own, so the
// reserve is only what no plan may spend. While an event's plans are in force, it is no less than the one that they rest on.
func (r *round) protectedHeadroom(s *site, outlook *forecast.Transformer) ledger.Headroom {
	now, l := r.now.Minute(), s.view.Ledger
	h := ledger.Headroom{Limit: s.view.Limit, From: (now-s.Phase)/ledger.Block*ledger.Block + s.Phase}
	var eventsEnd protocol.Minute
	for i := range l.Accounts {
		if plan := l.Accounts[i].Newest(); plan != nil && !Protective(plan) {
			eventsEnd = max(eventsEnd, plan.End())
		}
	}
	for from := h.From; from <= max(r.End(), l.End()) && len(h.Other) <= int(ledger.Reach/ledger.Block); from += ledger.Block {
		block := r.Outlook.Block(r.SameTime(from))
		reserve := max(measure.Watts(risk.Likely*measure.KW(outlook.Error[block])), outlook.Hidden[block]) + outlook.Allowance[block]
		if _, committed, _ := l.Headroom.Parts(from); from < eventsEnd {
			reserve = max(reserve, committed)
		}
		h.Other, h.Reserve = append(h.Other, outlook.Other[block]), append(h.Reserve, reserve)
	}
	return h
}

// allow says whether a unit can be given a protecting plan, and for which steps.
func (st *protectedSite) allow(i int, home *Home, d *Device) {
	u, plan, now := &st.Units[i], st.site.members[i].plan, st.now.Minute()
	account := &st.site.view.Ledger.Accounts[d.Account]
	u.Terms, u.KeptUntil = allocate.Terms{}, 0
	u.Movable = d.reachable(account, now) && account.Pending() == 0 && !home.Enrolment.Medical && !home.Enrolment.OptOuts.Overlaps(now, st.Origin()+constraint.FineMargin)
	if next, found := home.Enrolment.OptOuts.Next(now); found {
		u.FreeBy = next.From - constraint.FineStep // its end is put off by some minutes
	}
	if u.Supply != nil && d.Fixed {
		for k := range u.Following.Supply {
			u.Following.Supply[k] = allocate.Free // it is on its way out, so no new turn may rest on it
		}
	}
	if k := st.claimedStep(u, d, plan); k > 1 {
		st.Claimed[i] = protect.Claim{From: k, Until: len(st.round.Steps)}
	} else if plan != nil && !Protective(plan) {
		if u.Movable && plan.CutEnd <= now {
			st.recovering = append(st.recovering, i)
		}
		u.Movable = u.Movable && plan.CutEnd <= now && plan.End() <= now+handover
		u.KeptUntil = st.stepAfter(plan.End())
	}
}

// stepAfter returns the first step that begins no sooner than a minute.
func (st *protectedSite) stepAfter(m protocol.Minute) (k int) {
	for k < len(st.round.Steps) && st.Boundary(k, st.Phase) < m {
		k++
	}
	return k
}

func (st *protectedSite) movable() (units int) {
	for i := range st.Units {
		if st.Units[i].Movable {
			units++
		}
	}
	return units
}

// wishes turns the ideal into plans.
func (st *protectedSite) wishes(ideal *protect.Outcome) (wishes []compile.Wish) {
	var givenUp []grid.Span
	for k := range st.round.Steps {
		if ideal.GivenUp.Has(k) {
			givenUp = append(givenUp, grid.Span{From: st.Boundary(k, st.Phase), Until: st.Boundary(k+1, st.Phase)})
		}
	}
	for i, m := range st.site.members {
		u := &st.Units[i]
		from := max(1, u.KeptUntil)
		if !u.Movable || !Protective(m.plan) && !slices.ContainsFunc(u.Ideal.Caps[from:], capped) {
			continue
		}
		wish := compile.Wish{Account: m.account, Slot: st.site.view.Ledger.Accounts[m.account].Slot, Plan: new(protocol.Plan), Slack: st.slackAt(st.site), GivenUp: givenUp}
		if compile.RenderTurns(wish.Plan, &st.Timeline, st.Site, u); u.KeptUntil > 0 {
			wish.From = st.Boundary(u.KeptUntil, st.Phase)
		}
		if st.Claimed[i].From > 0 {
			wish.Until = min(st.Boundary(st.Claimed[i].From, st.Phase), st.claimedFrom(m.plan))
		}
		if m.plan != nil {
			wish.Plan.Events, wish.Plan.CutEnd = m.plan.Events, m.plan.CutEnd
		}
		wishes = append(wishes, wish.Lasting())
	}
	return wishes
}

// credits returns the room that an outcome has each battery make.
func (st *protectedSite) credits(o *protect.Outcome) (credits []credit) {
	for i, series := range o.Credit {
		if series == nil || slices.Max(series) == 0 {
			continue
		}
		c := credit{account: st.site.members[i].account}
		for k, room := range series {
			c.room = c.room.Then(st.Boundary(k, st.Phase), measure.Watts(room))
		}
		credits = append(credits, c)
	}
	return credits
}

// credit is the room that one battery is to make.
type credit struct {
	account int
	room    protocol.Schedule
}

// credited returns a booking whose other load is less by what batteries will supply, whichever plan they hold.
func credited(b ledger.Booking, credits []credit, l *ledger.Ledger, now protocol.Minute) ledger.Booking {
	h := &b.Headroom
	if h.Other = slices.Clone(h.Other); len(credits) > 0 {
		h.Supplied = make([]protocol.Watts, len(h.Other))
	}
	for _, c := range credits {
		for block := range h.Other {
			from := h.From + protocol.Minute(block)*ledger.Block
			room := max(0, min(l.Accounts[c.account].SureSupplyIn(from, now), c.room.At(max(from, now+constraint.Lead)), c.room.At(from+ledger.Block-1)))
			h.Other[block] -= room
			h.Supplied[block] += room
		}
	}
	return b
}

// highest returns the most that the meter should read in the next half hour, if an outcome comes true.
func (st *protectedSite) highest(o *protect.Outcome) protocol.Watts {
	var most float32
	for k := range 3 {
		if most = max(most, o.Load[k]); o.Over[k] > 0.5 {
			most = max(most, o.Load[k]+risk.Rare*st.Spread(k))
		}
	}
	return measure.Watts(most)
}

// overbooked reports whether turns that are soon to come have lost their room, as when a neighbour never answered the plan that they counted on.
func (st *protectedSite) overbooked() bool {
	now := st.now.Minute()
	l := st.site.view.Ledger.Following(now)
	if l.End() <= st.Origin() {
		return false
	}
	st.draft.Open(l, l.Headroom, nil, now, now+2*Provisional)
	for m := st.Origin(); m < st.draft.Until(); m++ {
		if st.draft.AtRisk(m) > 0 {
			return true
		}
	}
	return false
}

// unkept sums up the ordered steps in which an outcome likely passes the limit.
func (st *protectedSite) unkept(o *protect.Outcome) (minutes protocol.Minute) {
	for k, step := range st.round.Steps {
		if k > 0 && step.From < st.now.Minute()+protect.Ahead && st.Ordered.Has(k) && o.Over[k] > 0.5 {
			minutes += step.Until - step.From
		}
	}
	return minutes
}

// exposed reports whether the mean load passes the limit, in the next half day, at a time that no order covers.
func (st *protectedSite) exposed() bool {
	for k, step := range st.round.Steps {
		if k > 0 && step.From < st.now.Minute()+protocol.Horizon/2 && !st.Ordered.Has(k) && st.Baseline[k] > st.Limit {
			return true
		}
	}
	return false
}

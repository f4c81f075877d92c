package planner

import (
	"slices"

	"northmere.example/rebound/internal/decide/planner/allocate"
	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/decide/planner/measure"
	"northmere.example/rebound/internal/decide/planner/protect"
	"northmere.example/rebound/protocol"
)

// Foresight is how far ahead Foresee looks.
const Foresight = protocol.Horizon

// Prospect is what is expected of one transformer, with no protection and with it.
type Prospect struct {
	protect.Prospect
	protect.Left
	Transformer int
	HeldHomes   int
}

// Foresee previews a limit that Holds, in place of the problem's own, for each transformer that it bounds and that has a forecast.
// Beside it may go a limit on the whole section. The problem's events count, with protection and without.
func Foresee(p Problem, limits ...Limit) (prospects []Prospect, feeder FeederProspect) {
	p.Section = withLaterPlans(p)
	p.Limits = limits
	// Turns stop some hours before the timeline does, and none of that must show.
	r := newProtectingRound(p, p.Section.Outlook(), Foresight+protect.Leaving+2*60)
	defer r.close()
	var homes, strained int
	foresee := func(position int, mostCold float32) (_ Prospect, found bool) {
		st, until := r.protectedSite(position), p.Now.Minute()+Foresight
		if st == nil {
			return Prospect{}, false
		}
		st.MostCold, st.Covers = mostCold, measure.Hours(Foresight)
		st.awaitEvents()
		prospect, ideal := Prospect{Prospect: st.Unprotected(until), Transformer: position}, st.Plan(st.Follow())
		prospect.Left = st.Left(ideal, until)
		st.expect(ideal)
		held := make([]bool, st.Homes)
		for i := range st.Units {
			if u := &st.Units[i]; u.Movable && !held[u.Home] && slices.ContainsFunc(u.Ideal.Caps[u.KeptUntil:], capped) {
				held[u.Home], prospect.HeldHomes = true, prospect.HeldHomes+1
			}
		}
		if homes += st.Homes; ideal.Strained() {
			strained += st.Homes
		}
		return prospect, true
	}
	for _, position := range limits[0].Only {
		if prospect, found := foresee(position, protect.ColdShare(1, 1)); found {
			prospects = append(prospects, prospect)
		}
	}
	mostCold := protect.ColdShare(homes, strained)
	for i, prospect := range prospects {
		if prospect.Unavoidable > 0 && mostCold > protect.ColdShare(1, 1) {
			prospects[i], _ = foresee(prospect.Transformer, mostCold)
		}
	}
	return prospects, r.feederProspect(p.Now.Minute() + Foresight)
}

func capped(limit float32) bool { return limit != allocate.Free }

// awaitEvents makes each unit movable that will be, once it has answered its plans and any event has let it go.
func (st *protectedSite) awaitEvents() {
	for home, d := range st.site.view.devices {
		if i := st.site.unitOf[d.Account]; i < len(st.Units) && st.site.members[i].account == d.Account {
			u, account, now := &st.Units[i], &st.site.view.Ledger.Accounts[d.Account], st.now.Minute()
			u.Movable = d.reachable(account, now) && !home.Enrolment.Medical && !home.Enrolment.OptOuts.Overlaps(now, st.Origin()+constraint.FineMargin)
			if claim := &st.Claimed[i]; claim.From > 0 {
				claim.Until = st.stepAfter(st.site.members[i].plan.End())
			}
		}
	}
}

// withLaterPlans returns the problem's section, or a copy in which devices hold what they will be sent for the events that have no plans yet.
func withLaterPlans(p Problem) Section {
	now := p.Now.Minute()
	p.Asks = slices.DeleteFunc(slices.Clone(p.Asks), func(o Order) bool { return o.End <= max(now, o.Start) || o.Start >= now+Foresight })
	unplanned := slices.DeleteFunc(slices.Clone(p.Asks), func(o Order) bool { return o.Start <= now })
	if len(unplanned) == 0 {
		return p.Section
	}
	section := Reading{Whole: true}.Snapshot(p.Section)
	for i := range section.Transformers {
		for _, account := range section.Transformers[i].Ledger.Accounts {
			if plan := account.Newest(); plan != nil {
				unplanned = slices.DeleteFunc(unplanned, func(o Order) bool { return slices.Contains(plan.Events, o.Event) })
			}
		}
	}
	if len(unplanned) == 0 {
		return section
	}
	r := newRoundOver(weighingLength, p, section.Outlook())
	defer r.close()
	r.wary = true
	r.addAll()
	r.simulate(allocate.Afresh)
	for i := range r.sites {
		s := &r.sites[i]
		for _, wish := range r.wishes(s, true) {
			account := &section.Transformers[s.position].Ledger.Accounts[wish.Account]
			wish.Plan.Version = account.Held
			account.Plans, account.Reserved = []*protocol.Plan{wish.Plan}, false
		}
	}
	return section
}

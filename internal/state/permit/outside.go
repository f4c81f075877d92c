package permit

import (
	"slices"

	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// A plan is judged by what it holds, and not only by the events that it names. In minutes that an event has given up:
//
//   - A home that has been neither cut nor preheated may not be held at all, from the event's preheating on.
//   - A cold home may wait for its turns, but not under a plan that was made for the cut.
//   - Where another cut stands, a plan that was made for both must be made again.

// longestWait is how much further behind a cold home may fall while it waits for its turns, in minutes with no heat.
const longestWait protocol.Minute = 60

// Excess is a part of a plan that lies outside its permit.
type Excess struct {
	// Until is ledger.Never unless a later cut stands.
	From, Until protocol.Minute
	// Excluded means that the home must not be held at all. Otherwise Event was cancelled or shortened.
	Excluded bool
	Event    protocol.EventID
	// Shared means that a smaller cut stands in the same minutes, so that only a planner can say what should go.
	Shared bool
}

// Outside appends the parts of a plan, from Notice ahead, for which its device may not be held. They may overlap.
func (p *Permit) Outside(found []Excess, account *ledger.Account, plan *protocol.Plan, now protocol.Minute) []Excess {
	if plan.End() <= now+Notice {
		return found
	}
	found = p.appendRestricted(found, account, plan, now)
	for i := range p.GivenUp {
		g := &p.GivenUp[i]
		found = p.appendGivenUp(found, g, account, plan, g.Outdates(plan.Version), now)
	}
	return found
}

// Restricts reports whether a plan has what none may have at all: holds on an excluded home, or a cut that no event asks for.
func (p *Permit) Restricts(account *ledger.Account, plan *protocol.Plan, now protocol.Minute) bool {
	return len(p.appendRestricted(nil, account, plan, now)) > 0
}

func (p *Permit) appendRestricted(found []Excess, account *ledger.Account, plan *protocol.Plan, now protocol.Minute) []Excess {
	soon := now + Notice
	if plan.End() <= soon {
		return found
	}
	// Even a turn keeps a medical home from its strips, and from its heat if the device loses its clock.
	if p.Excludes(plan, soon) && (Withholds(account, plan, soon, ledger.Never) || p.Medical && !account.Nameplate.Kind.Supplies()) {
		found = append(found, Excess{Until: ledger.Never, Excluded: true})
	}
	if excess, until := p.pastItsCuts(plan, now); Withholds(account, plan, max(soon, excess.From), until) {
		found = append(found, excess)
	}
	return found
}

// pastItsCuts returns the part of a plan after its last cut that stands, and until when a hold in that part lies outside the permit.
func (p *Permit) pastItsCuts(plan *protocol.Plan, now protocol.Minute) (excess Excess, until protocol.Minute) {
	if len(plan.Events) == 0 || p.Lost(plan) {
		return excess, 0
	}
	excess = Excess{Until: ledger.Never, Event: plan.Events[len(plan.Events)-1]}
	for cut := range p.cutsOf(plan) {
		excess.From = max(excess.From, cut.Until)
	}
	for i := range p.GivenUp {
		g := &p.GivenUp[i]
		if g.From < plan.CutEnd && plan.CutEnd <= g.Until {
			excess.Event = g.Event
		}
		if g.Borne != None && slices.Contains(plan.Events, g.Event) {
			excess.From = max(excess.From, g.From)
		}
	}
	switch {
	case excess.From == 0:
		return excess, ledger.Never
	case plan.CutEnd <= max(excess.From, now+Notice):
		return excess, 0
	}
	return excess, plan.CutEnd
}

// LeavesRecovery reports whether a plan has any cut or preheating to recover from. If not, its successors must end no later.
func (p *Permit) LeavesRecovery(plan *protocol.Plan, now protocol.Minute) bool {
	_, until := p.pastItsCuts(plan, now)
	return until != ledger.Never
}

// parts divides a plan's minutes, from the first that were given up or spent in preheating for those, around the cuts that stand.
func (p *Permit) parts(g *GivenUp, plan *protocol.Plan, outdated bool, now protocol.Minute) (parts []Excess) {
	from := g.From
	if g.Cancelled {
		from -= commitment.LongPreheat
	}
	from = max(from, now+Notice)
	for cut := range p.cutsOf(plan) {
		until := p.preheatFrom(cut)
		if outdated && g.From < cut.From { // what it holds there is the old cut, and not preheating
			until = max(until, min(g.Until, cut.From))
		}
		if from < until {
			parts = append(parts, Excess{From: from, Until: until, Event: g.Event})
		}
		shared := Excess{From: max(from, cut.From, g.From), Until: min(cut.Until, g.Until), Event: g.Event, Shared: true}
		if shared.From < shared.Until && !cut.Emergency && !g.Amended {
			parts = append(parts, shared)
		}
		if cut.Until > from {
			if from = cut.Until; from >= g.Until {
				return parts
			}
		}
	}
	return append(parts, Excess{From: from, Until: ledger.Never, Event: g.Event})
}

// appendGivenUp appends the parts of a plan that a cancel or a shortening rules out. Outdated says that the plan was made for those minutes.
func (p *Permit) appendGivenUp(found []Excess, g *GivenUp, account *ledger.Account, plan *protocol.Plan, outdated bool, now protocol.Minute) []Excess {
	if !outdated && (p.Lost(plan) || ledger.Slotless(plan)) {
		return found // a cancel does not end a transformer's protection
	}
	for _, part := range p.parts(g, plan, outdated, now) {
		var outside bool
		switch {
		case !outdated && (part.Shared || part.Until != ledger.Never && p.Has(Protection)):
		case !part.Shared && p.uncut(g, account, plan, part.From, now):
			// Even a turn takes room, and brings a fallback that holds the home if its device loses the time.
			needless := outdated && CapsBetween(plan, part.From, part.Until) && Untouched(account, plan, part.From, now)
			outside = needless || Withholds(account, plan, part.From, part.Until)
		case outdated:
			outside = Withholds(account, plan, part.From, min(part.Until, g.Until))
		}
		if outside {
			found = append(found, part)
		}
	}
	return found
}

// uncut reports whether a device has nothing to recover from as minute m begins.
func (p *Permit) uncut(g *GivenUp, account *ledger.Account, plan *protocol.Plan, m, now protocol.Minute) bool {
	cut := p.Borne() || slices.ContainsFunc(p.Spans, func(s Span) bool {
		return s.standingCut() && s.From < m && m < s.Until+protocol.Horizon && (s.Booked || slices.Contains(plan.Events, s.Event))
	})
	return !cut || m < g.Until && Untouched(account, plan, m, now)
}

// Outdates reports whether a plan holds its device in minutes that were given up, and no planner has seen to that.
func (p *Permit) Outdates(account *ledger.Account, plan *protocol.Plan, now protocol.Minute) bool {
	return slices.ContainsFunc(p.GivenUp, func(g GivenUp) bool {
		outdated := g.Outdates(plan.Version)
		holds := func(part Excess) bool { return Withholds(account, plan, part.From, min(part.Until, g.Until)) }
		return len(p.appendGivenUp(nil, &g, account, plan, outdated, now)) > 0 || !g.Replanned && slices.ContainsFunc(p.parts(&g, plan, outdated, now), holds)
	})
}

// Meets reports whether a new plan, which takes the place of one that was made for some minutes that were given up, is not made for them too.
// A planner decides how a cut is shared and repaid, so its plans fall short only for a home that has made none, and may be waiting for room to leave.
// Any other plan must also let a cold home fall little further behind.
func (p *Permit) Meets(g *GivenUp, account *ledger.Account, plan *protocol.Plan, purpose Purpose, now protocol.Minute) bool {
	return purpose == Cut || !slices.ContainsFunc(p.appendGivenUp(nil, g, account, plan, true, now), func(part Excess) bool {
		if !part.Shared && p.uncut(g, account, plan, part.From, now) {
			return purpose != Protection || !ledger.Slotless(plan)
		}
		return !purpose.Replans() && (part.Shared || deepens(account, plan, part.From, min(part.Until, g.Until), now))
	})
}

// Replans reports whether a booking's plans come from a simulation. The others are copies of old plans, with something taken or added.
func (p Purpose) Replans() bool { return p != Withdrawal && p != Pickup }

// deepens reports whether a plan goes on cutting between two minutes, beyond a wait for turns.
func deepens(account *ledger.Account, plan *protocol.Plan, from, until, now protocol.Minute) bool {
	before, supplies := account.Behind(plan, now, from), account.Nameplate.Kind.Supplies()
	for m := from; m < until; {
		m = min(NextStep(plan, m), until)
		if supplies && plan.Discharge.At(m-1) > 0 || !supplies && account.Behind(plan, now, m)-before > account.Needs(longestWait) {
			return true
		}
	}
	return false
}

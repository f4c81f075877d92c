package planner

import (
	"slices"

	"northmere.example/rebound/internal/decide/planner/compile"
	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/decide/planner/protect"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

const (
	// lookInterval is the time between looks at a protected section, and alertInterval the least between them when something has happened.
	lookInterval, alertInterval = 15 * protocol.OneMinute, 2 * protocol.OneMinute
	// restingTime is the usual time between searches for a transformer's turns. Following the plans that it has costs far less.
	restingTime = 55 * protocol.OneMinute
	// A wave waits so long for the answers to the last, and there are at most so many.
	wavePatience, protectingWaves = 2 * protocol.OneMinute, 6
	// endingTime is the time over which homes are let go when their order has been ended.
	endingTime protocol.Minute = 120
)

// protector keeps a section's protected transformers under their limits. Like a Planner, it remembers only what saves work.
type protector struct {
	limits         []Limit // as last seen
	lastLook, next protocol.Instant
	notes          []turnNotes // by position
	watches        []watch     // by position
	standbys       []standby   // by position
	// alerted means that some watch is, and forecastAt is when a forecast was last made.
	alerted    bool
	forecastAt protocol.Instant
	mostCold   float32
	feeder     FeederProspect
	view       Transformer
}

// watch is how a transformer is watched between looks.
type watch struct {
	// expected is the most that its meter should read until the next look.
	expected protocol.Watts
	alerted  bool
	unkept   protocol.Minute
	// overbooked is as the last look found it.
	overbooked bool
	// homes is zero unless it is protected. Calm means that it is known to need little of its homes.
	homes int
	calm  bool
	// restsUntil is when new turns may next be tried, since the last were no better than those held.
	// That is cut short if there is twice as much to gain as they left.
	restsUntil protocol.Instant
	gain       float32
	// movable is how many devices could be given plans then. It is cut short too if many more can now.
	movable int
}

// Unkept returns for how much of the next protect.Ahead the last look expected a protected transformer to pass its limit, and whether there has been one.
func (c *Crew) Unkept(position int) (minutes protocol.Minute, known bool) {
	if position >= len(c.protector.watches) {
		return 0, false
	}
	w := &c.protector.watches[position]
	return w.unkept, w.homes > 0
}

// turnNotes is what a protector remembers of one transformer.
type turnNotes struct {
	touched bool
	// The rest is about wishes that the ledger had no room for. The forecast has no room made by batteries.
	left     []compile.Wish
	forecast ledger.Booking
	credits  []credit
	waved    protocol.Instant
	waves    int
}

func (n *turnNotes) due(now protocol.Instant) bool {
	return len(n.left) > 0 && (n.touched || now.Sub(n.waved) >= wavePatience)
}

// Alert says that a transformer's meter has read a load above its limit. Unless the last look expected that, another comes soon.
func (c *Crew) Alert(position int, load protocol.Watts) {
	p := &c.protector
	if position < len(p.watches) && load > p.watches[position].expected {
		p.watches[position].alerted, p.alerted = true, true
	}
}

func (p *protector) retry() {
	clear(p.notes)
	p.next = min(p.next, p.lastLook)
}

func (p *protector) touch(position int) {
	if position < len(p.notes) {
		p.notes[position].touched = true
	}
}

// due takes note of the limits, and returns all that replan would read.
func (p *protector) due(problem Problem) (due Reading) {
	if !problem.Protective {
		*p = protector{}
		return due
	}
	switch same := func(a, b Limit) bool { return slices.Equal(a.Only, b.Only) && slices.Equal(a.Watts, b.Watts) }; {
	case p.notes == nil:
		p.notes, p.watches, p.next = make([]turnNotes, problem.Section.Len()), make([]watch, problem.Section.Len()), problem.Now.Add(listening)
		p.standbys = make([]standby, problem.Section.Len())
	case !slices.EqualFunc(p.limits, problem.Limits, same):
		// A share that has moved is news as a new forecast is, and ends nobody's rest.
		if p.next = min(p.next, problem.Now); !slices.EqualFunc(p.limits, problem.Limits, func(a, b Limit) bool { return same(a, b) || a.Only == nil && b.Only == nil }) {
			clear(p.watches)
		}
	}
	if p.limits = problem.Limits; p.routine(problem.Now) || p.alerted && problem.Now.Sub(p.forecastAt) >= alertInterval {
		return Reading{Whole: true}
	}
	for position := range p.notes {
		if p.pending(position, problem.Now) {
			due.Positions = append(due.Positions, position)
		}
	}
	return due
}

// pending reports whether a transformer has a wave to book, or schedules to see to now that its waves are done.
func (p *protector) pending(position int, now protocol.Instant) bool {
	n := &p.notes[position]
	return n.due(now) || p.standbys[position].due && len(n.left) == 0 && (n.touched || now.Sub(n.waved) >= wavePatience)
}

func (p *protector) routine(now protocol.Instant) bool { return now >= p.next || now < p.lastLook }

// replan adds its bookings to those that events have led to. A transformer that has one of those waits.
func (p *protector) replan(problem Problem, proposals []Proposal) []Proposal {
	due, taken := p.due(problem), len(proposals)
	free := func(position int) bool {
		return !slices.ContainsFunc(proposals[:taken], func(other Proposal) bool { return other.Transformer == position })
	}
	var r *round
	routine := due.Whole && p.routine(problem.Now)
	if routine {
		p.lastLook, p.next = problem.Now, problem.Now.Add(lookInterval)
	}
	if due.Whole {
		p.alerted, p.forecastAt, p.mostCold = false, problem.Now, p.coldShare()
		r = newProtectingRound(problem, problem.Section.Outlook(), protect.Length)
		defer r.close()
	}
	for position := range p.notes {
		looks := routine || due.Whole && p.watches[position].alerted
		if !looks && !p.pending(position, problem.Now) {
			continue
		}
		if !free(position) {
			p.notes[position].left = nil
			continue
		}
		problem.Section.Read(position, &p.view)
		s, ordered := &p.standbys[position], problem.orderedUntil(position)
		s.due = s.due || looks
		fresh := looks && p.look(r, position)
		booking, sent := p.wave(problem.Now, position, fresh, ordered)
		if n := &p.notes[position]; sent {
			n.waved = problem.Now
		} else if s.due && len(n.left) == 0 && (p.view.answered() || problem.Now.Sub(n.waved) >= wavePatience) {
			handing := s.handing
			if booking = s.rearm(&p.view, problem.Now.Minute(), ordered); handing && len(booking.Grants) > 0 {
				p.watches[position].alerted, p.alerted = true, true
			}
		}
		if len(booking.Grants) > 0 {
			proposals = append(proposals, Proposal{Transformer: position, Booking: booking})
		}
	}
	if routine && r.sharing.looked() {
		p.feeder = r.feederProspect(problem.Now.Minute() + protect.Ahead)
	}
	return proposals
}

// look compares a transformer's plans with fresh ones, and reports whether it has left new wishes in its notes.
func (p *protector) look(r *round, position int) bool {
	n, now := &p.notes[position], r.now.Minute()
	if !r.problem.protects(position, commitment.Span{From: now, Until: now + protect.Ahead}) {
		// The plans of an order that has run its time have their own ends, which are better spread.
		kept := r.problem.protectedUntil(position, now) + protocol.Horizon/2
		*n, p.watches[position] = turnNotes{left: endings(&p.view, now, kept), forecast: ledger.Booking{SpendsReserve: true}}, watch{}
		return len(n.left) > 0
	}
	if p.view.Closed || len(n.left) > 0 {
		return false
	}
	s, cut := &p.standbys[position], p.view.powerCut(now)
	if cut.waits(now) {
		return false
	}
	st := r.protectedSite(position)
	if st == nil {
		return false
	}
	s.renew(st)
	if s.handing = cut.picking > 0; s.handing {
		if s.forecast = new(st.forecast); !s.repeating && 2*cut.picking > cut.armed {
			return false
		}
	}
	st.MostCold = p.mostCold
	following, w := st.Follow(), &p.watches[position]
	st.expect(following)
	if w.homes = st.Homes; slices.Max(following.Cold) == 0 {
		w.calm = true
	}
	movable := st.movable()
	rested := w.alerted || movable > w.movable+len(st.Units)/4 || r.now >= w.restsUntil
	overbooked := movable > 0 && st.overbooked()
	forced := s.repeating || rested && st.Outgrown() || overbooked && (rested || !w.overbooked)
	s.repeating, w.overbooked = false, overbooked
	w.expected, w.unkept, w.alerted = st.highest(following), st.unkept(following), false
	if !forced && (st.Gain(following, nil) < 1 || !rested && st.Gain(following, nil) < 2*w.gain) {
		return false
	}
	ideal := st.Plan(following)
	w.movable = movable
	// A first look cannot know how many of its neighbours are strained.
	if w.calm, w.gain = !ideal.Strained(), st.Gain(ideal, nil); w.restsUntil != 0 {
		w.restsUntil = r.now.Add(restingTime)
	} else {
		w.restsUntil = r.now
	}
	if !forced && st.Gain(following, ideal) < 1 {
		return false
	}
	st.expect(ideal)
	w.expected, w.unkept = st.highest(ideal), st.unkept(ideal)
	*n = turnNotes{left: st.wishes(ideal), forecast: st.forecast, credits: st.credits(ideal)}
	return true
}

// coldShare returns protect.ColdShare for the section.
func (p *protector) coldShare() float32 {
	var homes, strained int
	for _, w := range p.watches {
		if homes += w.homes; !w.calm {
			strained += w.homes
		}
	}
	return protect.ColdShare(homes, strained)
}

// wave books what it can of the wishes that are left at the transformer in p.view.
func (p *protector) wave(now protocol.Instant, position int, fresh bool, ordered protocol.Minute) (booking ledger.Booking, sent bool) {
	n, l := &p.notes[position], p.view.Ledger
	n.touched = false
	if len(n.left) == 0 || !fresh && !p.view.answered() && now.Sub(n.waved) < wavePatience {
		return booking, false
	}
	ending := n.forecast.SpendsReserve
	if n.waves++; n.waves > protectingWaves || !ending && !p.view.suits(&n.forecast) {
		*n = turnNotes{}
		return booking, false
	}
	var ready, waiting []compile.Wish
	left := bySlot(n.left)
	for home, d := range p.view.devices {
		account := &l.Accounts[d.Account]
		switch wish, plan := left[account.Slot], account.Newest(); {
		case wish == nil || wish.Account != d.Account || home.Enrolment.Medical || d.overriding(now.Minute()) && !ending:
		case !fresh && plan != nil && !Protective(plan) && plan.End() > max(now.Minute(), wish.From):
		case account.Pending() == 0 && (d.reachable(account, now.Minute()) || d.overriding(now.Minute()) && !d.Silent && !account.Reserved && !account.Departed):
			ready = append(ready, *wish)
		default:
			waiting = append(waiting, *wish)
		}
	}
	r := rounds.Get().(*round)
	defer r.close()
	booking = credited(n.forecast, n.credits, l, now.Minute())
	p.standbys[position].attach(ready, &p.view, &booking, now.Minute(), ordered)
	booking.Grants, ready = compile.NextTurns(&r.draft, l.Drawing(booking.Running, now.Minute()), &booking, ready, now.Minute())
	if n.left, n.waved = slices.Concat(waiting, ready), now; len(n.left) == 0 || len(booking.Grants)+len(waiting) == 0 && p.view.answered() {
		*n = turnNotes{}
	}
	return booking, len(booking.Grants) > 0
}

// suits reports whether new holds can still be booked on a forecast that was made for the transformer.
func (t *Transformer) suits(forecast *ledger.Booking) bool {
	return !t.Closed && len(forecast.Normal) == len(t.Ledger.Accounts) && forecast.Headroom.Limit == t.Limit
}

// endings returns wishes that end the protecting plans of a transformer that has no order any more, each at a time of its own.
// Plans that end by the minute kept stay. The wishes only take from the others, so a freeze allows them.
func endings(t *Transformer, now, kept protocol.Minute) (wishes []compile.Wish) {
	origin := now + constraint.Lead
	for _, d := range t.devices {
		account := &t.Ledger.Accounts[d.Account]
		old := compile.Expected(account, now)
		// One that is overridden is free already, and must not be held again as its override ends.
		if !Protective(old) || old.End() <= max(kept, origin+endingTime) && !d.overriding(now) || old.End() <= origin {
			continue
		}
		plan, end := *old, origin+endingTime*protocol.Minute(d.Account)/protocol.Minute(len(t.Ledger.Accounts))
		// A pickup that has run its length has given its home such a time already.
		if p := account.Pickup; plan.Caps.At(origin) == protocol.Free || d.overriding(now) || p != nil && p.Until > max(p.Back+p.Turns.Until, now-endingTime) {
			end = origin
		}
		free := func(protocol.Watts) protocol.Watts { return protocol.Free }
		plan.Caps, plan.Discharge = ledger.Map(old.Caps, end, ledger.Never, free), ledger.Map(old.Discharge, end, ledger.Never, free)
		plan.Boost, plan.BoostUntil = 0, 0
		wishes = append(wishes, compile.Wish{Account: d.Account, Slot: account.Slot, Plan: &plan})
	}
	return wishes
}

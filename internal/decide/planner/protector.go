package planner

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/decide/planner/compile"
	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/decide/planner/protect"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/permit"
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
	Verdict
	// cutEnd, unless it is zero, is when a cut ends there, and recoversBy when homes whose recovery was taken over should be warm.
	cutEnd, recoversBy protocol.Minute
	// freeBy, unless it is zero, is when the last of the turns that are being ended should be over.
	freeBy protocol.Minute
	// relieved means that an order which covered it has been ended, and seen that this protector has looked at it.
	relieved, seen bool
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

// Verdict is what the last look expected of a protected transformer.
type Verdict struct {
	// Unkept is for how much of the next protect.Ahead it will pass its limit under an order. Exposed means that it will at a time with none.
	Unkept  protocol.Minute
	Exposed bool
}

// Verdict returns that of the transformer at a position, and whether there has been a look.
func (c *Crew) Verdict(position int) (v Verdict, known bool) {
	if position >= len(c.protector.watches) {
		return v, false
	}
	w := &c.protector.watches[position]
	return w.Verdict, w.homes > 0
}

// FreeBy returns when the turns of an ended order should all be over at a position, or zero if none is being ended.
func (c *Crew) FreeBy(position int) protocol.Minute {
	if position >= len(c.protector.watches) {
		return 0
	}
	return c.protector.watches[position].freeBy
}

// turnNotes is what a protector remembers of one transformer.
type turnNotes struct {
	// waits means that its devices have plans to answer, so that this turn has nothing to read there.
	touched, waits bool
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
		before := slices.Clone(p.watches)
		// A share that has moved is news as a new forecast is, and ends nobody's rest.
		if p.next = min(p.next, problem.Now); !slices.EqualFunc(p.limits, problem.Limits, func(a, b Limit) bool { return same(a, b) || a.Only == nil && b.Only == nil }) {
			clear(p.watches)
		}
		for position, was := range before {
			w, now := &p.watches[position], problem.Now.Minute()
			w.seen, w.recoversBy, w.relieved = was.seen, was.recoversBy, was.relieved || holding(problem.Limits, position, now) < holding(p.limits, position, now)
		}
	}
	for position := range p.watches {
		if w := &p.watches[position]; w.cutEnd != 0 && w.cutEnd <= problem.Now.Minute() {
			w.alerted, p.alerted = true, true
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

// holding counts the limits, not yet over, for which the homes of the transformer at a position may be held.
func holding(limits []Limit, position int, now protocol.Minute) (count int) {
	for _, l := range limits {
		if _, applies := slices.BinarySearch(l.Only, position); (applies || l.Only == nil) && l.Holds && l.Watts.End() > now {
			count++
		}
	}
	return count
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
			if len(p.notes[position].left) > 0 { // its turns are half changed
				p.notes[position].left, p.watches[position].alerted, p.alerted = nil, true, true
			}
			continue
		}
		if n := &p.notes[position]; n.waits && !looks {
			n.touched = false
			continue
		}
		problem.Section.Read(position, &p.view)
		s, ordered := &p.standbys[position], problem.orderedUntil(position)
		s.due = s.due || looks
		fresh := looks && p.look(r, position)
		purpose := permit.Protection
		booking, sent := p.wave(problem.Now, position, fresh, ordered)
		if n := &p.notes[position]; sent {
			n.waved = problem.Now
		} else if s.due && len(n.left) == 0 && (p.view.answered() || problem.Now.Sub(n.waved) >= wavePatience) {
			handing := s.handing
			purpose = permit.Pickup
			if booking = s.rearm(&p.view, problem.Asks, problem.Now.Minute(), ordered); handing && len(booking.Grants) > 0 {
				p.watches[position].alerted, p.alerted, s.handed = true, true, !p.view.powerCut(problem.Now.Minute()).brief
			}
		}
		if len(booking.Grants) > 0 {
			proposals = append(proposals, Proposal{Transformer: position, Purpose: purpose, Booking: booking})
		}
	}
	if routine && r.sharing.looked() {
		p.feeder = r.feederProspect(problem.Now.Minute() + protect.Ahead)
	}
	return proposals
}

// look compares a transformer's plans with fresh ones, and reports whether it has left new wishes in its notes.
func (p *protector) look(r *round, position int) bool {
	n, w, now := &p.notes[position], &p.watches[position], r.now.Minute()
	if !r.problem.protects(position, commitment.Span{From: now, Until: now + protect.Ahead}) {
		// The plans of an order that has run its time have their own ends, which are better spread.
		kept := r.problem.protectedUntil(position, now) + protocol.Horizon/2
		if w.relieved {
			kept = 0
		}
		*w = watch{relieved: w.relieved, freeBy: w.freeBy}
		*n = r.ending(&p.view, w, kept)
		if p.view.owesTakeOver(now) {
			if st := r.protectedSite(position); st != nil {
				p.standbys[position].handing, p.standbys[position].forecast = true, new(st.forecast)
			}
		}
		return len(n.left) > 0
	}
	// A new protector cannot know whether an order was just ended, but plans that were made for one outlast any leaving.
	first := !w.seen
	if w.seen, w.freeBy = true, 0; w.relieved || first && p.view.Ledger.End() > now+protect.Leaving {
		if st := r.protectedSite(position); st != nil && !st.NeedsTurns(st.Follow()) {
			if *n, w.relieved = r.ending(&p.view, w, 0), false; len(n.left) > 0 {
				return true
			}
		}
		*n = turnNotes{}
	}
	if len(n.left) > 0 {
		return false
	}
	if w.cutEnd = 0; p.view.Closed {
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
	st.MostCold, st.ExcusedUntil = p.mostCold, max(st.ExcusedUntil, w.recoversBy)
	following := st.Follow()
	if cutEnd := st.rescue(following); cutEnd != 0 {
		w.recoversBy = max(w.recoversBy, cutEnd+rescuedRecovery)
		st.ExcusedUntil = max(st.ExcusedUntil, w.recoversBy)
		following = st.Follow()
	}
	w.cutEnd, w.Exposed, st.Rescued = st.nextCutEnd(), st.exposed(), now < w.recoversBy
	st.expect(following)
	if w.homes = st.Homes; slices.Max(following.Cold) == 0 {
		w.calm = true
	}
	movable := st.movable()
	if movable == 0 && len(st.recovering) == 0 && (!p.view.answered() || w.cutEnd != 0 && w.cutEnd <= now+constraint.Lead) { // it is too soon to say what turns could do
		w.alerted, p.alerted = true, true
		return false
	}
	rested := w.alerted || movable > w.movable+len(st.Units)/4 || r.now >= w.restsUntil
	overbooked := movable > 0 && st.overbooked()
	forced := w.relieved || s.repeating || s.handed || rested && st.Outgrown() || overbooked && (rested || !w.overbooked)
	s.repeating, s.handed, w.relieved, w.overbooked = false, false, false, overbooked
	w.expected, w.Unkept, w.alerted = st.highest(following), st.unkept(following), false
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
	w.expected, w.Unkept = st.highest(ideal), st.unkept(ideal)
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
	left, led := bySlot(n.left), 2*n.waves <= protectingWaves && slices.ContainsFunc(n.left, func(w compile.Wish) bool { return !w.Follows })
	for home, d := range p.view.devices {
		account := &l.Accounts[d.Account]
		switch wish, plan := left[account.Slot], account.Newest(); {
		case wish == nil || wish.Account != d.Account || home.Enrolment.Medical || d.overriding(now.Minute()) && !ending:
		case !fresh && plan != nil && !Protective(plan) && plan.End() > max(now.Minute(), wish.From) && (plan.CutEnd != wish.Plan.CutEnd || !slices.Equal(plan.Events, wish.Plan.Events)):
		case wish.Follows && led:
			if waiting = append(waiting, *wish); !fresh && account.Pending() == 0 && d.reachable(account, now.Minute()) {
				ready = appendYielding(ready, *wish, n.left, l, now.Minute())
			}
		case account.Pending() == 0 && (d.reachable(account, now.Minute()) || d.overriding(now.Minute()) && !d.Silent && !account.Reserved && !account.Departed):
			ready = append(ready, *wish)
		default:
			waiting = append(waiting, *wish)
		}
	}
	r := rounds.Get().(*round)
	defer r.close()
	if booking = credited(n.forecast, n.credits, l, now.Minute()); ending {
		booking = l.CountingOn(func(*ledger.Account) bool { return false }, now.Minute())
		booking.SpendsReserve = true
	}
	p.standbys[position].attach(ready, &p.view, &booking, now.Minute(), ordered)
	booking.Grants, ready = compile.NextTurns(&r.draft, l.Drawing(booking.Running, now.Minute()), &booking, ready, now.Minute())
	ready = slices.DeleteFunc(ready, func(w compile.Wish) bool { return w.Follows && led })
	if n.left, n.waved = slices.Concat(waiting, ready), now; len(n.left) == 0 || len(booking.Grants)+len(waiting) == 0 && p.view.answered() {
		*n = turnNotes{}
	}
	return booking, len(booking.Grants) > 0
}

// appendYielding appends a wish by which a device that goes last gives up its turns wherever a neighbour is still waiting to be free.
func appendYielding(wishes []compile.Wish, own compile.Wish, all []compile.Wish, l *ledger.Ledger, now protocol.Minute) []compile.Wish {
	old := compile.Expected(&l.Accounts[own.Account], now)
	if old == nil {
		return wishes
	}
	own.Plan = new(*own.Plan)
	own.Plan.Caps = ledger.Rewrite(old.Caps, now, old.End(), func(m protocol.Minute, limit protocol.Watts) protocol.Watts {
		waits := func(w compile.Wish) bool {
			i := l.Find(w.Slot)
			return !w.Follows && i >= 0 && w.Plan.Caps.At(m) == protocol.Free && l.Accounts[i].Newest() != nil && l.Accounts[i].Newest().Caps.At(m) != protocol.Free
		}
		if limit > 0 && slices.ContainsFunc(all, waits) {
			return 0
		}
		return limit
	})
	return append(wishes, own)
}

// suits reports whether new holds can still be booked on a forecast that was made for the transformer.
func (t *Transformer) suits(forecast *ledger.Booking) bool {
	return !t.Closed && len(forecast.Normal) == len(t.Ledger.Accounts) && forecast.Headroom.Limit == t.Limit
}

// ending returns wishes that end the protecting turns of a transformer that no order needs them for, each at a time of its own.
// Plans that end by the minute kept stay. The wishes only take from the others, so a freeze allows them.
func (r *round) ending(t *Transformer, w *watch, kept protocol.Minute) turnNotes {
	n, now := turnNotes{forecast: ledger.Booking{SpendsReserve: true}}, r.now.Minute()
	origin, silentTurns := now+constraint.Lead, false
	freeBy := max(origin, cmp.Or(w.freeBy, max(origin+endingTime, t.recoveryEnd())))
	firstFree := max(origin, freeBy-commitment.LeavingTime)
	var queue, cars []*Device
	for _, d := range t.devices {
		if d.Nameplate.Kind.Visits() {
			cars = append(cars, d)
		} else {
			queue = append(queue, d)
		}
		silentTurns = silentTurns || d.Silent && !d.Nameplate.Kind.Supplies() && t.Ledger.Accounts[d.Account].End() > origin
	}
	// Cars go last, since their catching up would leave no room for anyone else's.
	for place, d := range slices.Concat(queue, cars) {
		account := &t.Ledger.Accounts[d.Account]
		old := compile.Expected(account, now)
		claimed, _ := Claim(r.events, old)
		if d.Fixed || !Protective(old) && claimed <= origin { // the ledger has only a stand-in for a plan that a restore lost
			continue
		}
		if silentTurns && old.Discharge.End() > origin {
			continue // it would refill beside turns that cannot be taken back
		}
		until, free := cmp.Or(claimed, ledger.Never), func(protocol.Watts) protocol.Watts { return protocol.Free }
		last := max(ledger.Map(old.Caps, until, ledger.Never, free).End(), ledger.Map(old.Discharge, until, ledger.Never, free).End())
		// One that is overridden is free already, and must not be held again as its override ends.
		if last <= max(kept, freeBy) && !d.overriding(now) || last <= origin {
			continue
		}
		plan, end := *old, firstFree+(freeBy-firstFree)*protocol.Minute(place)/protocol.Minute(len(t.Ledger.Accounts))
		// A pickup that has run its length has given its home such a time already.
		if p := account.Pickup; plan.Caps.At(origin) == protocol.Free && firstFree == origin || d.overriding(now) || p != nil && p.Until > max(p.Back+p.Turns.Until, now-endingTime) {
			end = origin
		}
		plan.Caps, plan.Discharge = ledger.Map(old.Caps, end, until, free), ledger.Map(old.Discharge, end, until, free)
		if w.freeBy = freeBy; plan.BoostUntil <= until {
			plan.Boost, plan.BoostUntil = 0, 0
		}
		n.left = append(n.left, compile.Wish{Account: d.Account, Slot: account.Slot, Plan: &plan, Until: claimed, Follows: place >= len(queue) && !d.overriding(now)})
	}
	return n
}

// recoveryEnd returns when the last home should be free, if the transformer's are still cold from a cut, and otherwise zero.
// Their turns are then its recovery, which an order's end must not cut short.
func (t *Transformer) recoveryEnd() protocol.Minute {
	if t.LastCutEnd == 0 || !t.cold() {
		return 0
	}
	return t.LastCutEnd + rescuedRecovery + commitment.LeavingTime
}

// cold reports whether its homes, taken together, have heat to make up.
func (t *Transformer) cold() bool {
	const recovered protocol.CentiC = 20
	var beyond int
	for _, d := range t.devices {
		if d.Nameplate.Kind.Warms() && d.Heard != 0 {
			beyond += int(d.Setpoint - d.Indoor - recovered)
		}
	}
	return beyond > 0
}

// Package planner proposes plans for one section of a feeder. The ledger decides.
//
// It simulates the section's homes forward in steps of about 15 minutes. In each
// step every held device bids for a turn, and the coldest win as long as they fit
// their transformer and the section's ceiling. During a cut that ceiling is the
// no-event load less the reduction; afterwards it is the no-event peak. The turns
// that each device won become its plan.
//
// Every few minutes it simulates twice, with the plans now held and with fresh
// ones, and replaces a transformer's plans only if that is materially better.
// docs/planner.md has the whole picture.
package planner

import (
	"slices"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

const (
	// roundInterval is the time between whole rounds.
	roundInterval = 10 * protocol.OneMinute
	// A wave of overrides, of alarmOverrides plus alarmShare of the homes, brings it down to alarmInterval.
	alarmOverrides, alarmShare = 5, 0.015
	alarmInterval              = 3 * protocol.OneMinute
	// settling is the pause after a new event, in which its first plans are acknowledged.
	settling = 30 * protocol.Second
	// listening is the pause of a new owner that finds a cut under way, in which every device reports.
	listening = 12 * protocol.Second
	// restInterval is the least time between replans of a transformer, unless orders or limits change.
	restInterval = 19 * protocol.OneMinute
)

// Planner plans one section. What it remembers only saves work or time, so a new
// owner starts with the zero value. It is not safe for concurrent use.
type Planner struct {
	orders               []Order // as last seen
	lastRound, nextRound protocol.Instant
	// overrides counts those since the last whole round, and homes the section's homes then.
	overrides, homes int
	// outlook and guide are from the last whole round.
	outlook *forecast.Outlook
	guide   guide
	notes   []notes // by position
	view    Transformer
}

// notes is what a Planner remembers of one transformer.
type notes struct {
	touched bool
	// replanned is when all its devices last got new plans, and waved when any did.
	replanned, waved protocol.Instant
	// left holds the wishes that the ledger had no room for.
	left  []wish
	waves int
	// passedOver lists the devices that the last round could have given a plan, and had no use for.
	passedOver []grid.Slot
	// limit and overrides are as they were when it was last simulated.
	limit     protocol.Watts
	overrides int
	// highestLimit is the most that its limit has been during these orders.
	highestLimit protocol.Watts
}

// Touch says that something has changed at a transformer: a plan was
// acknowledged or declined, a silent device returned, a resident overrode or changed a reserve, or
// its limit or enrolment changed. The next Replan looks at it.
func (p *Planner) Touch(transformer int) {
	if transformer < len(p.notes) {
		p.notes[transformer].touched = true
	}
}

// Replan returns the bookings that would improve on the plans now held. Call it
// every 10 seconds or so while there are orders, and at once when they change.
// It returns quickly if there is nothing to do.
func (p *Planner) Replan(now protocol.Instant, section Section, admitted []Order) []Proposal {
	p.noteOrders(now, inReach(now.Minute(), admitted))
	if len(p.orders) == 0 {
		*p = Planner{}
		return nil
	}
	if missing := section.Len() - len(p.notes); missing > 0 {
		p.notes = append(p.notes, make([]notes, missing)...)
	}
	if now >= p.nextRound || p.alarmed() && now.Sub(p.lastRound) >= alarmInterval {
		return p.replanSection(now, section)
	}
	var proposals []Proposal
	for position := range section.Len() {
		if p.notes[position].touched && p.outlook != nil {
			proposals = p.attend(proposals, now, section, position)
		}
	}
	return proposals
}

// alarmed reports whether so many residents have overridden that the section cannot wait for its next round.
func (p *Planner) alarmed() bool {
	return p.outlook != nil && p.overrides > alarmOverrides+int(alarmShare*float32(p.homes))
}

// noteOrders brings the next whole round forward if the orders have changed.
func (p *Planner) noteOrders(now protocol.Instant, orders []Order) {
	for _, o := range orders {
		var pause protocol.Millis
		switch i := slices.IndexFunc(p.orders, func(seen Order) bool { return seen.Event == o.Event }); {
		case i < 0 && o.Start+lead < now.Minute():
			pause = listening
		case i < 0:
			pause = settling
		case p.orders[i].Start == o.Start && p.orders[i].End == o.End && p.orders[i].Ask == o.Ask:
			continue
		}
		// A round that was already brought forward is not put back.
		if due := now.Add(pause); p.outlook != nil || p.nextRound == 0 || due < p.nextRound {
			p.nextRound, p.outlook = due, nil
		}
	}
	p.orders = append(p.orders[:0], orders...)
}

// markDerated notes which of a round's sites have had their limit lowered.
func (p *Planner) markDerated(r *round) {
	for i := range r.sites {
		s := &r.sites[i]
		n := &p.notes[s.position]
		n.highestLimit = max(n.highestLimit, s.Limit)
		s.derated = s.Limit < n.highestLimit
	}
}

// replanSection runs a whole round.
func (p *Planner) replanSection(now protocol.Instant, section Section) (proposals []Proposal) {
	changed := p.outlook == nil
	urgent := changed || p.alarmed()
	p.outlook, p.lastRound, p.nextRound, p.overrides = section.Outlook(), now, now.Add(roundInterval), 0
	r := newRound(now, section, p.orders, p.outlook)
	defer r.close()
	if !changed {
		r.guide.level = p.guide.level
	}
	r.addAll()
	p.markDerated(r)
	r.simulate(asPlanned)
	r.simulate(afresh)
	p.guide, p.homes = r.guide, r.totals.homes
	rested := func(s *site) bool { return urgent || now.Sub(p.notes[s.position].replanned) >= restInterval }
	for i, replace := range r.choose(rested) {
		s := &r.sites[i]
		if changed {
			p.notes[s.position].left = nil
		}
		expected := &s.following
		if replace {
			expected = &s.ideal
		}
		r.reserveCatchUp(s, expected)
		proposals = p.propose(proposals, r, s, replace)
	}
	return proposals
}

// propose books a site's ideal: for all its devices, or only for those whose plans are stale.
func (p *Planner) propose(proposals []Proposal, r *round, s *site, all bool) []Proposal {
	n := &p.notes[s.position]
	n.limit, n.overrides = s.Limit, countOverrides(&s.Transformer, r.now.Minute())
	wishes := r.wishes(s, func(m *member) bool { return all || m.stale })
	n.passedOver = n.passedOver[:0]
	for m := range s.members {
		if m.movable && !m.planned() {
			n.passedOver = append(n.passedOver, s.Ledger.Accounts[m.account].Slot)
		}
	}
	fell := s.headroomFell(r.now.Minute())
	if len(wishes) == 0 && !fell {
		return proposals
	}
	proposal, left := r.book(s, wishes)
	if all {
		n.replanned, n.left = r.now, nil
	}
	n.left = slices.DeleteFunc(n.left, func(old wish) bool {
		return slices.ContainsFunc(wishes, func(w wish) bool { return w.slot == old.slot })
	})
	if n.left = append(n.left, left...); len(left) > 0 {
		n.waves = 1
	}
	// Headroom that has fallen is committed even with no plan, so that operators see what is at risk.
	if len(proposal.Booking.Grants) > 0 {
		n.waved = r.now
	} else if !fell {
		return proposals
	}
	return append(proposals, proposal)
}

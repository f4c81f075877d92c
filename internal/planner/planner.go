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

	"northmere.example/rebound/internal/forecast"
	"northmere.example/rebound/internal/grid"
	"northmere.example/rebound/internal/ledger"
	"northmere.example/rebound/protocol"
)

const (
	// roundInterval is the time between whole rounds.
	roundInterval = 10 * protocol.OneMinute
	// A wave of overrides, of alarmOverrides plus alarmShare of the homes, brings it down to alarmInterval.
	alarmOverrides, alarmShare = 5, 0.015
	alarmInterval              = 3 * protocol.OneMinute
	// settling is the pause after a new event or a new owner, in which acknowledgements and reports come in.
	settling = 40 * protocol.Second
	// restInterval is the least time between replans of a transformer, unless orders or limits change.
	restInterval = 19 * protocol.OneMinute
	// A replan reaches a device in at most maxWaves plans, at least waveInterval apart.
	maxWaves     = 16
	waveInterval = 30 * protocol.Second
)

// Planner plans one section. What it remembers only saves work, so a new owner
// starts with the zero value. It is not safe for concurrent use.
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
	// left holds the wishes that the ledger had no room for, with the slots of their devices.
	left  []wish
	slots []grid.Slot
	waves int
	// limit and overrides are as they were when it was last simulated.
	limit     protocol.Watts
	overrides int
}

// Touch says that something has changed at a transformer: a plan was
// acknowledged or declined, a silent device returned, a resident overrode, or
// its limit or enrolment changed. The next Replan looks at it.
func (p *Planner) Touch(transformer int) {
	if transformer < len(p.notes) {
		p.notes[transformer].touched = true
	}
}

// Replan returns the bookings that would improve on the plans now held. Call it
// every 20 seconds or so while there are orders, and at once when they change.
// It returns quickly if there is nothing to do.
func (p *Planner) Replan(now protocol.Instant, section Section, released []Order) []Proposal {
	p.noteOrders(now, inReach(now.Minute(), released))
	if len(released) == 0 {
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
		if n := &p.notes[position]; n.touched && p.outlook != nil && now.Sub(n.waved) >= waveInterval {
			n.touched = false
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
	added, revised := false, false
	for _, o := range orders {
		i := slices.IndexFunc(p.orders, func(seen Order) bool { return seen.Event == o.Event })
		switch {
		case i < 0:
			added = true
		case p.orders[i].Start != o.Start || p.orders[i].End != o.End || p.orders[i].Ask != o.Ask:
			revised = true
		}
	}
	p.orders = append(p.orders[:0], orders...)
	switch {
	case revised:
		p.nextRound, p.outlook = now, nil
	case added:
		p.nextRound, p.outlook = now.Add(settling), nil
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
	r.simulate(asPlanned, len(r.steps))
	r.simulate(afresh, len(r.steps))
	p.guide, p.homes = r.guide, r.totals.homes
	rested := func(s *site) bool { return urgent || now.Sub(p.notes[s.position].replanned) >= restInterval }
	for i, replace := range r.choose(rested) {
		s := &r.sites[i]
		if changed {
			p.notes[s.position].left, p.notes[s.position].slots = nil, nil
		}
		proposals = p.propose(proposals, r, s, replace)
	}
	return proposals
}

// attend deals with one transformer that was touched between whole rounds.
func (p *Planner) attend(proposals []Proposal, now protocol.Instant, section Section, position int) []Proposal {
	section.Read(position, &p.view)
	n := &p.notes[position]
	overrides := countOverrides(&p.view, now.Minute()) - n.overrides
	p.overrides += max(0, overrides)
	upset := p.view.Limit != n.limit || overrides > 0
	if !upset {
		if proposal, sent := p.wave(now, position); sent {
			n.touched = true // a newcomer may be waiting too
			return append(proposals, proposal)
		}
		if !p.hasNewcomer(now.Minute(), position) {
			return proposals
		}
	}
	r := newRound(now, section, p.orders, p.outlook)
	defer r.close()
	r.local, r.guide = true, p.guide
	if r.add(position); len(r.sites) == 0 {
		return proposals
	}
	s := &r.sites[0]
	if upset {
		r.simulate(asPlanned, len(r.steps))
		if s.overloaded() || s.Limit > n.limit {
			r.simulate(afresh, len(r.steps))
			return p.propose(proposals, r, s, true)
		}
	}
	s.fixAllButStale()
	r.simulate(afresh, len(r.steps))
	return p.propose(proposals, r, s, false)
}

// propose books a site's ideal: for all its devices, or only for those whose plans are stale.
func (p *Planner) propose(proposals []Proposal, r *round, s *site, all bool) []Proposal {
	n := &p.notes[s.position]
	n.limit, n.overrides = s.Limit, countOverrides(&s.Transformer, r.now.Minute())
	wishes := r.wishes(s, func(m *member) bool { return all || m.stale })
	fell := s.headroomFell(r.now.Minute())
	if len(wishes) == 0 && !fell {
		return proposals
	}
	proposal, left := r.book(s, wishes)
	if all {
		n.replanned, n.left, n.slots = r.now, nil, nil
	}
	for _, w := range left {
		if slot := s.Ledger.Accounts[w.account].Slot; !slices.Contains(n.slots, slot) {
			n.left, n.slots, n.waves = append(n.left, w), append(n.slots, slot), 1
		}
	}
	// Headroom that has fallen is committed even with no plan, so that operators see what is at risk.
	if len(proposal.Booking.Grants) > 0 {
		n.waved = r.now
	} else if !fell {
		return proposals
	}
	return append(proposals, proposal)
}

// wave tries again the wishes that were left over at the transformer in p.view, under its committed forecast.
func (p *Planner) wave(now protocol.Instant, position int) (proposal Proposal, sent bool) {
	n, l := &p.notes[position], p.view.Ledger
	if len(n.left) == 0 {
		return Proposal{}, false
	}
	var ready, waiting []wish
	for i, w := range n.left {
		switch w.account = l.Find(n.slots[i]); {
		case w.account < 0 || n.waves >= maxWaves:
		case l.Accounts[w.account].Pending() == 0 && p.view.device(w.account).reachable(&l.Accounts[w.account], now.Minute()):
			ready = append(ready, w)
		default:
			waiting = append(waiting, w)
		}
	}
	booking := ledger.Booking{Headroom: l.Headroom, Normal: make([]protocol.Watts, len(l.Accounts))}
	for i := range l.Accounts {
		booking.Normal[i] = l.Accounts[i].Normal
	}
	if len(ready) > 0 {
		r := rounds.Get().(*round)
		defer r.close()
		booking.Grants, ready = fit(&r.draft, l, &booking, ready, now.Minute())
	}
	n.left, n.slots = append(ready, waiting...), n.slots[:0]
	for _, w := range n.left {
		n.slots = append(n.slots, l.Accounts[w.account].Slot)
	}
	if len(booking.Grants) == 0 {
		return Proposal{}, false
	}
	n.waved, n.waves = now, n.waves+1
	return Proposal{Transformer: position, Booking: booking}, true
}

// hasNewcomer reports whether the transformer in p.view has a device in reach whose plan is stale.
func (p *Planner) hasNewcomer(now protocol.Minute, position int) bool {
	served := servedBy(p.orders, position, now)
	for home, d := range p.view.devices {
		account := &p.view.Ledger.Accounts[d.Account]
		if d.reachable(account, now) && served.outdates(expectedPlan(account, now), home.Enrolment, now+lead) {
			return true
		}
	}
	return false
}

func countOverrides(t *Transformer, now protocol.Minute) (count int) {
	for _, d := range t.devices {
		if d.overriding(now) {
			count++
		}
	}
	return count
}

// devices yields every device of the transformer's homes.
func (t *Transformer) devices(yield func(*Home, *Device) bool) {
	for i := range t.Homes {
		for _, d := range [...]*Device{&t.Homes[i].Heating, &t.Homes[i].Battery} {
			if d.Nameplate != nil && !yield(&t.Homes[i], d) {
				return
			}
		}
	}
}

// device returns the device with an account. One that has left the transformer is taken to be silent.
func (t *Transformer) device(account int) *Device {
	for _, d := range t.devices {
		if d.Account == account {
			return d
		}
	}
	return &Device{Silent: true}
}

package planner

import (
	"slices"

	"northmere.example/rebound/internal/decide/planner/allocate"
	"northmere.example/rebound/internal/decide/planner/compile"
	"northmere.example/rebound/internal/decide/planner/constraint"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

const (
	// A replan reaches a device in at most maxWaves plans, at least waveInterval apart.
	maxWaves     = 16
	waveInterval = 30 * protocol.Second
)

// attend deals with one transformer that was touched between whole rounds.
// Newcomers go first, since the waves of a replan can take minutes.
func (p *Planner) attend(proposals []Proposal, problem Problem, position int) []Proposal {
	now := problem.Now
	problem.Section.Read(position, &p.view)
	n, before := &p.notes[position], len(proposals)
	overrides := countOverrides(&p.view, now.Minute()) - n.overrides
	if accounts := len(p.view.Ledger.Accounts); accounts > n.accounts {
		n.accounts, p.nextRound = accounts, min(p.nextRound, now.Add(settling)) // the last forecast lacks the new ones
	}
	rested := now.Sub(n.waved) >= waveInterval || len(n.left) > 0 && p.view.outdated() && p.view.answered()
	upset := p.view.Limit != n.limit || overrides > 0 || p.view.silentHubs(now.Minute()) > n.silentHubs
	newcomers := p.newcomers(now.Minute(), position)
	if n.crowded && p.view.unsettled() {
		newcomers = 0
	}
	if upset && rested || p.view.Limit != n.limit || newcomers > 0 {
		if p.overrides += max(0, overrides); !n.crowded {
			p.arrivals += newcomers
		}
		// A local round cannot see the feeder's room, and homes that have missed a cancel all want it at once.
		if p.view.outdated() && (p.many(p.arrivals) || now < p.returningUntil) {
			if p.many(p.arrivals) {
				p.returningUntil = now.Add(alarmInterval)
			}
			p.nextRound, p.deferred = min(p.nextRound, p.lastRound.Add(settling)), true
			return proposals
		}
		proposals = p.replanSite(proposals, problem, position, upset)
	} else if !rested && !n.crowded {
		n.idleIn = now.Minute()
	}
	if n.touched = !rested || len(proposals) > before || n.crowded && newcomers > 0; n.touched {
		return proposals
	}
	if proposal, sent := p.wave(now, position); sent {
		return append(proposals, proposal)
	}
	return proposals
}

// replanSite runs a local round. It replaces only stale plans, unless an upset calls for more.
func (p *Planner) replanSite(proposals []Proposal, problem Problem, position int, upset bool) []Proposal {
	r := newRound(problem.with(p.orders), p.outlook)
	defer r.close()
	r.Local, r.Guide, r.Rise, r.Behind = true, p.guide, p.guide.Rise, problem.Now.Minute() < p.behindUntil
	if r.add(position); len(r.sites) == 0 {
		return proposals
	}
	s := &r.sites[0]
	// A home that has missed a cancel is colder than its neighbours, who have had its room meanwhile.
	all := slices.ContainsFunc(s.Units, func(u allocate.Unit) bool { return u.Outdated && u.Movable })
	if upset && !all {
		r.simulate(allocate.AsPlanned)
		all = s.overloaded() || s.view.Limit != p.notes[position].limit
	}
	if all {
		r.simulate(allocate.Afresh)
		return p.proposeLocal(proposals, r, true)
	}
	s.fixAllButStale()
	if r.First = p.notes[position].crowded; r.First {
		r.simulateWarm()
	} else {
		r.simulate(allocate.Afresh)
	}
	return p.proposeLocal(proposals, r, false)
}

// proposeLocal books a local round's ideal. If that keeps heat from homes only for the sake of a promise, a whole
// round follows as soon as the plans have been answered, since other transformers may be able to give in their place.
func (p *Planner) proposeLocal(proposals []Proposal, r *round, all bool) []Proposal {
	if r.Deferred {
		p.deferred, p.nextRound = true, min(p.nextRound, r.now.Add(alarmInterval))
	}
	s := &r.sites[0]
	r.reserveCatchUp(s, &s.Ideal)
	return p.propose(proposals, r, s, all)
}

// wave tries again the wishes that were left over at the transformer in p.view, under its committed forecast.
func (p *Planner) wave(now protocol.Instant, position int) (proposal Proposal, sent bool) {
	n, l := &p.notes[position], p.view.Ledger
	if len(n.left) == 0 || n.waves >= maxWaves {
		n.left = nil
		return Proposal{}, false
	}
	ready, waiting := p.sortLeft(now.Minute(), position)
	if n.left = waiting; len(ready) == 0 {
		return Proposal{}, false
	}
	r := rounds.Get().(*round)
	defer r.close()
	booking := ledger.Booking{SpendsReserve: p.view.Recovering}
	booking.Grants, ready = compile.NextWave(&r.draft, l, &booking, ready, now.Minute())
	if n.left = append(n.left, ready...); len(booking.Grants) == 0 {
		return Proposal{}, false
	}
	n.waved, n.waves = now, n.waves+1
	return Proposal{Transformer: position, Purpose: p.view.purpose(), Booking: booking}, true
}

// sortLeft divides the leftover wishes into those whose devices can take a plan now, and those that
// must wait. It drops any whose device has gone, or whose home has been excluded or released since.
func (p *Planner) sortLeft(now protocol.Minute, position int) (ready, waiting []compile.Wish) {
	left, served := bySlot(p.notes[position].left), servedBy(p.orders, position, now).on(p.view.Homes)
	for home, d := range p.view.devices {
		account := &p.view.Ledger.Accounts[d.Account]
		wish := left[account.Slot]
		if wish == nil || served.outdates(wish.Plan, home.Enrolment, d, now+constraint.Lead) || d.overriding(now) && wish.Plan.CutEnd != 0 {
			continue
		}
		w := *wish
		if w.Account = d.Account; account.Pending() == 0 && d.reachable(account, now) && (!w.Follows || !p.view.unsettled()) {
			ready = append(ready, w)
		} else {
			waiting = append(waiting, w)
		}
	}
	return ready, waiting
}

// newcomers counts the devices in reach at the transformer in p.view whose plans are stale, and that no round has passed over.
func (p *Planner) newcomers(now protocol.Minute, position int) (count int) {
	served := servedBy(p.orders, position, now).on(p.view.Homes)
	for home, d := range p.view.devices {
		account := &p.view.Ledger.Accounts[d.Account]
		if d.reachable(account, now) && (d.Outdated || served.outdates(compile.Expected(account, now), home.Enrolment, d, now+constraint.Lead)) &&
			!p.notes[position].hasPassedOver(account.Slot) {
			count++
		}
	}
	return count
}

// countOverrides counts the devices that residents have overridden or taken out, or whose reserve they have raised.
func countOverrides(t *Transformer, now protocol.Minute) (count int) {
	for _, d := range t.devices {
		if d.overriding(now) || d.Fixed || d.Reserve > d.Nameplate.Reserve {
			count++
		}
	}
	return count
}

// unsettled reports whether so many devices have yet to answer their plans that there is no knowing what room there is.
func (t *Transformer) unsettled() bool {
	var planned, pending int
	for i := range t.Ledger.Accounts {
		if a := &t.Ledger.Accounts[i]; !a.Departed && len(a.Plans) > 0 {
			planned, pending = planned+1, pending+min(1, a.Pending())
		}
	}
	return pending > 1 && float32(pending) > fewHomes*float32(planned)
}

// outdated reports whether a cancel has yet to reach some device in touch in full.
func (t *Transformer) outdated() bool {
	return t.some(func(d *Device) bool { return d.Outdated && !d.Silent })
}

// answered reports whether no device in touch has a plan to answer.
func (t *Transformer) answered() bool {
	return !t.some(func(d *Device) bool { return !d.Silent && t.Ledger.Accounts[d.Account].Pending() > 0 })
}

func (t *Transformer) some(test func(*Device) bool) bool {
	for _, d := range t.devices {
		if test(d) {
			return true
		}
	}
	return false
}

// devices yields every device of the transformer's homes.
func (t *Transformer) devices(yield func(*Home, *Device) bool) {
	for i := range t.Homes {
		for j := range t.Homes[i].Devices {
			if !yield(&t.Homes[i], &t.Homes[i].Devices[j]) {
				return
			}
		}
	}
}

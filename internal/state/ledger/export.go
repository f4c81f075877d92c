package ledger

import "northmere.example/rebound/protocol"

// exportUnder returns the most that an account may send to the grid in minute m, with one more plan if that is not nil.
func (a *Account) exportUnder(more *protocol.Plan, m protocol.Minute) (most protocol.Watts) {
	if !a.Nameplate.Exports {
		return 0
	}
	for _, p := range a.Plans {
		most = max(most, p.Discharge.At(m))
	}
	if more != nil {
		most = max(most, more.Discharge.At(m))
	}
	return min(most, a.Nameplate.Rated)
}

// Export returns the most that an account may send to the grid in minute m, whichever plan it holds.
func (a *Account) Export(m protocol.Minute) protocol.Watts { return a.exportUnder(nil, m) }

// ExportRoom returns what batteries may send to the grid together in minute m. Homes' load earns no room, since it can stop, but their panels take some.
func (h *Headroom) ExportRoom(m protocol.Minute) protocol.Watts {
	if len(h.Other) == 0 {
		return h.Limit
	}
	return max(0, h.Limit+min(0, h.Other[(h.nearest(m)-h.From)/Block]))
}

// exportLeft returns the most that an account may be told to supply in minute m. What it may supply already always stands.
func (d *Draft) exportLeft(account int, m protocol.Minute) protocol.Watts {
	left := d.headroom.ExportRoom(m)
	for i := range d.ledger.Accounts {
		if i != account {
			left -= d.ledger.Accounts[i].exportUnder(d.tried[i], m)
		}
	}
	return max(left, d.ledger.Accounts[account].exportUnder(nil, m))
}

// overExports returns the first minute in which p would take a transformer past its limit in the other direction.
func (d *Draft) overExports(account int, p *protocol.Plan) (e OverbookedError, broken bool) {
	a := &d.ledger.Accounts[account]
	if !a.Nameplate.Exports || len(p.Discharge) == 0 {
		return e, false
	}
	for m := max(d.From, p.Discharge[0].From); m < p.Discharge.End(); m++ {
		if wanted, left := a.exportUnder(p, m), d.exportLeft(account, m); wanted > left {
			return OverbookedError{m, Export, wanted, left}, true
		}
	}
	return e, false
}

// trimExport lowers each step of p's discharge that has no room, from the given minute on.
func (d *Draft) trimExport(account int, p *protocol.Plan, from protocol.Minute) {
	if _, broken := d.overExports(account, p); !broken {
		return
	}
	var trimmed protocol.Schedule
	for i, step := range p.Discharge {
		if step.From < from {
			trimmed = trimmed.Then(step.From, step.Watts)
		}
		if i+1 < len(p.Discharge) && p.Discharge[i+1].From <= from {
			continue
		}
		step.From = max(step.From, from)
		for m := step.From; step.Watts > 0 && m < p.Discharge[i+1].From; m++ {
			step.Watts = min(step.Watts, d.exportLeft(account, m))
		}
		trimmed = trimmed.Then(step.From, step.Watts)
	}
	p.Discharge = trimmed
}

// checkExports refuses grants whose batteries may together send the grid more than the transformer can carry.
func (d *Draft) checkExports(grants []Grant) error {
	for _, g := range grants {
		if full, broken := d.overExports(g.Account, g.Plan); broken {
			return &full
		}
		d.tried[g.Account] = g.Plan
	}
	return nil
}

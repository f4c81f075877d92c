package ledger

import (
	"slices"

	"northmere.example/rebound/protocol"
)

// A forecast may count on batteries' supply, and turns are then granted in the room that it makes. Such supply stays until the turns
// are gone: a plan may lower it only in minutes whose turns fit under a forecast that counts on no more than is left.

// SureSupply returns the least that a battery is to supply in minute m, whichever plan it holds.
func (a *Account) SureSupply(m protocol.Minute) protocol.Watts {
	if a.Acknowledged() == nil || a.Departed {
		return 0
	}
	least := maxWatts
	for _, p := range a.Plans {
		least = min(least, p.Discharge.At(m))
	}
	return max(0, least)
}

// supplied returns the supply that the forecast counts on in minute m.
func (h *Headroom) supplied(m protocol.Minute) protocol.Watts {
	if len(h.Supplied) == 0 || m < h.From || m >= h.Until() {
		return 0
	}
	return h.Supplied[(m-h.From)/Block]
}

// suppliedUntil returns the end of the last block in which it counts on any, or zero.
func (h *Headroom) suppliedUntil() protocol.Minute {
	for block, supply := range slices.Backward(h.Supplied) {
		if supply > 0 {
			return h.From + Block*protocol.Minute(block+1)
		}
	}
	return 0
}

// undercuts reports whether p would take away supply that turns rest on in minute m, beside the plans that others are to get.
func (d *Draft) undercuts(account int, p *protocol.Plan, others []*protocol.Plan, m protocol.Minute) bool {
	left, opened := max(0, p.Discharge.At(m)), d.sums[m-d.From]
	if left >= d.ledger.Accounts[account].SureSupply(m) {
		return false
	}
	if opened.granted > 0 && opened.load > d.headroom.Available(m) {
		return true
	}
	for i, next := range others {
		if supply := d.ledger.Accounts[i].SureSupply(m); i != account && next != nil {
			left += min(supply, max(0, next.Discharge.At(m)))
		} else if i != account {
			left += supply
		}
	}
	return left < d.headroom.supplied(m)
}

// firstUndercut returns the first minute in which undercuts holds.
func (d *Draft) firstUndercut(account int, p *protocol.Plan, others []*protocol.Plan) (m protocol.Minute, found bool) {
	end := d.supplyEnd(account)
	for m = d.From; m < end; m++ {
		if d.undercuts(account, p, others, m) {
			return m, true
		}
	}
	return 0, false
}

// supplyEnd returns the minute from which no turn can rest on an account's supply.
func (d *Draft) supplyEnd(account int) protocol.Minute {
	held := d.ledger.Accounts[account].Acknowledged()
	if held == nil {
		return 0
	}
	return min(d.Until(), held.Discharge.End(), max(d.ledger.SuppliedUntil, d.headroom.suppliedUntil()))
}

func (d *Draft) checkSupply(grants []Grant) error {
	if max(d.ledger.SuppliedUntil, d.headroom.suppliedUntil()) <= d.From {
		return nil
	}
	plans := make([]*protocol.Plan, len(d.ledger.Accounts))
	for _, g := range grants {
		plans[g.Account] = g.Plan
	}
	for _, g := range grants {
		if m, found := d.firstUndercut(g.Account, g.Plan, plans); found {
			return &OverbookedError{m, Supply, d.Granted[m-d.From], max(0, d.Wanted(m)-d.headroom.supplied(m))}
		}
	}
	return nil
}

// KeepSupply rewrites p's schedules so that it goes on supplying wherever turns rest on that, and reports whether it had to.
func (d *Draft) KeepSupply(account int, p *protocol.Plan) bool {
	from, found := d.firstUndercut(account, p, d.tried)
	if !found {
		return false
	}
	wished, old := *p, d.ledger.Accounts[account].Newest()
	keep := func(next, was protocol.Schedule) protocol.Schedule {
		return Rewrite(next, from, d.supplyEnd(account), func(m protocol.Minute, w protocol.Watts) protocol.Watts {
			if d.undercuts(account, &wished, d.tried, m) {
				return was.At(m)
			}
			return w
		})
	}
	p.Caps, p.Discharge = keep(p.Caps, old.Caps), keep(p.Discharge, old.Discharge)
	return true
}

// CountingOn returns the committed forecast with no more supply than some accounts surely give. It returns no forecast if that is all.
func (l *Ledger) CountingOn(stays func(*Account) bool, now protocol.Minute) (b Booking) {
	h := l.Headroom
	if h.suppliedUntil() <= now {
		return b
	}
	h.Other, h.Supplied = slices.Clone(h.Other), make([]protocol.Watts, len(h.Supplied))
	for i := range l.Accounts {
		a := &l.Accounts[i]
		if b.Normal = append(b.Normal, a.Normal); !stays(a) {
			continue
		}
		for block := range h.Supplied {
			h.Supplied[block] += a.SureSupplyIn(h.From+Block*protocol.Minute(block), now)
		}
	}
	for block, was := range l.Headroom.Supplied {
		h.Supplied[block] = min(h.Supplied[block], was)
		if h.From+Block*protocol.Minute(block+1) <= now {
			h.Supplied[block] = was
		}
		h.Other[block] += was - h.Supplied[block]
	}
	if b.Headroom = h; slices.Equal(h.Supplied, l.Headroom.Supplied) {
		return Booking{}
	}
	return b
}

// KeepCounting returns a forecast that counts on no supply, less the supply that the committed one counts on and batteries still give.
func (l *Ledger) KeepCounting(h Headroom, now protocol.Minute) Headroom {
	if l.Headroom.suppliedUntil() <= now {
		return h
	}
	h.Other, h.Supplied = slices.Clone(h.Other), make([]protocol.Watts, len(h.Other))
	for block := range h.Other {
		from := h.From + Block*protocol.Minute(block)
		for i := range l.Accounts {
			h.Supplied[block] += l.Accounts[i].SureSupplyIn(from, now)
		}
		h.Supplied[block] = min(h.Supplied[block], l.Headroom.supplied(from), l.Headroom.supplied(from+Block-1))
		h.Other[block] -= h.Supplied[block]
	}
	return h
}

// SureSupplyIn is SureSupply for what is left of the block that begins in some minute.
func (a *Account) SureSupplyIn(from, now protocol.Minute) protocol.Watts {
	least := a.SureSupply(from + Block - 1)
	for m := max(from, now); m < from+Block && least > 0; m++ {
		least = min(least, a.SureSupply(m))
	}
	return least
}

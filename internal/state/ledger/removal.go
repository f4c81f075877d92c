package ledger

import "northmere.example/rebound/protocol"

// A timed hold that is taken away has no booked restart. Its thermostat runs flat out until the room is warm, which is charged as a debt.

// HoldDebt returns what the device would owe now, if any timed hold that it may have was taken away in minute freed.
func (a *Account) HoldDebt(freed, now protocol.Minute) (owed WattMinutes) {
	d := a.debtor(a.Normal)
	for _, p := range a.Plans {
		h := &p.Hold
		if !h.Any() || h.From > freed {
			continue
		}
		// A room stops cooling at the hold's setpoint. What it lacks by then was simulated for its restart, which books three quarters of that.
		booked := energy(max(0, p.RestartLoad()-d.normal), p.End()-h.Until) + energy(max(0, h.Warming-d.normal), max(0, h.WarmBy-p.End()))
		ended := min(freed, h.Until)
		owed = max(owed, d.swing+min(energy(d.needs, ended-h.From), booked*4/3)-energy(d.repays, now-ended))
	}
	return owed
}

// Owe raises what the device owes now to at least so much.
func (a *Account) Owe(owed WattMinutes, now protocol.Minute) {
	if owed > 0 {
		a.advance(now)
		a.Owed = max(a.Owed, owed)
	}
}

// BearsRemoval reports whether there is room for a device to repay a debt at some load, from any minute in a window that begins now.
// It must fit under the peak with no event, or under the limit with enough of the reserve left for one more device to start.
func (d *Draft) BearsRemoval(account int, load protocol.Watts, owed WattMinutes, window protocol.Minute) bool {
	debtor := d.ledger.Accounts[account].debtor(d.Normal(account))
	until := d.From + window + protocol.Minute(min(max(owed, debtor.swing), debtor.most)/WattMinutes(max(debtor.repays, 1)))
	for _, span := range d.AppendCharge(nil, account) {
		added := load - span.charge().total
		for m := span.From; m < min(span.Until, until) && added > 0; m++ {
			other, reserve, _ := d.headroom.Parts(d.headroom.nearest(m))
			if other+d.sums[m-d.From].total+added > max(d.ceilings.usualPeak, d.headroom.Limit-min(reserve, d.ceilings.largest)) {
				return false
			}
		}
	}
	return true
}

package ledger

import (
	"slices"

	"northmere.example/rebound/protocol"
)

// Standby is what a transformer's devices may draw in each minute after a return of power, whenever that comes and whichever
// schedules they hold. New schedules can be tried on it, under the Standing bound.
type Standby struct {
	ledger *Ledger
	limit  protocol.Watts
	now    protocol.Minute
	sums   []protocol.Watts // nil until needed, since few bookings change a schedule
}

// Standby opens one under a limit.
func (l *Ledger) Standby(limit protocol.Watts, now protocol.Minute) Standby {
	return Standby{ledger: l, limit: limit, now: now}
}

// Try adds a schedule to those that an account's device may hold, if it fits. If not, it says where, and changes nothing.
func (s *Standby) Try(account int, turns protocol.Fallback) *OverbookedError {
	a := &s.ledger.Accounts[account]
	if !a.standsBy(s.now) || slices.ContainsFunc(a.Plans, func(p *protocol.Plan) bool { return p.Pickup.Turns == turns }) {
		return nil
	}
	s.open()
	sums := slices.Clone(s.sums)
	for m := range protocol.LongestPickup {
		added := max(0, a.pickupDraw(turns, m)-a.standbyDraw(m))
		if sums[m] += added; added > 0 && sums[m] > s.limit {
			return &OverbookedError{m, Standing, sums[m], s.limit}
		}
	}
	s.sums = sums
	return nil
}

func (s *Standby) open() {
	if s.sums != nil {
		return
	}
	s.sums = make([]protocol.Watts, protocol.LongestPickup)
	for i := range s.ledger.Accounts {
		a := &s.ledger.Accounts[i]
		s.limit = max(s.limit, a.Draws())
		for m, standsBy := protocol.Minute(0), a.standsBy(s.now); m < protocol.LongestPickup && !a.Departed; m++ {
			if standsBy {
				s.sums[m] += a.standbyDraw(m)
			} else {
				s.sums[m] += a.Draws()
			}
		}
	}
}

// standsBy reports whether the device surely has a schedule. One that has none would run flat out, so its first adds nothing.
func (a *Account) standsBy(now protocol.Minute) bool {
	return a.Acknowledged() != nil && !slices.ContainsFunc(a.Plans, func(p *protocol.Plan) bool { return p.Standby() <= now })
}

// standbyDraw returns the most that a device which stands by may draw, so long after the power's return.
func (a *Account) standbyDraw(elapsed protocol.Minute) (most protocol.Watts) {
	for _, p := range a.Plans {
		most = max(most, a.pickupDraw(p.Pickup.Turns, elapsed))
	}
	return most
}

func (l *Ledger) checkStandby(grants []Grant, limit protocol.Watts, now protocol.Minute) error {
	s := l.Standby(limit, now)
	for _, g := range grants {
		if g.Plan.Pickup == nil {
			continue
		}
		if full := s.Try(g.Account, g.Plan.Pickup.Turns); full != nil {
			return full
		}
	}
	return nil
}

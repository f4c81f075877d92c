package shard

import (
	"slices"

	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/protocol"
)

// Overtaken reports whether a device has a reserved plan that any withdrawal on its transformer drops, because its own is waiting for room.
func (s *State) Overtaken(account *ledger.Account, now protocol.Minute) bool {
	if !account.Reserved || account.Departed {
		return false
	}
	excluded, other := s.unmetToReplicas(account.Slot, now)
	return excluded || other
}

// Withdrawable is Cautious for a withdrawal. That drops the reserved plans which it overtakes, so what they are charged cannot pay for it.
func (s *State) Withdrawable(l *ledger.Ledger, t *Transformer, forecast *ledger.Booking, now protocol.Minute) {
	if s.Cautious(l, t, forecast, now); s.Unsure(t, now) {
		l.PassedPeak = 0
	} else {
		l.PassedPeak = t.Ledger.PassedPeak
	}
	for i := range l.Accounts {
		if a := &l.Accounts[i]; s.Overtaken(a, now) {
			a.Abort()
		}
	}
}

// Squeezed reports whether room has been taken from under a transformer's plans, by a derating or by load that came with no booking.
func (s *State) Squeezed(t *Transformer, now protocol.Minute) bool {
	return t.StrayedUntil > now && t.Ledger.InForce(now) || s.SqueezedByChange(t, now)
}

// SqueezedByChange is Squeezed for what operators have done.
func (s *State) SqueezedByChange(t *Transformer, now protocol.Minute) bool {
	released := func(a ledger.Account) bool { return !a.Departed && s.Devices[a.Slot].ReleasedUntil > now }
	return (t.Limit < t.BookedLimit || t.UnbookedUntil > now || slices.ContainsFunc(t.Ledger.Accounts, released)) && t.Ledger.InForce(now)
}

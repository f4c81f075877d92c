package shard

import (
	"slices"

	"northmere.example/rebound/protocol"
)

// Unreserve takes back one section's offer to an undecided call, so that a later shed can go first. The section then offers again. Only an owner makes one.
//
// The control group decides no call while a shed waits, and gathers the offers of the shed's shard afresh once that has the shed's verdict.
// So no decision counts an offer that is taken back, provided that this does nothing after that verdict.
//
//wire:kind 1020 needs5
type Unreserve struct {
	Section int32            `wire:"1"`
	Shed    protocol.EventID `wire:"2"`
}

// Overtakes reports whether an undecided shed may take back a section's reservation.
func (s *State) Overtakes(shed protocol.EventID, section int32) bool {
	call, own := s.Event(s.ReservedFor(section)), s.Event(shed)
	return call != nil && call.Shed == "" && call.Event < shed && (own == nil || own.Stage == Reserving)
}

func (u *Unreserve) apply(a *applier) error {
	if !a.Overtakes(u.Shed, u.Section) {
		return ErrStale
	}
	call := a.Event(a.ReservedFor(u.Section))
	call.Commitments = slices.DeleteFunc(call.Commitments, func(c Commitment) bool { return c.Section == u.Section })
	call.dropDraws()
	for _, t := range a.Transformers {
		if t.ReservedFor == call.Event && t.Section == u.Section {
			t.ReservedFor = 0
			for i := range t.Ledger.Accounts {
				t.Ledger.Accounts[i].Abort()
			}
		}
	}
	return nil
}

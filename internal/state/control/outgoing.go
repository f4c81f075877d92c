package control

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/season"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// outgoing is an account that was told of an event, and no longer has the home for it.
// The home's notices go there until it has been told that it is free. The new account is then booked as any other.
type outgoing struct {
	home    int32  `wire:"1"`
	account string `wire:"2"`
}

func (b *Briefing) findOutgoing(home int32) (int, bool) {
	return slices.BinarySearchFunc(b.outgoing, home, func(o outgoing, home int32) int { return cmp.Compare(o.home, home) })
}

// ChangedHands reports whether a home's notices go to an account that has left it.
func (b *Briefing) ChangedHands(home int32) bool {
	_, found := b.findOutgoing(home)
	return found
}

// readdress follows a change to a home's accounts.
func (s *State) readdress(before season.Payee) {
	if !s.Level.Has(wire.Format6) {
		return
	}
	after, home, _ := s.Directory.Payee(before.Home)
	for _, b := range s.notices.events {
		e := s.event(b.Event)
		if e == nil || !b.Told.Has(home) && !b.Unsure.Has(home) {
			continue
		}
		was, is := before.At(e.order.Start), after.At(e.order.Start)
		switch i, found := b.findOutgoing(home); {
		case found && b.outgoing[i].account == is:
			b.outgoing = slices.Delete(b.outgoing, i, i+1)
		case found || was == is:
		case was == "": // nobody has left, but the receiver may have had no one to tell
			b.Unsure.Set(home, true)
			b.round++
		default:
			b.outgoing = slices.Insert(b.outgoing, i, outgoing{home, was})
			b.round++
		}
	}
}

// Addressee returns the home at a position, and whom to tell of an event.
func (s *State) Addressee(event protocol.EventID, home int32, start protocol.Minute) schema.Resident {
	resident, b := s.Directory.Resident(home, start), s.briefing(event)
	if i, found := b.findOutgoing(home); found {
		resident.Account = b.outgoing[i].account
	}
	return resident
}

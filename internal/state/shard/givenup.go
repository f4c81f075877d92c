package shard

import (
	"slices"

	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/permit"
	"northmere.example/rebound/protocol"
)

// Rebooking is what a device's bookings have been for since an event gave up some of its cut. Only a booking writes one.
// Without it, all that the device may hold was made for the whole cut.
type Rebooking struct {
	Event protocol.EventID `wire:"1"`
	// CutEnd is where the cut ended at the last such booking. A shortening to before that outdates every plan again.
	CutEnd protocol.Minute `wire:"2"`
	// The rest is as in permit.GivenUp. Borne is kept because the plan that shows it is forgotten once the next is acknowledged.
	MetFrom   protocol.Version `wire:"3"`
	Replanned bool             `wire:"4"`
	Borne     permit.Purpose   `wire:"5"`
}

// givenUp returns the minutes that an event has taken from a device's cut, and whether there are any that still matter.
func (s *State) givenUp(e *Event, slot grid.Slot, booked bool, now protocol.Minute) (g permit.GivenUp, some bool) {
	d := &s.Devices[slot]
	g = permit.GivenUp{Span: commitment.Span{From: max(e.Start, e.End), Until: e.FormerEnd}, Event: e.Event, Cancelled: !e.cuts()}
	r, recalled := s.recalled(&g, slot, now)
	if g.Empty() || g.Until+protocol.Horizon <= now {
		return g, false
	}
	if i := slices.IndexFunc(d.Rebookings, func(r Rebooking) bool { return r.Event == e.Event }); i >= 0 {
		r = d.Rebookings[i]
	}
	if !booked && r.Event == 0 && (d.UnsureUntil <= now || !s.InScope(&e.Order, d.Transformer)) {
		return g, false
	}
	if g.Borne = r.Borne; r.CutEnd <= g.From {
		g.MetFrom, g.Replanned = r.MetFrom, r.Replanned
	}
	if g.Borne == permit.None && (!recalled || r.CutEnd > g.From) {
		g.Borne = s.bears(&g, e, s.Account(slot), now)
	}
	g.Amended = slices.ContainsFunc(s.Events, func(other *Event) bool { return other.Replaces == e.Event && other.Stage == Admitted })
	return g, true
}

// bears returns what the plan that a device follows has done to its home for minutes that were given up.
func (s *State) bears(g *permit.GivenUp, e *Event, account *ledger.Account, now protocol.Minute) permit.Purpose {
	plan := account.Acknowledged()
	if plan == nil || !g.Outdates(plan.Version) {
		return permit.None
	}
	if from := s.WarmedFrom(account, e); g.Cancelled && from != 0 && from <= now {
		return permit.Preheat
	}
	if permit.Withholds(account, plan, g.From, min(g.Until, now-ledger.Block+1)) {
		return permit.Cut
	}
	return permit.None
}

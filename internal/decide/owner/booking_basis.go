package owner

import (
	"slices"

	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/permit"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// footing is how a section stood when its snapshot was taken. Plans made aside are booked against it.
type footing struct {
	at    protocol.Instant
	basis uint64
	// planner is replaced whenever the section gains or loses a transformer.
	planner *planner.Crew
	// urgent means that the plans answer something that an operator did.
	urgent       bool
	transformers []standing // by position
}

// standing tells one state of a transformer from another.
type standing struct{ basis, changes uint64 }

func (o *Owner) standing(transformer int32) standing {
	return standing{o.state.Transformers[transformer].Basis, o.transformers[transformer].changes}
}

func (s *section) footing() *footing {
	f := &footing{at: s.owner.now, basis: s.stored().Basis, planner: s.planner, urgent: s.urgent, transformers: make([]standing, len(s.members))}
	for position, t := range s.members {
		f.transformers[position] = s.owner.standing(t)
	}
	return f
}

// standsOn reports whether the section still has the orders and the transformers of a footing.
func (s *section) standsOn(f *footing) bool {
	return f.basis == s.stored().Basis && f.planner == s.planner
}

// fits reports whether an order's first plans, which were made on a footing, could all be booked now, and adopted in time.
func (s *section) fits(order planner.Order, from *footing, proposals []planner.Proposal) bool {
	o, now := s.owner, s.owner.now.Minute()
	supposed := o.state.Supposing(&shard.Order{Event: order.Event, Start: order.Start, End: order.End})
	lapsed := func(g ledger.Grant) bool { return g.Plan.AdoptBy <= now }
	return s.standsOn(from) && !slices.ContainsFunc(proposals, func(p planner.Proposal) bool {
		t := s.members[p.Transformer]
		was, is := from.transformers[p.Transformer], o.standing(t)
		return was.basis != is.basis || now != from.at.Minute() && slices.ContainsFunc(p.Booking.Grants, lapsed) || was != is && !o.takes(supposed, t, p.Booking)
	})
}

// takes tries a booking on a copy of a transformer's ledger.
func (o *Owner) takes(supposed *shard.Event, transformer int32, booking ledger.Booking) bool {
	trial, now := o.state.Transformers[transformer].Ledger, o.now.Minute()
	trial.Accounts, booking.Grants = slices.Clone(trial.Accounts), cloneGrants(booking.Grants)
	o.moveSlots(transformer, booking.Grants)
	for _, g := range booking.Grants {
		account := &trial.Accounts[g.Account]
		g.Plan.Version, g.Plan.AdoptBy = o.state.NextVersion(account), min(g.Plan.AdoptBy, account.AdoptBy(g.Plan, now))
		if o.state.Check(supposed, account, g.Plan, permit.Cut, false, now) != nil {
			return false
		}
	}
	_, err := o.bookkeeper.Book(&trial, &booking, now, false)
	return err == nil
}

// moveSlots puts off the restart slots that new plans have taken over from old ones, where answers have since ruled those out.
func (o *Owner) moveSlots(transformer int32, grants []ledger.Grant) {
	for _, g := range grants {
		if account := &o.state.Transformers[transformer].Ledger.Accounts[g.Account]; g.Plan.End() > o.now.Minute() {
			g.Plan.Restart = max(g.Plan.Restart, account.EarliestSlot(g.Plan, o.now.Minute()))
		}
	}
}

// refitted returns a copy of first plans that were made on a footing, as fits has tried them.
func (s *section) refitted(from *footing, proposals []planner.Proposal) []planner.Proposal {
	proposals = slices.Clone(proposals)
	for i := range proposals {
		p := &proposals[i]
		p.Booking.Grants = cloneGrants(p.Booking.Grants)
		t := s.members[p.Transformer]
		if was, is := from.transformers[p.Transformer], s.owner.standing(t); was.basis == is.basis && was != is {
			s.owner.moveSlots(t, p.Booking.Grants)
		}
	}
	return proposals
}

// cloneGrants returns grants in the ledger's order, with plans that may be given versions.
func cloneGrants(grants []ledger.Grant) []ledger.Grant {
	grants = slices.Clone(grants)
	for i := range grants {
		grants[i].Plan = new(*grants[i].Plan)
	}
	slices.SortFunc(grants, func(a, b ledger.Grant) int { return a.Account - b.Account })
	return grants
}

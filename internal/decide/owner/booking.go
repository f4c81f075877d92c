package owner

import (
	"cmp"
	"errors"
	"slices"

	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/internal/decide/planner/compile"
	"northmere.example/rebound/internal/decide/planner/resource"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

const (
	// A device with maxPending unanswered plans gets only plans that add nothing to
	// its charge, and those no more often than loweringEvery unless an operator acted.
	maxPending    = 4
	loweringEvery = 10 * protocol.OneMinute
)

// ownerBooking is the part of an Owner that checks bookings.
type ownerBooking struct {
	bookkeeper ledger.Bookkeeper
}

// sectionBooking is the part of a section that follows its bookings through the log.
type sectionBooking struct {
	// booking is true until lastBook is no longer in flight. Plans are issued only on applied state.
	booking  bool
	lastBook *shard.Book
	// answering means that lastBook has the plans for a revision, which an earlier booking has already answered.
	answering bool
	// failedAt is when the log last lost or refused a booking for no reason of ours.
	failedAt protocol.Instant
}

// book proposes what the planner did, unless that is nothing.
func (s *section) book(from *footing, orders []planner.Order, proposals []planner.Proposal, promise *shard.Promise, shares []planner.Share) {
	if len(proposals) == 0 && promise == nil {
		return
	}
	book := &shard.Book{Section: s.index, Basis: from.basis, Promise: promise, Parts: make([]shard.Part, 0, len(proposals))}
	recovery := &shard.Book{Section: s.index, Withdrawal: true, Planned: true}
	cutEnd := s.protectedUntil()
	for _, order := range orders {
		cutEnd, book.Events = max(cutEnd, order.End), append(book.Events, order.Event)
	}
	offered := make([]planner.Share, len(s.members))
	for _, share := range shares {
		offered[share.Transformer] = share
	}
	urgent := s.urgent
	s.urgent = from.urgent // for mayIssue
	for _, p := range proposals {
		into := book
		if p.Booking.SpendsReserve {
			into = recovery
		}
		part := shard.Part{Transformer: s.members[p.Transformer], Purpose: p.Purpose, Asked: offered[p.Transformer].Asked, Firm: offered[p.Transformer].Firm, Booking: p.Booking}
		if part.Basis, part.Booking.Grants = from.transformers[p.Transformer].basis, nil; part.Basis == s.owner.state.Transformers[part.Transformer].Basis {
			part.Booking.Grants = s.issue(into, &part, p.Booking.Grants, cutEnd)
		} // or else its accounts may have moved, and the log will refuse the part
		if into == book {
			part.Rolls = s.rolls(&part, promise)
		}
		if into == book && promise == nil && len(part.Booking.Grants) == 0 && s.owner.state.Barred(s.owner.state.Transformers[part.Transformer], s.owner.now.Minute()) {
			continue // the log would refuse it
		}
		if into.Parts = append(into.Parts, part); into == recovery {
			recovery.Events = appendEvents(recovery.Events, part.Booking.Grants)
		}
	}
	s.urgent = urgent
	if len(book.Parts) > 0 || promise != nil {
		s.propose(book)
	}
	if len(recovery.Parts) > 0 {
		s.answering = s.answering || promise != nil
		s.propose(recovery)
	}
}

// rolls names the devices that a part books for a cut, and that are not on its roll yet.
func (s *section) rolls(part *shard.Part, promise *shard.Promise) *shard.Rolls {
	o, rolls := s.owner, new(shard.Rolls)
	for _, g := range part.Booking.Grants {
		slot := o.state.Transformers[part.Transformer].Ledger.Accounts[g.Account].Slot
		applies := commitment.Span{From: max(g.Plan.Start(), o.now.Minute()), Until: g.Plan.End()}
		for _, id := range g.For {
			var cut commitment.Span
			switch e := o.state.Event(id); {
			case e != nil && e.Planned.Has(slot):
			case promise != nil && promise.Order.Event == id:
				cut = promise.Order.Cut()
			case e != nil && e.Stage == shard.Admitted:
				cut = e.Cut()
			}
			if max(cut.From, applies.From) < min(cut.Until, applies.Until) {
				rolls.Add(id, slot)
			}
		}
	}
	return rolls
}

// submit proposes a booking that was made on the state as it is now.
func (s *section) submit(book *shard.Book) {
	for i := range book.Parts {
		book.Parts[i].Basis = s.owner.state.Transformers[book.Parts[i].Transformer].Basis
	}
	s.propose(book)
}

// propose puts a booking to the log. The planner's and the reconciler's both pass here.
func (s *section) propose(book *shard.Book) {
	slices.SortFunc(book.Parts, func(a, b shard.Part) int { return cmp.Compare(a.Transformer, b.Transformer) })
	s.booking, s.lastBook = true, book
	s.modelsDue = s.modelsDue || s.restsOnUnsaved(book)
	s.owner.propose(book, func(result *shard.Result) { s.booked(book, result) })
}

// issue gives plans their versions and adopt-by times, and leaves out those that
// a device must not be given. What remains of a booking that fits still fits.
func (s *section) issue(book *shard.Book, part *shard.Part, grants []ledger.Grant, cutEnd protocol.Minute) []ledger.Grant {
	o, transformer := s.owner, part.Transformer
	var reserved *shard.Event
	if book.Promise != nil && book.Promise.Reserve {
		reserved = o.state.Supposing(&book.Promise.Order)
	}
	barred := !book.Withdrawal && o.state.Barred(o.state.Transformers[transformer], o.now.Minute())
	slices.SortFunc(grants, func(a, b ledger.Grant) int { return a.Account - b.Account })
	grants = slices.DeleteFunc(grants, func(g ledger.Grant) bool {
		account := o.state.Transformers[transformer].Ledger.Accounts[g.Account]
		if book.Withdrawal {
			account.Abort()
		}
		compile.DropIdleBoost(g.Plan, account.Nameplate.Rated, o.now.Minute())
		o.keepUnprovenMinutes(account, g.Plan)
		o.keepAboveLowestFloor(account.Slot, g.Plan)
		g.Plan.Version = max(o.state.NextVersion(&account), o.contacts[account.Slot].highest+1)
		g.Plan.AdoptBy = min(g.Plan.AdoptBy, account.AdoptBy(g.Plan, o.now.Minute()))
		o.state.SparePickup(&account, g.Plan, o.now.Minute())
		return barred && !ledger.OnlyProtects(g.Plan) || !s.mayIssue(&account, g.Plan, book.Withdrawal, cutEnd) ||
			o.state.Check(reserved, &account, g.Plan, part.Purpose, book.Withdrawal, o.now.Minute()) != nil
	})
	return grants
}

// keepAboveLowestFloor raises a plan's floor if the resident has since tightened it, or turned the thermostat far down.
func (o *Owner) keepAboveLowestFloor(slot grid.Slot, plan *protocol.Plan) {
	if floor := o.state.Floor(slot); floor > 0 {
		plan.FloorBelow = min(plan.FloorBelow, floor)
	}
	if latest := o.models.Latest(slot); latest.Heard != 0 && latest.Setpoint != 0 {
		plan.FloorBelow = min(plan.FloorBelow, max(0, latest.Setpoint-resource.LowestFloor))
	}
}

func (s *section) mayIssue(account *ledger.Account, plan *protocol.Plan, withdrawal bool, cutEnd protocol.Minute) bool {
	o, now := s.owner, s.owner.now.Minute()
	switch {
	case account.Admits(plan, now) != nil:
		return false // an invalid plan must not even reach the log, where no replica could decode it
	case plan.Hold.Any() && !o.takesHolds(account):
		return false
	case withdrawal:
		return account.Pending() < 2*maxPending
	case plan.End() > max(cutEnd+protocol.Horizon, account.End()):
		return false // whatever a planner thinks, an event lets go of every home within a day of its cut
	case account.Pending() >= maxPending:
		return !account.Raises(plan, now) && (s.urgent || o.elapsed(o.contacts[account.Slot].issuedAt, loweringEvery))
	}
	return true
}

// booked takes a booking's result. Whatever was not entered is planned again.
func (s *section) booked(book *shard.Book, result *shard.Result) {
	o := s.owner
	if book == s.lastBook {
		s.booking, s.answering, s.lastBook = false, false, nil
	}
	o.stats.BookingsRefused += uint64(len(result.Refused))
	for _, refusal := range result.Refused {
		if o.touch(refusal.Transformer); book.Withdrawal && errors.Is(refusal.Err, shard.ErrStale) {
			o.list(refusal.Transformer, true)
		}
	}
	if result.Err == nil {
		for i := range book.Parts {
			part := &book.Parts[i]
			if o.transformers[part.Transformer].changed(); book.Withdrawal && part.Booking.Running != nil {
				o.list(part.Transformer, false) // turns may no longer fit under the new forecast
			}
		}
		return
	}
	s.urgent, s.ordered = true, true
	if !errors.Is(result.Err, shard.ErrStale) {
		s.failedAt = o.now
	}
	for i := range book.Parts {
		if o.touch(book.Parts[i].Transformer); book.Withdrawal {
			o.list(book.Parts[i].Transformer, true)
		}
	}
}

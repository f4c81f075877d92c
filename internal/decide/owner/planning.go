package owner

import (
	"cmp"
	"errors"
	"slices"

	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/internal/decide/planner/compile"
	"northmere.example/rebound/internal/decide/planner/resource"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/ledger"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

const (
	replanEvery = 10 * protocol.Second
	// A call plans every section at once. Their next rounds cost as much again, and in a large fleet are spread over replanSpread.
	replanSpread = 2 * replanEvery
	// A device with maxPending unanswered plans gets only plans that add nothing to
	// its charge, and those no more often than loweringEvery unless an operator acted.
	maxPending    = 4
	loweringEvery = 10 * protocol.OneMinute
)

// barred reports whether a section cannot be planned until something outside this owner changes.
func (s *section) barred() bool {
	return s.owner.timeInDoubt() || s.owner.state.Frozen || s.owner.state.ReservedFor(s.index) != 0
}

// ready reports whether a section can be planned now.
func (s *section) ready() bool {
	return !s.booking && s.owner.elapsed(s.failedAt, protocol.Second) && !s.barred()
}

// replan plans one section that is due, and reports whether there was one.
func (o *Owner) replan() bool {
	if len(o.active) == 0 {
		return false
	}
	for _, s := range o.sections {
		if (s.urgent || o.elapsed(s.plannedAt, s.pause) || s.outdated() != nil) && s.ready() {
			s.plan()
			return true
		}
	}
	return false
}

// plan gives the planner a turn.
func (s *section) plan() {
	s.pause = replanEvery
	if e := s.outdated(); e != nil {
		s.catchUp(e)
	} else if s.answerAgain() {
		s.pause = 0 // its plans come next
	} else if orders := s.admitted(0); len(orders) > 0 {
		s.book(orders, s.planner.Replan(s.owner.now, s, orders), nil, nil)
	}
	s.plannedAt, s.urgent = s.owner.now, false
}

// book proposes what the planner did, unless that is nothing.
func (s *section) book(orders []planner.Order, proposals []planner.Proposal, promise *shard.Promise, shares []planner.Share) {
	if len(proposals) == 0 && promise == nil {
		return
	}
	book := &shard.Book{Section: s.index, Basis: s.stored().Basis, Promise: promise, Parts: make([]shard.Part, len(proposals))}
	var cutEnd protocol.Minute
	for _, order := range orders {
		book.Events, cutEnd = append(book.Events, order.Event), max(cutEnd, order.End)
	}
	offered := make([]planner.Share, len(s.members))
	for _, share := range shares {
		offered[share.Transformer] = share
	}
	for i, p := range proposals {
		part := &book.Parts[i]
		*part = shard.Part{Transformer: s.members[p.Transformer], Asked: offered[p.Transformer].Asked, Firm: offered[p.Transformer].Firm, Booking: p.Booking}
		part.Booking.Grants = s.issue(book, part.Transformer, p.Booking.Grants, cutEnd)
	}
	s.submit(book)
}

// submit proposes a booking. The planner's and the reconciler's both pass here, one at a time.
func (s *section) submit(book *shard.Book) {
	for i := range book.Parts {
		book.Parts[i].Basis = s.owner.state.Transformers[book.Parts[i].Transformer].Basis
	}
	slices.SortFunc(book.Parts, func(a, b shard.Part) int { return cmp.Compare(a.Transformer, b.Transformer) })
	s.booking = true
	s.owner.propose(book, func(result *shard.Result) { s.booked(book, result) })
}

// issue gives plans their versions and adopt-by times, and leaves out those that
// a device must not be given. What remains of a booking that fits still fits.
func (s *section) issue(book *shard.Book, transformer int32, grants []ledger.Grant, cutEnd protocol.Minute) []ledger.Grant {
	o, proposed := s.owner, len(grants)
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
		return !s.mayIssue(&account, g.Plan, book.Withdrawal, cutEnd)
	})
	o.stats.PlansWithheld += uint64(proposed - len(grants))
	return grants
}

// keepAboveLowestFloor raises a plan's floor if the resident has since turned the thermostat far down.
func (o *Owner) keepAboveLowestFloor(slot grid.Slot, plan *protocol.Plan) {
	if latest := o.models.Latest(slot); latest.Heard != 0 && latest.Setpoint != 0 {
		plan.FloorBelow = min(plan.FloorBelow, max(0, latest.Setpoint-resource.LowestFloor))
	}
}

func (s *section) mayIssue(account *ledger.Account, plan *protocol.Plan, withdrawal bool, cutEnd protocol.Minute) bool {
	o, now := s.owner, s.owner.now.Minute()
	switch {
	case account.Admits(plan, now) != nil:
		return false // an invalid plan must not even reach the log, where no replica could decode it
	case o.state.Forbids(account, plan, withdrawal, now) != nil:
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
	s.booking = false
	o.stats.BookingsRefused += uint64(len(result.Refused))
	for _, refusal := range result.Refused {
		if o.touch(refusal.Transformer); book.Withdrawal && errors.Is(refusal.Err, shard.ErrStale) {
			o.list(refusal.Transformer, true)
		}
	}
	if result.Err == nil {
		for i := range book.Parts {
			part := &book.Parts[i]
			if o.transformers[part.Transformer].tracedUntil = 0; book.Withdrawal && part.Booking.Running != nil {
				o.list(part.Transformer, false) // turns may no longer fit under the new forecast
			}
		}
		return
	}
	s.urgent = true
	if !errors.Is(result.Err, shard.ErrStale) {
		s.failedAt = o.now
	}
	for i := range book.Parts {
		if o.touch(book.Parts[i].Transformer); book.Withdrawal {
			o.list(book.Parts[i].Transformer, true)
		}
	}
}

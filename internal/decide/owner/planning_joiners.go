package owner

import (
	"cmp"

	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// A section counts as having answered when no more than one in stragglersOneIn of its devices has yet to.
const stragglersOneIn = 200

// Homes that first plans left out need not wait for that. They have a turn once quick links have answered, and the rest
// another once most slow ones have. journal/late-joiners.md has the figures.
var joinersTurns = [...]struct {
	after           protocol.Millis
	unansweredOneIn int
}{{protocol.Second, 4}, {firstRetry, 10}}

// firstPlansLast outlasts the wait for a second round.
const firstPlansLast = 5 * protocol.OneMinute

// firstPlans is what an event's first plans leave for the planning that follows them.
type firstPlans struct {
	event    protocol.EventID
	revision int32
	planner  *planner.Crew // as in footing
	// sizing is as Offer.Deepest gives it, and sized what it rests on.
	sizing *planner.Sizing
	sized  question
	// joiners are the homes that wait for their neighbours' answers. They have had so many turns, and due says that enough answers are in for the next.
	joiners planner.LeftOut
	turns   int
	due     bool
	// sentAt is when the event was found admitted.
	sentAt protocol.Instant
}

func (s *section) noteFirstPlans(order *shard.Order, offer *planner.Offer) {
	s.first = &firstPlans{event: order.Event, revision: order.Revision, planner: s.planner, joiners: offer.LeftOut}
	s.first.sizing, s.first.sized = offer.Deepest(), s.question(planner.Order{}, nil)
}

// firstPlansStand reports whether the section has such plans, and they have been sent for an event that has not changed since.
func (s *section) firstPlansStand() bool {
	if s.first == nil {
		return false
	}
	e := s.owner.state.Event(s.first.event)
	if e == nil || e.Stage == shard.Reserving {
		return false
	}
	if e.Stage != shard.Admitted || e.Revision != s.first.revision || s.planner != s.first.planner || s.owner.elapsed(s.first.sized.at, firstPlansLast) {
		s.first = nil
	}
	return s.first != nil
}

// firstSizing returns the sizing of first plans that stand, or nil if what it rests on has changed.
func (s *section) firstSizing() *planner.Sizing {
	if now := s.question(planner.Order{}, nil); !now.repeats(&s.first.sized) || !now.reachesAsMany(&s.first.sized) {
		return nil
	}
	return s.first.sizing
}

// joinersDue reports whether the section has such homes, and they need wait no longer.
func (s *section) joinersDue() bool {
	if s.booking || !s.firstPlansStand() || !s.first.joiners.Any() {
		return false
	}
	first, oneIn := s.first, stragglersOneIn
	if first.sentAt = cmp.Or(first.sentAt, s.owner.now); s.owner.elapsed(first.sentAt, joinersTurns[first.turns].after) {
		oneIn = joinersTurns[first.turns].unansweredOneIn
	}
	first.due = first.due || s.answered(oneIn)
	return first.due && !s.barred()
}

// answered reports whether at most one in so many of the section's devices is in touch, and has a plan to answer.
func (s *section) answered(oneIn int) bool {
	o, devices := s.owner, 0
	for _, t := range s.members {
		devices += len(o.state.Transformers[t].Ledger.Accounts)
	}
	for _, t := range s.members {
		accounts := o.state.Transformers[t].Ledger.Accounts
		for i := 0; i < len(accounts) && devices >= 0; i++ {
			if slot := accounts[i].Slot; o.contacts[slot].offered != nil && !o.unavailable(slot) {
				devices -= oneIn
			}
		}
	}
	return devices >= 0
}

// join gives them their first plans. The planner's own turns come when they would have.
func (s *section) join() {
	first, left, from := s.first, s.first.joiners, s.footing()
	first.joiners, first.turns, first.due = planner.LeftOut{}, first.turns+1, false
	s.replanning = &Errand{books: s, dropped: s.passOnTouches}
	s.replanning.wanted = func() bool { return !s.barred() && s.standsOn(from) }
	s.replanning.begin = func(errand *Errand) (work, then func()) {
		from = s.footing()
		problem := left.Snapshot(s.problem(errand, s.admitted(0)))
		var proposals []planner.Proposal
		return func() { proposals, left = left.Join(problem) }, func() {
			if first.turns < len(joinersTurns) {
				first.joiners = left
			}
			s.passOnTouches()
			s.book(from, problem.Asks, proposals, nil, nil)
		}
	}
	s.start(Call, s.replanning)
}

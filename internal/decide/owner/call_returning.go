package owner

import (
	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/internal/state/shard"
)

// Nothing is promised on a device that is out of touch, but it is cut once it is back. So a section that
// answers an admitted event while many are away, as after a restart, answers again as they return.

// away counts the section's homes, and those of them with a device that is unavailable.
func (s *section) away() (away, homes int) {
	o := s.owner
	for _, t := range s.members {
		away, homes = away+o.countHomes(t, o.unavailable), homes+o.transformers[t].enrolled
	}
	return away, homes
}

// manyAway returns how many homes are out of touch, or zero if that is no more than usual.
func (s *section) manyAway() int {
	if away, homes := s.away(); away*manyAway > homes {
		return away
	}
	return 0
}

// nextAnswer returns the promise, as yet of nothing, for an event's open minutes if enough homes have returned. Otherwise it returns nil.
func (s *section) nextAnswer() *shard.Promise {
	o := s.owner
	for _, e := range o.active {
		c := e.Commitment(s.index)
		if c == nil || c.Away == 0 || c.Revision != e.Revision || len(s.members) == 0 || !o.state.Covers(&e.Order, s.index) {
			continue
		}
		promise := &shard.Promise{Order: e.Order, Again: true}
		if promise.Span(o.state, s.index, o.now.Minute()).Empty() {
			continue
		}
		if away, homes := s.away(); (c.Away-away)*manyAtOnce > homes || away == 0 {
			promise.Away = away
			return promise
		}
	}
	return nil
}

// answerAgain works out such a promise, and books it.
func (s *section) answerAgain(errand *Errand, from *footing, promise *shard.Promise) (work, then func()) {
	o, id := s.owner, promise.Order.Event
	planned, _ := s.order(&promise.Order)
	setPromise(&planned, o.state.Event(id).Promised(s.index), promise.Span(o.state, s.index, o.now.Minute()))
	problem := s.problemFor(errand, planned)
	var offer planner.Offer
	return func() { offer = planner.Propose(problem, planned) }, func() {
		offer.Firm = min(offer.Firm, s.mostToAdd(id))
		s.pledge(promise, &offer)
		s.book(from, s.admitted(0), nil, promise, nil)
		*s.expectation(id) = expectation{event: id, due: o.now.Add(expectAfter)} // the last was without these homes
		s.pause = 0                                                              // its plans come next
	}
}

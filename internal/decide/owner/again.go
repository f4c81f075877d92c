package owner

import "northmere.example/rebound/internal/state/shard"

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

// answerAgain books a new answer for one event's open minutes if enough homes have returned, and reports whether it did.
func (s *section) answerAgain() bool {
	o := s.owner
	for _, e := range o.active {
		c := e.Commitment(s.index)
		if c == nil || c.Away == 0 || c.Revision != e.Revision || len(s.members) == 0 || !o.state.Covers(&e.Order, s.index) {
			continue
		}
		promise := &shard.Promise{Order: e.Order, Again: true}
		open := promise.Span(o.state, s.index, o.now.Minute())
		if open.Empty() {
			continue
		}
		away, homes := s.away()
		if (c.Away-away)*manyAtOnce <= homes && away > 0 {
			continue
		}
		planned, _ := s.order(&e.Order)
		setPromise(&planned, e.Promised(s.index), open)
		offer := s.offerFor(planned, *promise)
		promise.Firm, promise.Beside, promise.Capped, promise.Away = offer.Firm, offer.Beside, offer.Capped, away
		s.book(s.admitted(0), nil, promise, nil)
		*s.expectation(e.Event) = expectation{event: e.Event, due: o.now.Add(expectAfter)} // the last was without these homes
		return true
	}
	return false
}

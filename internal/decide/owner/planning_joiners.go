package owner

import (
	"cmp"

	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// A section counts as having answered when no more than one in stragglersOneIn of its devices has yet to.
// Once plans have been repeated, one in slowOneIn will do.
const stragglersOneIn, slowOneIn = 200, 10

// joiners are the homes that wait for their neighbours' answers to an event's first plans.
type joiners struct {
	planner.LeftOut
	event    protocol.EventID
	revision int32
	planner  *planner.Crew // as in footing
	// sentAt is when the event was found admitted, and due says that enough answers are in.
	sentAt protocol.Instant
	due    bool
}

// joinersDue reports whether the section has such homes, and they need wait no longer.
func (s *section) joinersDue() bool {
	o, j := s.owner, s.joiners
	if j == nil {
		return false
	}
	switch e := o.state.Event(j.event); {
	case e == nil || e.Stage == shard.Reserving || s.booking:
	case e.Stage != shard.Admitted || e.Revision != j.revision || s.planner != j.planner:
		s.joiners = nil
	case !j.due:
		oneIn := stragglersOneIn
		if j.sentAt = cmp.Or(j.sentAt, o.now); o.elapsed(j.sentAt, firstRetry) {
			oneIn = slowOneIn
		}
		j.due = s.answered(oneIn)
	}
	return s.joiners != nil && j.due && !s.barred()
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
	left := s.joiners.LeftOut
	from := s.footing()
	s.joiners, s.replanning = nil, &Errand{books: s, dropped: s.passOnTouches}
	s.replanning.wanted = func() bool { return !s.barred() && s.standsOn(from) }
	s.replanning.begin = func(errand *Errand) (work, then func()) {
		from = s.footing()
		problem := left.Snapshot(s.problem(errand, s.admitted(0)))
		var proposals []planner.Proposal
		return func() { proposals = left.Join(problem) }, func() {
			s.passOnTouches()
			s.book(from, problem.Asks, proposals, nil, nil)
		}
	}
	s.start(Call, s.replanning)
}

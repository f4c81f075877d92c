package owner

import (
	"slices"

	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// While a cut runs, each section keeps an estimate of what it could promise for the rest of it. The live feed shows that, and a holdout gives way by it. It admits nothing.

// reachRenewed is how often it is worked out again, if nothing changes.
const reachRenewed = 20 * protocol.OneMinute

// reach is what a section could promise for the rest of an event's cut. It is soft.
type reach struct {
	question
	event  protocol.EventID
	most   protocol.Watts
	from   protocol.Minute
	sizing *planner.Sizing
	// takes is as in a SectionRest.
	takes commitment.Watts
	// revisions is as otherRevisions gave it.
	revisions int32
	// stale means that something had changed under it in the minute checkedIn, or before.
	stale     bool
	checkedIn protocol.Minute
}

// newReach returns what an event's reach rests on now, which its own target is no part of.
func (s *section) newReach(e *shard.Event) *reach {
	return &reach{question: s.question(planner.Order{Start: e.Start, End: e.End}, s.admitted(e.Event)), event: e.Event, revisions: s.otherRevisions(e)}
}

// otherRevisions counts the calls and changes of the section's other events. Even a distant one may use up homes' limits.
func (s *section) otherRevisions(e *shard.Event) (n int32) {
	for _, other := range s.owner.active {
		if other != e && other.Commitment(s.index) != nil {
			n += other.Revision
		}
	}
	return n
}

// overtaken reports whether an operator has changed what an estimate was for.
func (s *section) overtaken(e *shard.Event, r *reach) bool {
	return e.End != r.order.End || s.otherRevisions(e) != r.revisions
}

// reachOf returns the section's estimate for an event, or nil.
func (s *section) reachOf(id protocol.EventID) *reach {
	if i := slices.IndexFunc(s.reaches, func(r reach) bool { return r.event == id }); i >= 0 {
		return &s.reaches[i]
	}
	return nil
}

// seekReach returns an event's reach from some minute on, and the work that must be done before it is read, which may be nil.
func (s *section) seekReach(errand *Errand, e *shard.Event, from protocol.Minute, sized *planner.Sizing) (found *reach, work func()) {
	found = s.newReach(e)
	rest := commitment.Span{From: max(from, e.Start, s.owner.now.Minute()+shard.Notice), Until: e.End}
	if found.from = rest.From; rest.Empty() || len(s.members) == 0 {
		return found, nil
	}
	planned, _ := s.order(&e.Order)
	planned = s.atFullDepth(planned)
	setPromise(&planned, e.Promised(s.index), rest)
	problem := s.problemFor(errand, planned)
	problem.Sized = sized
	return found, func() {
		if found.most, found.sizing = planner.Reach(problem, planned); found.most == 0 {
			found.takes = planner.TakesBack(problem, planned, rest.From)
		}
	}
}

func (s *section) keepReach(found *reach) {
	now := s.owner.now.Minute()
	s.reaches = append(slices.DeleteFunc(s.reaches, func(r reach) bool { return r.event == found.event || r.order.End+protocol.Horizon < now }), *found)
}

// renewReach has an event's estimate worked out.
func (s *section) renewReach(e *shard.Event) *Errand {
	return s.start(Routine, &Errand{begin: func(errand *Errand) (work, then func()) {
		found, work := s.seekReach(errand, e, e.Start, nil)
		return work, func() { s.keepReach(found) }
	}})
}

// outdatedReach reports whether something has changed under an estimate. It looks once a minute.
func (s *section) outdatedReach(e *shard.Event, r *reach) bool {
	if now := s.owner.now.Minute(); !r.stale && r.checkedIn != now {
		is := s.newReach(e)
		r.checkedIn, r.stale = now, !is.restsOnSame(&r.question) || !is.holdsAsMany(&r.question)
	}
	return r.stale
}

// reachDue reports whether an event's estimate should be worked out now.
func (s *section) reachDue(e *shard.Event) bool {
	o, now := s.owner, s.owner.now.Minute()
	if e.Shed != "" || now < e.Start || now+2*shard.Notice >= e.End || s.barred() || s.turnTaken() || !o.elapsed(o.started, expectAfter) {
		return false
	}
	r := s.reachOf(e.Event)
	return r == nil || s.overtaken(e, r) || o.elapsed(r.at, reachRenewed) || o.elapsed(r.at, expectAfter) && s.outdatedReach(e, r)
}

// roomUp returns about how much more than it has promised the section could give in the rest of an event's cut. It may be negative.
func (s *section) roomUp(e *shard.Event) commitment.Watts {
	r, from := s.reachOf(e.Event), s.owner.now.Minute()+shard.Notice
	if r == nil || from >= e.End || s.overtaken(e, r) || s.owner.stalled() != nil {
		return 0
	}
	promised, _ := e.Promised(s.index).Within(commitment.Span{From: from, Until: e.End}).Peak()
	return commitment.Watts(r.most) - r.takes - promised
}

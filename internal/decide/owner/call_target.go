package owner

import (
	"reflect"
	"slices"

	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// A new target must be answered at once, and a search for a capacity takes seconds. So while a cut runs, each section keeps what it could
// promise for the rest of it. That stays true as minutes pass, since the section gives no more than that in them.

const (
	// reachRenewed is how often it is worked out again, and reachStands for how long it is used.
	reachRenewed, reachStands = 20 * protocol.OneMinute, 30 * protocol.OneMinute
	// fewestKept is the number of homes under which an event's is worked out only when it is asked for, since that is quick.
	fewestKept = 1000
)

// RestQuery asks what an event's sections promise for the rest of its cut.
type RestQuery struct {
	Event protocol.EventID
	Rest  commitment.Span
	// Raises asks for what they could promise too.
	Raises bool
}

// SectionRest is one section's answer to that. Each figure is for the worst of those minutes.
type SectionRest struct {
	// Transformer is its first, which names it in any shard.
	Transformer string
	// Most is under Promised if it could not promise as much again. Drag is as in a commitment.
	Promised, Most, Drag commitment.Watts
}

// Spare returns how much more it could promise.
func (r SectionRest) Spare() commitment.Watts { return max(0, r.Most-r.Promised) }

// reach is what a section could promise for the rest of an event's cut. It is soft.
type reach struct {
	question
	event protocol.EventID
	most  protocol.Watts
	// shownAt is when it was last told to somebody, who may be about to confirm it.
	shownAt protocol.Instant
}

// restQuestion returns what an event's reach rests on, which its own target is no part of.
func (s *section) restQuestion(e *shard.Event) question {
	return s.question(planner.Order{Start: e.Start, End: e.End}, s.admitted(e.Event))
}

// reachOf returns the section's entry for an event, or nil.
func (s *section) reachOf(id protocol.EventID) *reach {
	if i := slices.IndexFunc(s.reaches, func(r reach) bool { return r.event == id }); i >= 0 {
		return &s.reaches[i]
	}
	return nil
}

// standingReach returns that entry if it still holds. It does for a cut that has been shortened.
func (s *section) standingReach(e *shard.Event) *reach {
	r := s.reachOf(e.Event)
	if r == nil || s.owner.elapsed(r.at, reachStands) || e.End > r.order.End {
		return nil
	}
	if q := s.restQuestion(e); !reflect.DeepEqual(q.beside, r.beside) || !reflect.DeepEqual(q.ground, r.ground) || !q.reachesAsMany(&r.question) {
		return nil
	}
	return r
}

// findReach has an event's reach worked out.
func (s *section) findReach(rank Rank, e *shard.Event) *Errand {
	o := s.owner
	s.reaching = &Errand{begin: func(errand *Errand) (work, then func()) {
		found := reach{question: s.restQuestion(e), event: e.Event}
		if rest := (commitment.Span{From: max(e.Start, o.now.Minute()+shard.Notice), Until: e.End}); !rest.Empty() && len(s.members) > 0 {
			planned, _ := s.order(&e.Order)
			planned = s.atFullDepth(planned)
			setPromise(&planned, e.Promised(s.index), rest)
			problem := s.problemFor(errand, planned)
			work = func() { found.most = planner.Reach(problem, planned) }
		}
		return work, func() {
			s.reaches = append(slices.DeleteFunc(s.reaches, func(r reach) bool { return r.event == e.Event || o.elapsed(r.at, reachStands) }), found)
		}
	}}
	return s.start(rank, s.reaching)
}

// reachDue reports whether an event's reach should be worked out now, with nobody waiting for it. What has changed under it is looked at once a minute.
func (s *section) reachDue(e *shard.Event) bool {
	o, now := s.owner, s.owner.now.Minute()
	if e.Shed != "" || e.Homes < fewestKept || now < e.Start || now+2*shard.Notice >= e.End || s.reaching.open() || s.barred() || s.owes(e) || !o.elapsed(o.started, expectAfter) {
		return false
	}
	switch r := s.reachOf(e.Event); {
	case r == nil:
		return true
	case !o.elapsed(r.at, 2*expectAfter) || s.reachCheckedIn == now:
		return false
	default:
		s.reachCheckedIn = now
		return s.standingReach(e) == nil || o.elapsed(r.at, reachRenewed) && o.elapsed(r.shownAt, confirmingTime)
	}
}

// roomUp returns how much more than it has promised the section could give in the rest of an event's cut, as last worked out. It may be negative.
func (s *section) roomUp(e *shard.Event) commitment.Watts {
	r, now := s.reachOf(e.Event), s.owner.now.Minute()
	if r == nil || now >= e.End {
		return 0
	}
	return commitment.Watts(r.most) - e.Promised(s.index).At(now)
}

// rests answers a RestQuery, once each section has answered the event's latest extension, and for a raise knows its reach.
func (o *Owner) rests(r *Request) *job {
	q, sought := r.Query.Rest, map[*section]bool{} // a section that never rests is asked only once
	return &job{id: r.ID, step: func() (bool, *Reply) {
		e, view := o.state.Event(q.Event), &View{Rests: []SectionRest{}}
		if e == nil || e.Stage != shard.Admitted {
			return false, &Reply{View: view}
		}
		waiting := false
		for _, s := range o.sections {
			if len(s.members) == 0 || e.Commitment(s.index) == nil && !s.owes(e) {
				continue
			}
			if s.owes(e) && !o.state.Unanswered(&e.Order, s.index).Empty() {
				waiting = true
				continue
			}
			rest := SectionRest{Transformer: s.firstTransformer(), Promised: e.Promised(s.index).Lowest(q.Rest)}
			rest.Drag, _ = e.Commitment(s.index).Drag.Within(q.Rest).Peak()
			if rest.Most = rest.Promised; q.Raises && rest.Drag == 0 && o.state.Covers(&e.Order, s.index) {
				switch known := s.reachOf(e.Event); {
				case known != nil && (sought[s] && !s.reaching.open() || s.standingReach(e) != nil):
					rest.Most, known.shownAt = commitment.Watts(known.most), o.now
				case s.reaching.open():
					s.reaching.hasten(Call)
					waiting = true
				default:
					sought[s] = true
					s.findReach(Call, e)
					return true, nil
				}
			}
			view.Rests = append(view.Rests, rest)
		}
		if waiting {
			return false, nil
		}
		return false, &Reply{View: view}
	}}
}

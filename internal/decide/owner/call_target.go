package owner

import (
	"cmp"
	"math"

	"northmere.example/rebound/internal/decide/planner"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
)

// A higher target is planned when it is asked for, in its turn, on the homes as they then are. A lower one needs no planning.

// RestQuery asks what an event's sections promise for the rest of its cut.
type RestQuery struct {
	Event protocol.EventID
	Rest  commitment.Span
	// Raises asks for what they could promise too, in all minutes from From, or in all of Rest if that is zero.
	Raises bool
	From   protocol.Minute `json:",omitempty"`
	// Confirmed says that the raise was confirmed on the figure of a dry run.
	Confirmed bool `json:",omitempty"`
}

// SectionRest is one section's answer to that.
type SectionRest struct {
	// Transformer is its first, which names it in any shard.
	Transformer string
	// Each of these is for the worst minute. Most is under Promised if it could not promise as much again. Drag is as in a commitment.
	Promised, Most, Drag commitment.Watts
	// Takes is what its homes will draw above their baselines as they catch up, if a raise was planned and it has nothing for that.
	Takes commitment.Watts `json:",omitempty"`
	// From is the first minute of Most, if it has planned a raise. That is later than was asked if the clock has moved on meanwhile.
	From protocol.Minute `json:",omitempty"`
	// Steps is its promise in each minute, and Unfit the part of that which passes the nameplates of the devices that it may still hold.
	Steps, Unfit commitment.Profile `json:",omitempty"`
	LeftOut      LeftOut            `json:",omitzero"`
}

// Within returns its promise in some of the minutes that it was asked about. An owner of the last release tells only the worst.
func (r *SectionRest) Within(rest commitment.Span) commitment.Profile {
	if len(r.Steps) > 0 {
		return r.Steps.Within(rest)
	}
	return commitment.Flat(rest, r.Promised)
}

// rests answers a RestQuery, once each section has answered the event's latest extension, and has planned any raise.
func (o *Owner) rests(r *Request) *job {
	q, sections := r.Query.Rest, o.sections
	j, planned := &job{id: r.ID, errands: make([]*Errand, len(sections))}, make([]*reach, len(sections))
	j.step = func() (bool, *Reply) {
		e, view := o.state.Event(q.Event), &View{Rests: []SectionRest{}}
		if e == nil || e.Stage != shard.Admitted {
			return false, &Reply{View: view}
		}
		if err := o.stalled(); err != nil && q.Raises {
			return false, &Reply{Err: err}
		}
		var answering []int
		waiting := false
		for i, s := range sections {
			switch c := e.Commitment(s.index); {
			case len(s.members) == 0 || c == nil && !s.owes(e):
			case s.owes(e) && !o.state.Unanswered(&e.Order, s.index).Empty():
				waiting = true
			case !q.Raises || planned[i] != nil || len(c.Drag.Within(q.Rest)) > 0 || !o.state.Covers(&e.Order, s.index):
				answering = append(answering, i)
			case j.errands[i].open() || s.turnTaken():
				waiting = true
			default:
				j.errands[i] = s.planRaise(e, q, &planned[i])
				return true, nil
			}
		}
		if waiting {
			return false, nil
		}
		for _, i := range answering {
			view.Rests = append(view.Rests, sections[i].rest(e, q.Rest, planned[i]))
		}
		return false, &Reply{View: view}
	}
	return j
}

// planRaise works out what the section could promise to a raise. It gives nothing if another change takes the turn first.
func (s *section) planRaise(e *shard.Event, q *RestQuery, into **reach) *Errand {
	return s.start(Call, &Errand{begin: func(errand *Errand) (work, then func()) {
		if s.turnTaken() {
			return nil, nil
		}
		from := cmp.Or(q.From, q.Rest.From)
		asked := planner.Order{Start: e.Start, End: e.End, Followed: true}
		if from > q.Rest.From {
			asked.Start = from
		}
		// Only the figure that is being confirmed starts the search. It is simulated again, and dropped unless that bears it out.
		enquiry := s.enquire(asked, s.admitted(e.Event), false, q.Confirmed)
		if !q.Confirmed {
			enquiry.standing = standingOffer{}
		}
		found, work := s.seekReach(errand, e, from, enquiry.standing.sizing)
		return work, func() {
			if *into = found; found.sizing != nil {
				s.stand(&enquiry, found.sizing)
			}
			if from == q.Rest.From {
				s.keepReach(found)
			}
		}
	}})
}

// rest returns the section's answer. The reach is nil if it has planned no raise.
func (s *section) rest(e *shard.Event, span commitment.Span, planned *reach) SectionRest {
	rest := SectionRest{Transformer: s.firstTransformer(), Steps: e.Promised(s.index).Within(span), LeftOut: s.leftOut(e)}
	rest.Promised, rest.Unfit = rest.Steps.Lowest(span), rest.Steps.Over(commitment.Flat(span, s.owner.state.Resources(span, s.members...).Rated))
	rest.Drag, _ = e.Commitment(s.index).Drag.Within(span).Peak()
	if rest.Most = rest.Promised; planned != nil {
		rest.Most, rest.Takes, rest.From = commitment.Watts(planned.most), planned.takes, planned.from
	}
	return rest
}

// partOfTarget returns the most that the section has of an event's target.
func (s *section) partOfTarget(e *shard.Event) (most commitment.Watts) {
	if e.Target == nil { // only the order that is being tried has one
		return 0
	}
	if since := (commitment.Span{From: e.Target.From, Until: e.End}); s.owner.state.Unanswered(&e.Order, s.index).From > since.From {
		most, _ = e.Promised(s.index).Within(since).Peak()
		return most
	}
	// The cut was shortened to before the target began, and an extension goes by the part that it had.
	part := s.partIn(e.Target)
	most, _ = part.Over(e.Target.Span).Peak()
	return most
}

func (s *section) partIn(target *shard.Target) shard.TargetPart {
	for _, part := range target.Parts {
		if len(s.members) > 0 && part.Transformer == s.firstTransformer() {
			return part
		}
	}
	return shard.TargetPart{}
}

// mostToAdd bounds what the section may promise for minutes that an event gains after its target.
// Parts that peak in different minutes would add up to more than the target, so all go by its first deepest minute.
func (s *section) mostToAdd(id protocol.EventID) protocol.Watts {
	e := s.owner.state.Event(id)
	if e == nil || e.Target == nil {
		return math.MaxInt32
	}
	own := s.partIn(e.Target).Steps
	if len(own) == 0 {
		return math.MaxInt32
	}
	var all commitment.Profile
	for _, part := range e.Target.Parts {
		all = all.Plus(part.Over(e.Target.Span))
	}
	_, deepest := all.Peak()
	return narrow(own.At(deepest))
}

// stepsOfTarget returns the section's part of an event's target as a shape, or nil if it is the same in all minutes.
func (s *section) stepsOfTarget(e *shard.Event) (shape protocol.Schedule) {
	added, part := s.owner.state.Unanswered(&e.Order, s.index), e.Promised(s.index)
	if !added.Empty() {
		part = part.Plus(commitment.Flat(added, min(s.partOfTarget(e), commitment.Watts(s.mostToAdd(e.Event)))))
	}
	span := commitment.Span{From: e.Target.From, Until: max(added.From, added.Until)}
	part = part.Within(span)
	if most, _ := part.Peak(); most == part.Lowest(span) {
		return nil
	}
	shape = shape.Then(span.From, 0)
	for _, step := range part {
		shape = shape.Then(step.From, narrow(step.Watts))
	}
	return shape.Then(span.Until, protocol.Free)
}

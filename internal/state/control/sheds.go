package control

import (
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// A shed takes all that its transformer can give, so beside it another would add nothing, and only take part of its credit.
// A transformer's sheds therefore follow one another, with no gap.

// shedsOf returns a transformer's sheds that have any cut, by their starts. At format 4 they take no notice of each other.
func (s *State) shedsOf(transformer string) (sheds []*event) {
	if transformer == "" || !s.Level.Has(wire.Format5) {
		return nil
	}
	for _, e := range s.events {
		if e.order.Shed == transformer && e.decision != schema.Refused && e.latest().end > e.order.Start {
			sheds = append(sheds, e)
		}
	}
	slices.SortStableFunc(sheds, sooner)
	return sheds
}

// followSheds has a shed begin where those end that its transformer has already.
func (s *State) followSheds(call *Call, start protocol.Minute) error {
	end := start + protocol.Minute(call.DurationMin)
	for _, e := range s.shedsOf(call.Shed) {
		until := e.latest().end
		if e.order.Start > start || until <= start || end <= start {
			continue
		}
		if until >= end {
			return schema.Errorf(schema.Conflict, "transformer %s is being shed already, by event %d until %v; nothing was changed", call.Shed, e.order.Event, readable(until))
		}
		start, call.Start, call.DurationMin = until, until.Start().Time(), int(end-until)
	}
	return nil
}

// takeover returns the shed that waits behind one which has just been revised, as it would be called now. It is nil unless that begins sooner.
// A promise is for its own minutes, so it is a new event, which replaces the old as an amendment does.
func (s *State) takeover(revised *event, at protocol.Instant) *event {
	start := at.Minute() + 1
	for _, next := range s.shedsOf(revised.order.Shed) {
		if next.order.Event == revised.order.Event {
			next = revised
		}
		if next.order.Start <= start {
			start = max(start, next.latest().end)
			continue
		}
		call, called := next.call, next.revision(1)
		call.Start, call.DurationMin = start.Start().Time().UTC(), int(next.latest().end-start)
		e, err := call.eventAsDated(s, &Command{At: at, By: called.by, RequestID: called.requestID})
		if err != nil || next == revised && !s.Level.Has(wire.Format6) { // as when its transformer has no homes left
			return nil
		}
		e.order.Replaces, e.replacedRevision = next.order.Event, len(next.revisions)
		return e
	}
	return nil
}

// closeGap follows whatever may leave a gap among the sheds of an event's transformer. It returns the one that is to begin sooner, or zero.
func (s *State) closeGap(changed *event, at protocol.Instant) protocol.EventID {
	e := s.takeover(changed, at)
	if e == nil || s.freeze.Frozen && s.Level.Has(wire.Format6) {
		return 0
	}
	called := e.revision(1)
	s.enter(&Command{At: at, By: called.by, RequestID: called.requestID}, e)
	return e.order.Replaces
}

// closeGaps follows the end of a freeze.
func (s *State) closeGaps(at protocol.Instant) {
	for _, e := range s.events {
		if e.order.Shed != "" && e.order.Start > at.Minute() && s.Level.Has(wire.Format6) {
			s.closeGap(e, at)
		}
	}
}

// following returns the change for the event that its shed goes on as. No operator asked for that event, so none need know its id.
func (r *Revise) following(s *State) *Revise {
	change := *r
	for e := s.event(r.Event); e != nil && e.order.Shed != "" && e.replaced(); e = s.event(e.successor) {
		change.Event = e.successor
	}
	return &change
}

// resolved returns a command as it applies to the event that its shed goes on as, so that every check is of the event that it changes.
func (s *State) resolved(c *Command) *Command {
	if r, revises := c.Change.(*Revise); revises && s.Level.Has(wire.Format6) {
		c = new(*c)
		c.Change = r.following(s)
	}
	return c
}

// checkFormer refuses a change that is late for any event that its shed went by before.
// Each of those counted its revisions from 1, so a version that may be a stale one of theirs is refused too.
func (s *State) checkFormer(c *Command) error {
	r, revises := c.Change.(*Revise)
	if !revises {
		return nil
	}
	for id, last := r.Event, s.resolved(c).Change.(*Revise).Event; id != last; id = s.event(id).successor {
		had := schema.Version(s.event(s.event(id).successor).replacedRevision)
		if neverChanged := had == 1 && c.Expected == 1; c.Expected != 0 && c.Expected <= had+1 && !neverChanged { // being replaced is a revision too
			return schema.Errorf(schema.Conflict, "event %d has been changed, and goes on as event %d; nothing was changed, so read and change that one", id, last)
		}
		if err := s.checkStamp(c, subjectOfEvent(id)); err != nil {
			return err
		}
	}
	return nil
}

package control

import (
	"fmt"
	"slices"

	"northmere.example/rebound/internal/cluster/migrate/old/codec"
	"northmere.example/rebound/internal/cluster/migrate/old/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// maxRevisions bounds the changes to one event. A cancellation is always allowed.
const maxRevisions = 100

// Revise extends, shortens or cancels an event. It is durable once applied, and
// the shards then book new plans as their ledgers allow.
type Revise struct {
	Event  protocol.EventID
	ByMin  protocol.Minute
	Cancel bool
}

func (r *Revise) apply(s *State, c *Command) (Outcome, error) {
	revised, err := r.revised(s, c)
	if err != nil {
		return Outcome{}, err
	}
	e := s.event(r.Event)
	before := e.currentOrder()
	*e = *revised
	order := e.currentOrder()
	if order.Revision > before.Revision {
		for _, to := range e.Shards {
			s.send(c, to, &shard.Revise{Order: order})
		}
	}
	row := Action{Verb: schema.VerbShorten, Event: r.Event, Detail: fmt.Sprintf("the cut ends at %v instead of %v", readable(order.End), readable(before.End))}
	switch {
	case r.Cancel:
		row.Verb = schema.VerbCancel
	case r.ByMin > 0:
		row.Verb = schema.VerbExtend
	}
	if order.End == before.End {
		row.Detail = fmt.Sprintf("the end of the cut stays at %v", readable(order.End))
	}
	s.note(c, row)
	return Outcome{Event: r.Event, Revision: order.Revision}, nil
}

// revised returns a copy of the event with the change made.
func (r *Revise) revised(s *State, c *Command) (*Event, error) {
	e, err := s.findEvent(r.Event)
	if err != nil {
		return nil, err
	}
	now, before := c.At.Minute(), e.latest().End
	// The cut cannot end in the past, nor before it starts.
	soonest := min(max(now, e.Order.Start), before)
	end := max(before+r.ByMin, soonest)
	switch {
	case e.Decision == schema.Pending:
		return nil, schema.Errorf(schema.Unavailable, "event %d is still being decided; try again shortly", r.Event)
	case e.Decision == schema.Refused:
		return nil, schema.Errorf(schema.Conflict, "event %d was refused, so there is nothing to change", r.Event)
	case r.Cancel && e.cancelled():
		return e, nil
	case r.Cancel:
		end = soonest
	case e.cancelled() || now >= before || before <= e.Order.Start:
		return nil, schema.Errorf(schema.Conflict, "the cut of event %d is over; call a new event instead", r.Event)
	case r.ByMin > 0 && s.Freeze.Frozen:
		return nil, schema.Errorf(schema.Conflict, "new plans are frozen, so no event can be extended; unfreeze them first")
	case end > e.Order.Start+maxCut:
		return nil, schema.Errorf(schema.Invalid, "an event lasts at most %d minutes, so this one can be extended by %d", maxCut, e.Order.Start+maxCut-before)
	case len(e.Revisions) >= maxRevisions:
		return nil, schema.Errorf(schema.TooLarge, "event %d has been changed %d times, and can now only be cancelled", r.Event, maxRevisions-1)
	}
	revised := *e
	revised.Revisions = append(slices.Clone(e.Revisions), Revision{RequestID: c.RequestID, By: c.By, At: c.At, ByMin: r.ByMin, Cancel: r.Cancel, End: end})
	return &revised, nil
}

// Code implements codec.Coder.
func (r *Revise) Code(c *codec.Codec) {
	codec.Int(c, &r.Event)
	codec.Int(c, &r.ByMin)
	codec.Bool(c, &r.Cancel)
}

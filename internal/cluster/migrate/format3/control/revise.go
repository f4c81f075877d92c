package control

import (
	"fmt"
	"slices"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// maxRevisions bounds the changes to one event. A cancellation is always allowed.
const maxRevisions = 100

// Revise extends, shortens or cancels an event. It is durable once applied, and
// the shards then book new plans as their ledgers allow.
type Revise struct {
	Event  protocol.EventID `wire:"1"`
	ByMin  protocol.Minute  `wire:"2"`
	Cancel bool             `wire:"3"`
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
	s.orderChanged(e)
	if order.Revision > before.Revision {
		s.wantYield(e)
	}
	row := action{verb: schema.VerbShorten, event: r.Event, detail: fmt.Sprintf("the cut ends at %v instead of %v", readable(order.End), readable(before.End))}
	switch {
	case r.Cancel:
		row.verb = schema.VerbCancel
	case r.ByMin > 0:
		row.verb = schema.VerbExtend
	}
	if order.End == before.End {
		row.detail = fmt.Sprintf("the end of the cut stays at %v", readable(order.End))
	}
	if order.Revision == before.Revision {
		row.detail = "there was nothing to cancel"
	} else if !r.Cancel && e.cancelled() {
		row.detail = "no cut is left, so it is cancelled"
	}
	s.note(c, row)
	return Outcome{Event: r.Event, Revision: order.Revision}, nil
}

// revised returns a copy of the event with the change made.
func (r *Revise) revised(s *State, c *Command) (*event, error) {
	e, err := s.findEvent(r.Event)
	if err != nil {
		return nil, err
	}
	now, before := c.At.Minute(), e.latest().end
	// The cut cannot end in the past, nor before it starts.
	soonest := min(max(now, e.order.Start), before)
	end := max(before+r.ByMin, soonest)
	switch {
	case e.decision == schema.Pending:
		return nil, schema.Errorf(schema.Unavailable, "event %d is still being decided; try again shortly", r.Event)
	case e.decision == schema.Refused:
		return nil, schema.Errorf(schema.Conflict, "event %d was refused, so there is nothing to change", r.Event)
	case e.successor != 0:
		return nil, e.errContinued()
	case !r.Cancel && e.unconfirmed(now):
		return nil, schema.Errorf(schema.Conflict, "event %d has been suspended by a restore; confirm it first, or cancel it", r.Event)
	case r.Cancel && (e.cancelled() || now >= before && !e.latest().suspends):
		return e, nil
	case r.Cancel:
		end = soonest
	case e.cancelled():
		return nil, schema.Errorf(schema.Conflict, "event %d has been cancelled; call a new event instead", r.Event)
	case now >= before || before <= e.order.Start:
		return nil, schema.Errorf(schema.Conflict, "the cut of event %d is over; call a new event instead", r.Event)
	case r.ByMin > 0 && s.freeze.Frozen:
		return nil, schema.Errorf(schema.Conflict, "new plans are frozen, so no event can be extended; unfreeze them first")
	case end > e.order.Start+maxCut:
		return nil, schema.Errorf(schema.Invalid, "an event lasts at most %d minutes, so this one can be extended by %d", maxCut, e.order.Start+maxCut-before)
	case len(e.revisions) >= maxRevisions:
		return nil, schema.Errorf(schema.TooLarge, "event %d has been changed %d times, and can now only be cancelled", r.Event, maxRevisions-1)
	}
	revised := *e
	revised.revisions = append(slices.Clone(e.revisions), revision{requestID: c.RequestID, by: c.By, at: c.At, byMin: r.ByMin, cancel: r.Cancel, end: end})
	return &revised, nil
}

package control

import (
	"fmt"

	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Join adds to an event what sections have promised since it was answered: a shard that missed its decision, a feeder
// that is new, or any that a freeze or a doubted clock kept from answering an extension. Only the coordinator makes one.
//
//wire:kind 561
type Join struct {
	Event protocol.EventID `wire:"1"`
	// Revision is that of the order which the shards had all answered when they were asked. A later one makes it void.
	Revision int32 `wire:"2"`
	// Committed is all that sections have promised for the rest of the cut, so it is safe to repeat.
	Committed commitment.Profile `wire:"3"`
}

func (j *Join) apply(s *State, c *Command) (Outcome, error) {
	e := s.event(j.Event)
	if e == nil || int(j.Revision) != len(e.revisions) {
		return Outcome{}, nil
	}
	if untold := e.task().Untold(j.Committed); len(untold) > 0 {
		e.latest().joined = e.latest().joined.Plus(untold)
		more, from := untold.Peak()
		detail := fmt.Sprintf("%.1f kW more are promised from %v, by feeders that could not answer at first", more.KW(), readable(from))
		s.note(&Command{At: c.At, By: dispatcher}, action{verb: schema.VerbReassess, event: j.Event, detail: detail})
	}
	return Outcome{}, nil
}

// total tells the shards how much of the ask is left for homes that are enrolled later.
func (e *event) total(promised commitment.Watts) {
	asked := e.round().Asked()
	if e.order.Totalled, e.order.Lacking = true, asked-promised; 100*e.order.Lacking <= WholePct*asked {
		e.order.Lacking = 0
	}
}

// Untold returns what sections have promised beyond what the event lists, as far as it can be admitted. It is empty if that is no news.
func (t *Task) Untold(committed commitment.Profile) commitment.Profile {
	untold := committed.Over(committed.Over(t.Most)).Over(t.Promised)
	if peak, at := untold.Peak(); 100*peak <= WholePct*t.Promised.At(at) {
		return nil
	}
	return untold
}

// most returns what can be admitted: the ask for the call's minutes, and for an extension's no more than the event has had. A target takes the place of both.
func (e *event) most() commitment.Profile {
	if target := e.targetBefore(nil); target != nil {
		return commitment.Flat(commitment.Span{From: target.From, Until: e.latest().end}, target.Admitted)
	}
	called := e.order.Cut()
	for i := range e.revisions {
		called.Until = min(called.Until, e.revisions[i].end)
	}
	if round := e.round(); round.shaped() {
		had := e.lastStepOn(e.revision(1).offer.Shaped).Within(commitment.Span{From: e.order.Start, Until: e.latest().end})
		if e.asShown {
			return had
		}
		return had.Plus(round.Shape().Within(called).Over(had))
	}
	had, _ := e.promised().Peak()
	had = max(had, e.revision(1).offer.Firm)
	extended := commitment.Span{From: called.Until, Until: e.latest().end}
	if e.asShown {
		return commitment.Flat(called, had).Plus(commitment.Flat(extended, had))
	}
	return commitment.Flat(called, max(had, e.round().Asked())).Plus(commitment.Flat(extended, had))
}

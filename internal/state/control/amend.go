package control

import (
	"cmp"
	"fmt"
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Amend changes the start or the ask of an event that has yet to begin. A promise is for its own minutes, so the change is
// decided as a new call, planned as if the old were not there. The entry that admits the new event cancels the old, and a refusal leaves that standing.
//
//wire:kind 951 needs5
type Amend struct {
	Event protocol.EventID `wire:"1"`
	To    schema.Amendment `wire:"2"`
	// ShownKW is as in a call.
	ShownKW *float64 `wire:"3"`
}

// AmendCommand returns the command for an operator's amendment. The host sets its time.
func AmendCommand(by string, id protocol.EventID, change schema.ChangeRequest) *Command {
	return &Command{By: by, RequestID: change.RequestID, Change: &Amend{Event: id, To: *change.Amend, ShownKW: change.ShownKW}}
}

func (k *Amend) apply(s *State, c *Command) (Outcome, error) {
	e, err := k.replacement(s, c)
	if err = cmp.Or(err, s.checkPending()); err != nil {
		return Outcome{}, err
	}
	return s.enter(c, e), nil
}

// ConsiderAmendment tries a command from AmendCommand without making it.
func (s *State) ConsiderAmendment(c *Command) (Trial, error) {
	e, err := c.Change.(*Amend).replacement(s, c)
	if err = cmp.Or(s.checkTimely(c), err); err != nil {
		return Trial{}, err
	}
	return e.trial(), nil
}

// replacement returns the event that would take the old one's place, which has no id yet.
func (k *Amend) replacement(s *State, c *Command) (*event, error) {
	old, err := s.findEvent(k.Event)
	switch {
	case err != nil:
		return nil, err
	case old.decision == schema.Pending || slices.ContainsFunc(s.events, func(e *event) bool { return e.decision == schema.Pending && e.order.Replaces == k.Event }):
		return nil, schema.Errorf(schema.Unavailable, "event %d, or a change to it, is still being decided; try again shortly", k.Event)
	case old.successor != 0:
		return nil, old.errContinued()
	case old.decision == schema.Refused || old.cancelled() || old.latest().suspends || old.order.Shed != "":
		return nil, schema.Errorf(schema.Conflict, "event %d has no cut to come that could be changed; call a new event instead", k.Event)
	case !old.amendable(c.At.Minute()):
		return nil, schema.Errorf(schema.Conflict, "event %d begins within %d minutes or has begun, so only its end can be changed", k.Event, shard.Notice)
	}
	call := Call{Call: amended(s.callAgain(old).Call, int(old.latest().end-old.order.Start), k.To)}
	if call.MinKW+call.MinKWPerHome == 0 && s.Level.Has(wire.Format7) {
		s.keepMinimum(&call, old)
	}
	call.RequestID, call.ShownKW = c.RequestID, k.ShownKW
	e, err := call.event(s, c)
	if err == nil {
		e.order.Replaces, e.replacedRevision, e.series = k.Event, len(old.revisions), old.series
	}
	return e, err
}

// keepMinimum gives an amended call the old event's minimum, or its own ask if that is now less.
func (s *State) keepMinimum(call *Call, old *event) {
	call.MinKW, call.MinKWPerHome = old.call.MinKW, old.call.MinKWPerHome
	reach, _ := s.reachOf(*call) // the call is checked next
	if flat, _ := (Round{Call: call.Call, Homes: reach.Homes}).Flattened(commitment.Offer{}); flat.Minimum() > flat.Asked() {
		call.MinKW, call.MinKWPerHome = flat.Asked().KW(), 0
	}
}

// amendable reports whether new plans could still reach homes before the cut begins.
func (e *event) amendable(now protocol.Minute) bool { return now+shard.Notice <= e.order.Start }

// amended returns a call, whose cut now has a length, with an amendment made.
func amended(call schema.Call, length int, to schema.Amendment) schema.Call {
	if !to.Start.IsZero() {
		call.Start = to.Start
	}
	asks := to.AskKW > 0 || to.AskKWPerHome > 0 || len(to.Shape) > 0
	if asks || to.MinKW > 0 || to.MinKWPerHome > 0 {
		call.MinKW, call.MinKWPerHome = to.MinKW, to.MinKWPerHome
	}
	if call.DurationMin = cmp.Or(to.DurationMin, length); !asks {
		call.Shape = reshaped(call.Shape, 0, call.DurationMin)
		return call
	}
	if call.AskKW, call.AskKWPerHome, call.Shape = to.AskKW, to.AskKWPerHome, to.Shape; len(to.Shape) > 0 {
		call.DurationMin = to.DurationMin
	}
	return call
}

// reshaped returns a shape's minutes from one up to another, counted from its start. Its last step lasts as long as need be.
func reshaped(shape []schema.AskStep, from, until int) (part []schema.AskStep) {
	at := 0
	for i, step := range shape {
		end := at + step.ForMin
		if i == len(shape)-1 {
			end = until
		}
		if step.ForMin = min(end, until) - max(at, from); step.ForMin > 0 {
			part = append(part, step)
		}
		at = end
	}
	return part
}

// checkReplaced refuses an event that has just been decided, if the one that it would replace has changed or begun meanwhile.
func (s *State) checkReplaced(e *event, now protocol.Minute) {
	if e.order.Replaces == 0 {
		return
	}
	switch old := s.event(e.order.Replaces); {
	case old == nil || old.decision == schema.Refused || len(old.revisions) != e.replacedRevision:
		e.decision, e.reason = schema.Refused, fmt.Sprintf("Event %d was changed while this was being decided.", e.order.Replaces)
	case now >= old.order.Start:
		e.decision, e.reason = schema.Refused, fmt.Sprintf("Event %d began while this was being decided.", e.order.Replaces)
	case e.decision == schema.Refused:
		e.reason += fmt.Sprintf(" Event %d stands as it was.", e.order.Replaces)
	}
}

// cancelReplaced follows the decision of an event.
func (s *State) cancelReplaced(e *event, at protocol.Instant) {
	old := s.event(e.order.Replaces)
	if old == nil || e.decision == schema.Refused {
		return
	}
	called := e.revision(1)
	old.successor = e.order.Event
	old.revisions = append(old.revisions, revision{requestID: called.requestID, by: called.by, at: at, cancel: true, end: old.order.Start})
	s.orderChanged(old)
	s.wantYield(old)
	why := "its start or ask was changed"
	if old.order.Shed != "" && s.Level.Has(wire.Format6) {
		why = "the emergency cut before it ended early, so it begins sooner"
	}
	s.note(&Command{At: at, By: called.by, RequestID: called.requestID},
		action{verb: schema.VerbCancel, event: old.order.Event, detail: fmt.Sprintf("%s, and it goes on as event %d", why, e.order.Event)})
}

// replaced reports whether an amendment has taken the event's place.
func (e *event) replaced() bool { return e.successor != 0 && !e.latest().suspends && e.latest().cancel }

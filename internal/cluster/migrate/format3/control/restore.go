package control

import (
	"fmt"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// suspendedEnd returns when the cut of a suspended event was to end, or zero for any other.
func (e *event) suspendedEnd() protocol.Minute {
	if r := e.latest(); r.suspends {
		return r.end - r.byMin
	}
	return 0
}

// unconfirmed reports whether an event waits for a Confirm.
func (e *event) unconfirmed(now protocol.Minute) bool {
	return e.successor == 0 && e.suspendedEnd() > now+1
}

// explainSuspension adds to the view of an event that a restore suspended.
func (e *event) explainSuspension(view *schema.Event, now protocol.Minute) {
	switch view.ContinuedAs = e.successor; {
	case !e.latest().suspends:
	case e.successor != 0:
		view.Reason = fmt.Sprintf("It was confirmed after a restore, and goes on as event %d.", e.successor)
	case e.unconfirmed(now):
		view.Unconfirmed, view.UnconfirmedEnd = true, e.suspendedEnd().Start().Time()
		view.Reason = "It had not begun when the restored backup was taken, and may have been cancelled since. It cuts nobody until it is confirmed."
	default:
		view.Reason = "It had not begun when the restored backup was taken, and was not confirmed."
	}
}

// Confirm calls what is left of a suspended event, as a new one. The old one's plans
// have been withdrawn and its room may have been taken, so its promise has to be made afresh.
type Confirm struct {
	Event protocol.EventID `wire:"1"`
}

func (k *Confirm) apply(s *State, c *Command) (Outcome, error) {
	e, err := s.findEvent(k.Event)
	switch {
	case err != nil:
		return Outcome{}, err
	case e.successor != 0:
		return Outcome{}, e.errContinued()
	case !e.unconfirmed(c.At.Minute()):
		return Outcome{}, schema.Errorf(schema.Conflict, "event %d is not waiting to be confirmed; call a new event instead", k.Event)
	}
	call, start := e.call, max(e.order.Start, c.At.Minute()+1)
	call.RequestID, call.Start, call.DurationMin = c.RequestID, start.Start().Time(), int(e.suspendedEnd()-start)
	outcome, err := call.apply(s, c)
	if err == nil {
		e.successor, s.event(outcome.Event).predecessor = outcome.Event, k.Event
		s.note(c, action{verb: schema.VerbCall, event: k.Event, detail: fmt.Sprintf("confirmed after a restore, as event %d", outcome.Event)})
	}
	return outcome, err
}

func (e *event) errContinued() error {
	return schema.Errorf(schema.Conflict, "event %d has been confirmed, and goes on as event %d", e.order.Event, e.successor)
}

// refusedConfirmation lets the event that a refused one was to continue be confirmed again.
func (s *State) refusedConfirmation(refused *event) {
	if e := s.event(refused.predecessor); e != nil {
		e.successor = 0
	}
}

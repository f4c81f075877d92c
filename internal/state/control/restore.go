package control

import (
	"fmt"
	"slices"
	"strings"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// restorer signs what a restore or a forced gate does.
const restorer = "restore"

// Restore prepares a state read from a backup to run again, in a higher generation.
// The host must apply an Overrule to every shard before any of them has an owner.
func (s *State) Restore(generation uint32, now protocol.Instant) {
	for _, e := range s.events {
		e.restored = e.restored || e.order.Start > s.LastKnown().Minute()
	}
	s.goBack(generation, now, "The cluster was restored from a backup taken before it was decided.")
	// Nothing tells a drill from the real thing, and a drill must wake nobody.
	s.webhookDropped = s.webhookDropped || s.settings.AlarmWebhook != ""
	s.settings.AlarmWebhook = ""
	s.notices.silence()
	s.signOn.sessions = table[SignIn, *SignIn]{} // some may have been ended since
	s.spareRecord(now)
	for i := range s.protections {
		s.protections[i].restoredAt = now.Minute()
	}
	s.touch(subject{kind: settingsSubject})
	s.note(&Command{At: now, By: restorer}, action{verb: schema.VerbAdmin, detail: "restored the cluster from a backup"})
}

// Suspend follows Restore. It takes back the cut of each event that had not begun when the backup
// was taken, since that may have been cancelled since. A Confirm calls it again.
// It takes the whole cut, since no time is known yet. DateSuspensions gives back the minutes that have passed.
func (s *State) Suspend(taken, now protocol.Instant) {
	s.lastBackup = max(s.lastBackup, taken)
	s.books.restoredFrom = taken.Minute()
	for _, e := range s.events {
		if start := e.order.Start; e.phase(taken.Minute()) == schema.Scheduled {
			e.revisions = append(e.revisions, revision{by: restorer, at: now, byMin: start - e.latest().end, end: start, suspends: true})
			s.undated = append(s.undated, suspension{e.order.Event, int32(len(e.revisions))})
			s.orderChanged(e)
			s.note(&Command{At: now, By: restorer}, action{verb: schema.VerbShorten, event: e.order.Event, detail: "it had not begun when the backup was taken, so it cuts nobody until it is confirmed"})
		}
	}
	s.desired.seal()
}

// suspension names the revision with which a restore suspended an event.
type suspension struct {
	event    protocol.EventID `wire:"1"`
	revision int32            `wire:"2"`
}

// SuspensionsUndated reports whether a DateSuspensions is due. No shard withdraws a plan until then.
func (s *State) SuspensionsUndated() bool { return len(s.undated) > 0 }

// DateSuspensions ends each suspended cut when the restored cluster first runs on a time that it is sure of. Homes have followed their
// plans until then. As with a cancel, those minutes stay part of the cut, to be paid for and recovered from. Only the coordinator makes one.
//
//wire:kind 550
type DateSuspensions struct{}

func (*DateSuspensions) apply(s *State, c *Command) (Outcome, error) {
	for _, undated := range s.undated {
		e := s.event(undated.event)
		r := e.revision(undated.revision)
		planned := r.wholeEnd()
		at := c.At
		if last := e.latest(); last.cancel { // cancelled minutes are not settled, even if no home has heard of it
			at = min(at, last.at)
		}
		end := e.soonestEnd(at.Minute(), planned)
		if next := s.event(e.successor); next != nil {
			end = min(end, next.order.Start)
		}
		r.at, r.byMin = at, end-planned
		for number := undated.revision; int(number) <= len(e.revisions); number++ {
			e.revision(number).end = end
		}
		if s.wantYield(e); end > e.order.Start {
			detail := fmt.Sprintf("homes followed their plans for the first %s, which stay part of the cut", schema.Count(int(end-e.order.Start), "minute"))
			s.note(&Command{At: c.At, By: restorer}, action{verb: schema.VerbAdmin, event: e.order.Event, detail: detail})
		}
	}
	s.undated = nil
	return Outcome{}, nil
}

// DateDoubt returns what follows a shard's Overrule, once no suspension is undated.
func (s *State) DateDoubt(id grid.Shard) *shard.DateDoubt {
	d := new(shard.DateDoubt)
	for _, e := range s.events {
		if slices.ContainsFunc(e.revisions, func(r revision) bool { return r.suspends }) && slices.Contains(e.audience(), id) {
			d.Suspended = append(d.Suspended, e.verdict())
		}
	}
	return d
}

// LastKnown returns the latest time in the state. It stands in for that of a backup which has none.
func (s *State) LastKnown() protocol.Instant {
	if len(s.actions) == 0 {
		return s.swept
	}
	return max(s.swept, s.actions[len(s.actions)-1].at)
}

// wholeEnd returns a revision's end, with the minutes that it has only suspended.
func (r *revision) wholeEnd() protocol.Minute {
	if r.suspends {
		return r.end - r.byMin
	}
	return r.end
}

// suspendedEnd returns when the cut of a suspended event was to end, or zero for any other.
func (e *event) suspendedEnd() protocol.Minute {
	if r := e.latest(); r.suspends {
		return r.wholeEnd()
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
	case e.replaced() && e.order.Shed != "":
		view.Reason = fmt.Sprintf("The emergency cut before it ended early, so it begins sooner, and goes on as event %d.", e.successor)
	case e.replaced():
		view.Reason = fmt.Sprintf("Its start or ask was changed, and it goes on as event %d.", e.successor)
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
//
//wire:kind 90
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
	call, start := s.callAgain(e), max(e.order.Start, c.At.Minute()+1)
	call.RequestID, call.Start, call.DurationMin = c.RequestID, start.Start().Time(), int(e.suspendedEnd()-start)
	call.Shape = reshaped(call.Shape, int(start-e.order.Start), int(e.suspendedEnd()-e.order.Start))
	outcome, err := call.apply(s, c)
	if err == nil {
		e.successor, s.event(outcome.Event).predecessor = outcome.Event, k.Event
		if s.Level.Has(wire.Format6) {
			s.event(outcome.Event).order.Continues = k.Event
		}
		s.noteUnsettled(c, action{verb: schema.VerbCall, event: k.Event})
	}
	return outcome, err
}

func (e *event) errContinued() error {
	if e.replaced() {
		return schema.Errorf(schema.Conflict, "event %d has been amended, and goes on as event %d", e.order.Event, e.successor)
	}
	return schema.Errorf(schema.Conflict, "event %d has been confirmed, and goes on as event %d", e.order.Event, e.successor)
}

// settleConfirmation records how the confirming of an event has ended. After a refusal, it can be confirmed again.
func (s *State) settleConfirmation(decided *event) {
	e := s.event(decided.predecessor)
	if e == nil {
		return
	}
	detail := fmt.Sprintf("confirmed after a restore, as event %d", decided.order.Event)
	if decided.decision == schema.Refused {
		e.successor, detail = 0, fmt.Sprintf("tried to confirm it after a restore, as event %d, which was refused", decided.order.Event)
	}
	s.settle(func(row *action) bool {
		if row.event == e.order.Event {
			row.detail = detail
		}
		return row.event == e.order.Event
	})
}

// RestoreAlarms lists what a restore has left for operators to do.
func (s *State) RestoreAlarms(now protocol.Minute) (alarms []schema.Alarm) {
	for _, e := range s.events {
		if id := e.order.Event; e.unconfirmed(now) {
			alarms = append(alarms, schema.Alarm{
				ID: fmt.Sprint("event_unconfirmed:", id), Code: "event_unconfirmed", Severity: schema.Critical,
				Message: fmt.Sprintf("Event %d had not begun when the restored backup was taken, so it cuts nobody. Confirm it if it is still wanted, or cancel it.", id),
			})
		}
	}
	if orders := s.restoredOrders(now); len(orders) > 0 {
		alarms = append(alarms, schema.Alarm{
			ID: "orders_restored", Code: "orders_restored", Severity: schema.Warning,
			Message: fmt.Sprintf("These protection orders stand as the restored backup had them: %s. End any that had been ended since, and give again any that had been given since.", strings.Join(orders, ", ")),
		})
	}
	if s.webhookDropped {
		alarms = append(alarms, schema.Alarm{
			ID: "webhook_dropped", Code: "webhook_dropped", Severity: schema.Warning,
			Message: "The restore turned the alarm webhook off, so nobody is told of alarms. Unless this is a drill, set it again.",
		})
	}
	return alarms
}

// restoredOrders numbers the open orders that a restore brought back in the last day. Unlike events they
// are not suspended, since a transformer may depend on them.
func (s *State) restoredOrders(now protocol.Minute) (numbers []string) {
	for i := range s.protections {
		if row := &s.protections[i]; row.endedBy == "" && row.order.Until > now && row.restoredAt > now-protocol.Horizon {
			numbers = append(numbers, fmt.Sprint(row.order.ID))
		}
	}
	return numbers
}

package openadr

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	// eventPrefix is followed by the request id of the call that the document led to.
	eventPrefix = "openadr/events/"
	// immediateNotice is the time that devices are given to store a plan for an event that starts "now".
	immediateNotice = 3 * time.Minute
	// honouredShare of a setpoint must be admitted. The rest allows for rounding in the plans.
	honouredShare = 0.99
)

// linked is what a client last sent, and the dispatcher's event that came of it.
type linked struct {
	sent   eventRequest
	actual schema.Event
}

func (l linked) key() string { return eventPrefix + l.actual.Call.RequestID }

// origin returns what "now" meant in a body that led to this event.
func (l linked) origin(sent eventRequest) time.Time {
	epoch := time.Unix(0, 0)
	asked, _ := signalOf(sent, epoch)
	if wait := asked.start.Sub(epoch); wait >= 0 && wait < 365*24*time.Hour { // no event that gives its start is then
		return l.actual.Call.Start.Add(-wait)
	}
	return time.Time{}
}

// view is the event as sent, with its span put right if it started "now" or has been changed elsewhere.
func (l linked) view() event {
	view := event{metadata{fmt.Sprint(l.actual.ID), l.actual.CalledAt, l.actual.CalledAt, "EVENT"}, l.sent}
	if n := len(l.actual.Changes); n > 0 {
		view.Modified = l.actual.Changes[n-1].At
	}
	asked, _ := signalOf(l.sent, time.Unix(0, 0)) // no event starts then
	if start := l.actual.Call.Start; asked.value > 0 && (!asked.start.Equal(start) || !asked.end.Equal(l.actual.End)) {
		view.Duration, view.Period = "", periodOf(start, max(l.actual.End.Sub(start), 0))
		view.Intervals = []interval{{Payloads: []valuesMap{payloadOf(asked.payload, asked.value)}}}
	}
	return view
}

// events returns those that were called through OpenADR and not deleted, oldest first.
func (s *server) events(ctx context.Context) ([]linked, error) {
	documents, err := load[eventRequest](ctx, s.backend, eventPrefix)
	if err != nil {
		return nil, err
	}
	all, err := s.backend.Events(ctx)
	var events []linked
	for _, actual := range slices.Backward(all) {
		if sent, ok := documents[eventPrefix+actual.Call.RequestID]; ok && actual.Decision != schema.Refused {
			events = append(events, linked{sent, actual})
		}
	}
	return events, err
}

func (s *server) event(ctx context.Context, id string) (linked, error) {
	events, err := s.events(ctx)
	if i := slices.IndexFunc(events, func(e linked) bool { return fmt.Sprint(e.actual.ID) == id }); i >= 0 {
		return events[i], nil
	}
	return linked{}, cmp.Or[error](err, schema.Errorf(schema.NotFound, "there is no event %.130q", id))
}

func (s *server) searchEvents(ctx context.Context, r request) ([]event, error) {
	events, err := s.events(ctx)
	if err != nil {
		return nil, err
	}
	onlyActive, err := strconv.ParseBool(cmp.Or(r.URL.Query().Get("active"), "false"))
	if err != nil {
		return nil, invalid("active must be true or false")
	}
	var found []event
	for _, e := range events {
		timely := !onlyActive || s.isOpen(e.actual)
		if timely && r.matches("programID", e.sent.ProgramID) && r.matches("targets", e.sent.Targets...) {
			found = append(found, e.view())
		}
	}
	return page(r, found)
}

// isOpen reports whether some of an event's cut is still to come.
func (s *server) isOpen(e schema.Event) bool {
	return e.Unconfirmed || e.ContinuedAs != 0 || e.Decision != schema.Refused && !e.Cancelled && e.End.After(s.backend.Now())
}

func (s *server) readEvent(ctx context.Context, r request) (event, error) {
	found, err := s.event(ctx, r.PathValue("id"))
	return found.view(), err
}

func (s *server) createEvent(ctx context.Context, r request) (event, error) {
	var created linked
	if err := r.decode(&created.sent); err != nil {
		return event{}, err
	}
	call, err := s.callFor(ctx, created.sent)
	if err != nil {
		return event{}, err
	}
	if call, err = s.identify(ctx, call, created.sent); err != nil {
		return event{}, err
	}
	created.actual = schema.Event{Call: call, End: call.Start.Add(time.Duration(call.DurationMin) * time.Minute)}
	err = s.unlessClashing(ctx, r.by, created, func() error { return s.call(ctx, r.by, &created) })
	return created.view(), err
}

// call makes the dispatcher's event, and puts it in l.
func (s *server) call(ctx context.Context, by string, l *linked) (err error) {
	// Stored first: a crash in between must leave an unused document, never an event that its caller cannot see.
	key := l.key()
	if err := s.store(ctx, by, key, l.sent); err != nil {
		return err
	}
	if l.actual, err = s.backend.Call(ctx, by, l.actual.Call); err == nil && l.actual.Decision == schema.Refused {
		err = schema.Errorf(schema.Conflict, "the event was refused, and no home is affected: %s", l.actual.Reason)
	}
	if schema.CodeOf(err) == schema.Invalid || l.actual.Decision == schema.Refused {
		_ = s.backend.PutDocument(ctx, by, key, nil) // one that stays is never listed
	}
	return err
}

// callFor translates an event. Targets are its scope, and default to its program's.
func (s *server) callFor(ctx context.Context, sent eventRequest) (schema.Call, error) {
	now := s.backend.Now()
	soonest := now.Add(immediateNotice).Truncate(time.Minute)
	asked, err := signalOf(sent, soonest)
	if !asked.start.Before(now) {
		soonest = now // only an event that has begun is put off
	}
	if err == nil {
		asked, err = asked.cut(soonest)
	}
	switch {
	case err != nil:
		return schema.Call{}, err
	case asked.value == 0:
		return schema.Call{}, invalid("the event asks for nothing; give it an interval with a duration and a value above 0")
	case !asked.end.After(asked.start):
		return schema.Call{}, invalid("the event is over, or will be before devices can hear of it")
	case utf8.RuneCountInString(sent.Name) > maxNameLength:
		return schema.Call{}, invalid("eventName may have %d characters", maxNameLength)
	}
	program, err := s.program(ctx, sent.ProgramID)
	if schema.CodeOf(err) == schema.NotFound {
		err = invalid("programID: %v", err)
	}
	if err != nil {
		return schema.Call{}, err
	}
	call := schema.Call{Name: sent.Name, Scope: sent.Targets, Start: asked.start, DurationMin: int(asked.end.Sub(asked.start).Minutes())}
	if len(call.Scope) == 0 {
		call.Scope = program.Targets
	}
	homes, err := s.homesIn(ctx, call.Scope)
	call.AskKWPerHome = asked.value * kwPerHomePerLevel
	if asked.payload == payloadRelative {
		// The standard has no answer that means "less than you asked", so a setpoint is met or refused.
		call.AskKWPerHome = asked.value / float64(max(homes, 1))
		call.MinKWPerHome = honouredShare * call.AskKWPerHome
	}
	return call, err
}

// identify gives a call its request id. The standard has none, and overlapping
// asks add up, so the same body counts as a retry while its event is open.
func (s *server) identify(ctx context.Context, call schema.Call, sent eventRequest) (schema.Call, error) {
	body, err := json.Marshal(sent)
	if err != nil {
		return call, err
	}
	digest := sha256.Sum256(body)
	prefix := fmt.Sprintf("openadr-%x-", digest[:12])
	all, err := s.backend.Events(ctx)
	// The id names the last such event. A count of them would repeat once retention dropped one.
	var last protocol.EventID
	for _, e := range all {
		if strings.HasPrefix(e.Call.RequestID, prefix) {
			if s.isOpen(e) {
				return e.Call, nil
			}
			last = max(last, e.ID)
		}
	}
	call.RequestID = fmt.Sprint(prefix, "after-", last)
	return call, err
}

func (s *server) updateEvent(ctx context.Context, r request) (event, error) {
	current, err := s.event(ctx, r.PathValue("id"))
	if err != nil {
		return event{}, err
	}
	var sent eventRequest
	if err := r.decode(&sent); err != nil {
		return event{}, err
	}
	sent = current.sent.updatedBy(sent)
	change, err := current.changeTo(sent)
	if err != nil {
		return event{}, err
	}
	write := func() error { return s.update(ctx, r.by, &current, sent, change) }
	if change.Cancel || change.ByMin <= 0 && samePriority(sent.Priority, current.sent.Priority) {
		err = write()
	} else {
		proposed := linked{sent, current.actual}
		proposed.actual.End = current.actual.End.Add(time.Duration(change.ByMin) * time.Minute)
		err = s.unlessClashing(ctx, r.by, proposed, write)
	}
	return current.view(), err
}

// update turns l into sent. A cancelled event keeps its level, and its span then ends at the cancel.
func (s *server) update(ctx context.Context, by string, l *linked, sent eventRequest, change schema.ChangeRequest) (err error) {
	if l.actual, err = s.apply(ctx, by, l.actual, change); err != nil || change.Cancel {
		return err
	}
	l.sent = sent
	return s.store(ctx, by, l.key(), sent)
}

// apply makes a change, unless there is nothing left for it to do.
func (s *server) apply(ctx context.Context, by string, e schema.Event, change schema.ChangeRequest) (schema.Event, error) {
	if change.ByMin == 0 && (!change.Cancel || !s.isOpen(e)) {
		return e, nil
	}
	if change.Cancel && e.ContinuedAs != 0 { // the caller knows nothing of the restore
		all, err := s.backend.Events(ctx)
		if at := slices.IndexFunc(all, func(next schema.Event) bool { return next.ID == e.ContinuedAs }); at >= 0 {
			_, err = s.apply(ctx, by, all[at], change)
		}
		return e, err
	}
	// Two copies of one update see the same revision, and so make one change.
	change.RequestID = fmt.Sprintf("openadr-%d-%d-%d", e.ID, e.Revision, change.ByMin)
	result, err := s.backend.Change(ctx, by, e.ID, change)
	return result.Event, err
}

func (s *server) deleteEvent(ctx context.Context, r request) (event, error) {
	deleted, err := s.event(ctx, r.PathValue("id"))
	if err != nil {
		return event{}, err
	}
	if _, err := s.apply(ctx, r.by, deleted.actual, schema.ChangeRequest{Cancel: true}); err != nil {
		return event{}, err
	}
	return deleted.view(), s.backend.PutDocument(ctx, r.by, deleted.key(), nil)
}

package vtn

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/base/durable"
	"northmere.example/rebound/protocol"
)

// offerTime is how long a change waits for the client to poll. After that it could land too late, so it is dropped.
const offerTime = protocol.OneMinute

// state is what the client has been told.
type state struct {
	// Registration is empty until the client has registered.
	Registration string `json:"registration,omitempty"`
	// Stale says that the client may have been told more.
	Stale bool `json:"stale,omitempty"`
	// Partial says that the last distribution was made while it was stale, so the client may lack holds that are booked.
	Partial bool `json:"partial,omitempty"`
	// Wanted has the reports to ask for, until the client has said that it will send them.
	Wanted []wantedReport `json:"wanted,omitempty"`
	// Asked has, by resource, a bit for each quantity that the client has been asked for.
	Asked map[string]uint8 `json:"asked"`
	// Events are by resource.
	Events map[string][]*event `json:"events"`
	// Told has, by resource, the holds that have lately been distributed.
	Told map[string][]protocol.Hold `json:"told"`
	// Lowest is by resource too. It is stored within lowestWait of a change.
	Lowest map[string]lowest `json:"lowest"`

	// receivedAt is the time of the last distribution that the client is known to have received.
	receivedAt protocol.Instant
}

type event struct {
	ID string `json:"id"`
	// Told is as it was last distributed. It is nil until then, and Answered once the client has opted in to it.
	Told     *terms `json:"told"`
	Answered bool   `json:"answered,omitempty"`
	// First is the modification in which those terms were first distributed, and Had the last that the client opted in to, or nil.
	First uint32 `json:"first,omitempty"`
	Had   *terms `json:"had,omitempty"`
	// Latest is the latest end that the thermostat may have.
	Latest protocol.Minute `json:"latest,omitempty"`
	// Rebuilt says that the client may have had other terms for it, or the same hold under another id.
	Rebuilt bool `json:"rebuilt,omitempty"`
	// Gone says that it is no longer distributed. It is kept for a day, since a resident's opt-out may come late. DismissedAt is the time of that, or zero.
	Gone        bool             `json:"gone,omitempty"`
	DismissedAt protocol.Instant `json:"dismissed_at,omitempty"`

	// next is a change that is yet to be distributed, or nil. ToldAt is when Told first was, or zero if that is not known.
	next   *terms
	toldAt protocol.Instant
}

// terms are one modification of an event.
type terms struct {
	Number    uint32           `json:"number"`
	At        protocol.Instant `json:"at"`
	Version   protocol.Version `json:"version"`
	Hold      protocol.Hold    `json:"hold"`
	Cancelled bool             `json:"cancelled,omitempty"`
	// LandBy is the minute from which a cancellation has no booking, or zero if it is wanted however late.
	LandBy protocol.Minute `json:"land_by,omitempty"`
}

// lateBy reports whether it is a cancellation that would have no booking if it landed some minutes from now.
func (t *terms) lateBy(now protocol.Instant, takes protocol.Minute) bool {
	return t.Cancelled && t.LandBy != 0 && now.Minute()+takes >= t.LandBy && now.Minute() < t.Hold.Until
}

func emptyState() state {
	return state{Asked: map[string]uint8{}, Events: map[string][]*event{}, Told: map[string][]protocol.Hold{}, Lowest: map[string]lowest{}}
}

var errDamaged = errors.New("it is damaged")

// load gives a stale state for a file that is missing, and also with errDamaged.
func (s *state) load(path string) error {
	*s = emptyState()
	text, err := os.ReadFile(path)
	if s.Stale = errors.Is(err, fs.ErrNotExist); s.Stale {
		return nil
	} else if err != nil {
		return err
	}
	if err := json.Unmarshal(durable.SoundCopy(text), s); err != nil {
		*s = emptyState()
		s.Stale = true
		return fmt.Errorf("%w: %w", errDamaged, err)
	}
	for resource, events := range s.Events {
		s.Events[resource] = slices.DeleteFunc(events, func(e *event) bool { return e.Told == nil })
		for _, e := range s.Events[resource] {
			if e.Latest == 0 {
				e.complete(s.Told[resource])
			}
		}
	}
	return nil
}

// complete works out what version 0.8 did not store of an event.
func (e *event) complete(told []protocol.Hold) {
	if e.First, e.Latest = e.Told.Number, e.Told.Hold.Until; e.Answered {
		e.Had = e.Told
		return
	}
	for _, h := range told {
		e.Latest = max(e.Latest, h.Until)
	}
	if e.Told.Cancelled && e.Told.At.Minute() < e.Told.Hold.From {
		e.Told.LandBy = e.Told.Hold.From
	}
}

// live returns a resource's events that the client has or may have. It drops the changes that have waited too long.
func (s *state) live(resource string, now protocol.Instant) (live []*event) {
	events := slices.DeleteFunc(s.Events[resource], func(e *event) bool {
		if e.Gone = e.Gone || e.Told != nil && now.Minute() >= e.Latest; e.next != nil && (e.Gone || now.Sub(e.next.At) > offerTime || e.next.lateBy(now, protocol.WriteTime)) {
			e.next = nil
		}
		if !e.Gone && (e.Told != nil || e.next != nil) {
			live = append(live, e)
			return false
		}
		return e.Told == nil || now.Minute() >= e.Latest+protocol.Horizon
	})
	if s.Events[resource] = events; len(events) == 0 {
		delete(s.Events, resource)
	}
	return live
}

func (e *event) entry() device.Entry {
	if e.Told == nil {
		return device.Entry{Version: e.next.Version, Hold: e.next.Hold, Ref: e.ID}
	}
	hold := e.Told.Hold
	hold.Until = e.Latest
	return device.Entry{Version: e.Told.Version, Hold: hold, Ref: e.ID}
}

// view returns the holds that a resource has, or may have while the client has a change to answer.
func (s *state) view(resource string, now protocol.Instant) *device.View {
	// No write waits for a thermostat that is away, since no view is sure until the client has answered it.
	v := &device.View{Online: protocol.Hour, Tells: true, Lowest: s.Lowest[resource].ofWeek()}
	for _, e := range s.live(resource, now) {
		v.Entries, v.Unsure = append(v.Entries, e.entry()), v.Unsure || e.next != nil || !e.Answered
	}
	for _, e := range s.Events[resource] {
		if e.DismissedAt != 0 {
			v.Dismissed = append(v.Dismissed, device.Dismissal{Entry: e.entry(), At: e.DismissedAt})
		}
	}
	return v
}

func (s *state) add(resource string, version protocol.Version, now protocol.Instant) *event {
	e := &event{ID: fmt.Sprintf("%s:%d:%d", resource, version, now)}
	s.Events[resource] = append(s.Events[resource], e)
	return e
}

// write modifies the event that a hold replaces, since two may not overlap, or else adds one.
func (s *state) write(resource string, entry device.Entry, now protocol.Instant) {
	live := s.live(resource, now)
	if len(live) == 0 {
		// One that has just been dismissed is not brought back by a write that was decided before that was seen.
		if slices.ContainsFunc(s.Events[resource], func(e *event) bool { return e.DismissedAt != 0 && entry.Hold.From < e.Latest }) {
			return
		}
		live = append(live, s.add(resource, entry.Version, now))
	}
	live[0].next = &terms{At: now, Version: entry.Version, Hold: entry.Hold}
}

func (s *state) cancel(resource, id string, landBy protocol.Minute, now protocol.Instant) {
	for _, e := range s.live(resource, now) {
		switch {
		case e.ID != id:
		case e.Told == nil:
			e.next = nil
		case !e.Told.Cancelled:
			e.next = &terms{At: now, Version: e.Told.Version, Hold: e.Told.Hold, Cancelled: true, LandBy: landBy}
		case e.Told.LandBy != 0 && (landBy == 0 || landBy > e.Told.LandBy):
			e.Told.LandBy = landBy
		}
	}
}

// news reports whether a change waits to be distributed, or one that was has gone unanswered for so long that it may have been lost.
// Urgent says that one of them takes a hold away for a resident's sake.
func (s *state) news(now, distributedAt protocol.Instant) (some, urgent bool) {
	for resource := range s.Events {
		its, pressing := s.newsOf(resource, now, distributedAt)
		some, urgent = some || its, urgent || pressing
	}
	return some, urgent
}

func (s *state) newsOf(resource string, now, distributedAt protocol.Instant) (some, urgent bool) {
	for _, e := range s.live(resource, now) {
		t := e.next
		// A cancellation that is too late to be repeated may still be landing.
		if t == nil && !e.Answered && now.Sub(distributedAt) >= offerTime && e.Told.lateBy(now, 0) == e.Told.lateBy(now, protocol.WriteTime) {
			t = e.Told
		}
		some, urgent = some || t != nil, urgent || t != nil && t.Cancelled && t.LandBy == 0
	}
	return some, urgent
}

// distributed is an event as a distribution has it.
type distributed struct {
	ID, Resource, Status string
	terms
}

// distribute takes every waiting change as told, and returns all the events that are not over, in the order of their starts.
func (s *state) distribute(now protocol.Instant) (all []distributed) {
	for _, resource := range slices.Sorted(maps.Keys(s.Events)) {
		for _, e := range s.live(resource, now) {
			if next := s.change(e, now); next != nil {
				s.tell(resource, e, *next, now)
				e.toldAt = now
			} else if e.Told.Cancelled {
				e.Told.Number++ // OpenLEADR forgets an event that has ended, and opts out of all if it is sent that modification again
			}
			status, sent := "far", *e.Told
			if e.Told.Cancelled {
				status, sent.Hold.Until = "cancelled", e.Latest
			} else if now.Minute() >= e.Told.Hold.From {
				status = "active"
			}
			all = append(all, distributed{e.ID, resource, status, sent})
		}
	}
	slices.SortStableFunc(all, func(a, b distributed) int { return int(a.Hold.From - b.Hold.From) })
	return all
}

// change returns the terms that a distribution must have for an event in place of the last, or nil.
func (s *state) change(e *event, now protocol.Instant) *terms {
	// A client that is still passing a cancellation on gains no time by a repeat.
	switch landing := e.toldAt != 0 && e.toldAt <= s.receivedAt && now.Minute() < e.toldAt.Minute()+protocol.WriteTime; {
	case e.next != nil:
		return e.next
	case e.Told.lateBy(now, 0), e.Told.lateBy(now, protocol.WriteTime) && !landing:
		// The cancellation has missed its slot. Leaving the event out would cancel it too, so it gets back the end that is booked.
		return &terms{At: now, Version: e.Told.Version, Hold: e.Told.Hold}
	case !e.Told.Cancelled && now.Minute() >= e.Told.Hold.Until:
		// Its end was brought forward, and has passed with no answer. Every minute until the old end is booked, and clients answer nothing that is over.
		return &terms{At: now, Version: e.Told.Version, Hold: e.Told.Hold, Cancelled: true, LandBy: e.Latest}
	}
	return nil
}

// tell gives an event its next modification.
func (s *state) tell(resource string, e *event, t terms, now protocol.Instant) {
	if e.Told != nil {
		t.Number = max(t.Number, e.Told.Number+1)
	}
	e.Told, e.next, e.Answered, e.First, e.Latest, e.toldAt = &t, nil, false, t.Number, max(e.Latest, t.Hold.Until), 0
	s.remember(resource, t.Hold, now)
}

func (s *state) find(resource, id string) *event {
	if i := slices.IndexFunc(s.Events[resource], func(e *event) bool { return e.ID == id && e.Told != nil }); i >= 0 {
		return s.Events[resource][i]
	}
	return nil
}

// current reports whether a modification has the terms that were last told.
func (e *event) current(number uint32) bool { return e.First <= number && number <= e.Told.Number }

func (s *state) optIn(e *event, number uint32) {
	if !e.current(number) || e.Gone {
		return
	}
	e.Answered, e.Had, e.Gone, s.receivedAt = true, e.Told, e.Told.Cancelled, max(s.receivedAt, e.toldAt)
	if !e.Gone {
		e.Latest = e.Told.Hold.Until
	}
}

// optOut takes a resident's override of any modification.
func (e *event) optOut(at protocol.Instant) {
	if e.Rebuilt { // another server may have put its end off
		e.Latest = max(e.Latest, at.Minute()+1)
	}
	if e.Gone = true; e.DismissedAt == 0 && at.Minute() < e.Latest {
		e.DismissedAt = at
	}
}

// refuse takes the client's error, and reports whether that is news. The thermostat has what it had before.
func (s *state) refuse(resource string, e *event, number uint32, now protocol.Instant) bool {
	switch {
	case e.Gone || e.Answered || !e.current(number):
		return false
	case e.Told.Cancelled: // it is repeated for as long as it may be
	case e.Had == nil:
		e.Gone = true
	default:
		s.tell(resource, e, *e.Had, now)
		e.Answered, e.Latest = true, e.Told.Hold.Until
	}
	return true
}

package vtn

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"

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
	// MuteUntil is when any event has ended that the client may have, and this state does not know.
	MuteUntil protocol.Instant `json:"mute_until,omitempty"`
	// Wanted has the reports to ask for, until the client has said that it will send them.
	Wanted []wantedReport `json:"wanted,omitempty"`
	// Events are by resource.
	Events map[string][]*event `json:"events"`
	// Told has, by resource, the holds that have lately been distributed.
	Told map[string][]protocol.Hold `json:"told"`
	// Lowest is by resource too. It is stored with the next change of anything else.
	Lowest map[string]lowest `json:"lowest"`
}

type event struct {
	ID string `json:"id"`
	// Told is as it was last distributed. It is nil until then, and Answered once the client has opted in to it.
	Told     *terms `json:"told"`
	Answered bool   `json:"answered,omitempty"`
	// next is a change that is yet to be distributed, or nil.
	next *terms
}

// terms are one modification of an event.
type terms struct {
	Number    uint32           `json:"number"`
	At        protocol.Instant `json:"at"`
	Version   protocol.Version `json:"version"`
	Hold      protocol.Hold    `json:"hold"`
	Cancelled bool             `json:"cancelled,omitempty"`
}

func (s *state) load(path string) error {
	s.Events, s.Told, s.Lowest = map[string][]*event{}, map[string][]protocol.Hold{}, map[string]lowest{}
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := json.Unmarshal(durable.SoundCopy(text), s); err != nil {
		return fmt.Errorf("%s is damaged; delete it, and the account will rest for a day: %w", path, err)
	}
	return nil
}

// current returns a resource's events, less those that are over and the changes that have waited too long.
func (s *state) current(resource string, now protocol.Instant) []*event {
	events := slices.DeleteFunc(s.Events[resource], func(e *event) bool {
		if e.next != nil && now.Sub(e.next.At) > offerTime {
			e.next = nil
		}
		// One that is not answered may have been modified from a later end.
		over := e.Told == nil || now.Minute() > e.Told.Hold.Until+protocol.EarlyRise && e.Answered || now.Minute() > e.Told.Hold.From+protocol.Horizon
		return e.next == nil && over
	})
	if s.Events[resource] = events; len(events) == 0 {
		delete(s.Events, resource)
	}
	return events
}

// entries returns the holds that a resource has. It reports false while the client has a change to answer.
func (s *state) entries(resource string, now protocol.Instant) (entries []device.Entry, sure bool) {
	for _, e := range s.current(resource, now) {
		if e.next != nil || !e.Answered {
			return nil, false
		}
		if now.Minute() < e.Told.Hold.Until {
			entries = append(entries, device.Entry{Version: e.Told.Version, Hold: e.Told.Hold, Ref: e.ID})
		}
	}
	return entries, true
}

// write modifies the event that a hold replaces, since two may not overlap, or else adds one.
func (s *state) write(resource string, entry device.Entry, now protocol.Instant) {
	next, events := &terms{At: now, Version: entry.Version, Hold: entry.Hold}, s.current(resource, now)
	for _, e := range events {
		if e.Told != nil && !e.Told.Cancelled && now.Minute() < e.Told.Hold.Until {
			e.next, next.Number = next, e.Told.Number+1
			return
		}
	}
	s.Events[resource] = append(events, &event{ID: fmt.Sprintf("%s:%d:%d", resource, entry.Version, now), next: next})
}

func (s *state) cancel(resource, id string, now protocol.Instant) {
	for _, e := range s.current(resource, now) {
		if e.ID == id && e.Told != nil && !e.Told.Cancelled {
			e.next = &terms{Number: e.Told.Number + 1, At: now, Version: e.Told.Version, Hold: e.Told.Hold, Cancelled: true}
		}
	}
}

// hasNews reports whether a change waits to be distributed, or one that was has gone unanswered for so long that it may have been lost.
func (s *state) hasNews(now, distributedAt protocol.Instant) bool {
	for resource := range s.Events {
		if slices.ContainsFunc(s.current(resource, now), func(e *event) bool { return e.next != nil || !e.Answered && now.Sub(distributedAt) >= offerTime }) {
			return true
		}
	}
	return false
}

// distributed is an event as a distribution has it.
type distributed struct {
	ID, Resource, Status string
	terms
}

// distribute takes every waiting change as told, and returns all the events, in the order of their starts.
func (s *state) distribute(now protocol.Instant) (all []distributed) {
	for _, resource := range slices.Sorted(maps.Keys(s.Events)) {
		for _, e := range s.current(resource, now) {
			if e.next != nil {
				e.Told, e.next, e.Answered = e.next, nil, false
				s.remember(resource, e.Told.Hold, now)
			}
			status := "far"
			switch h := e.Told.Hold; {
			case e.Told.Cancelled:
				status = "cancelled"
			case now.Minute() >= h.Until:
				status = "completed"
			case now.Minute() >= h.From:
				status = "active"
			}
			all = append(all, distributed{e.ID, resource, status, *e.Told})
		}
	}
	slices.SortStableFunc(all, func(a, b distributed) int { return int(a.Hold.From - b.Hold.From) })
	return all
}

// answer takes the client's word on a modification, and returns the resource that it concerns. To opt out of any is to drop the event.
func (s *state) answer(id string, number uint32, optsIn bool) (resource string) {
	resource, _, _ = strings.Cut(id, ":")
	if s.Events[resource] == nil {
		return resource
	}
	s.Events[resource] = slices.DeleteFunc(s.Events[resource], func(e *event) bool {
		if e.ID != id || e.Told == nil || optsIn && number != e.Told.Number {
			return false
		}
		e.Answered = true
		return !optsIn || e.Told.Cancelled
	})
	return resource
}

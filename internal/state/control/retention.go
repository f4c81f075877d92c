package control

import (
	"slices"

	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// expire is the one rule of retention, which the shards follow. It drops the oldest events, each whole, once the
// retention has passed since their last plan must have ended. The rest of the record goes by whole days,
// but no day on which an event that is kept has an entry.
func (s *State) expire(now protocol.Instant) {
	if s.settings.RetentionDays <= 0 {
		return
	}
	before := now.Add(-day * protocol.Millis(s.settings.RetentionDays))
	for len(s.events) > 0 && s.events[0].decision != schema.Pending && (s.events[0].lastEnd()+protocol.Horizon).Start() < before {
		s.subjects.remove(subjectOfEvent(s.events[0].order.Event).String())
		s.events = s.events[1:]
	}
	s.actions = slices.DeleteFunc(s.actions, func(a action) bool { return s.event(a.event) == nil && (a.at < before || a.event != 0) })
	for _, e := range s.events {
		before = min(before, e.revision(1).at)
	}
	s.history.forget(before)
	kept := shard.Retain{FirstEvent: s.OldestEvent(), FirstDay: max(s.retained.FirstDay, record.DayOf(max(before, 0)))}
	if kept != s.retained {
		s.retained = kept
		s.settingsChanged()
	}
}

// OldestEvent returns the lowest id that retention has not dropped.
func (s *State) OldestEvent() protocol.EventID {
	if len(s.events) == 0 {
		return s.lastEvent + 1
	}
	return s.events[0].order.Event
}

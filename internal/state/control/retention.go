package control

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// shortening is a cut in the retention that has yet to take effect, so that a slip can be put right.
type shortening struct {
	// due is when it does, or zero. Until then the retention is the former one.
	due    protocol.Instant `wire:"1"`
	former int              `wire:"2"`
}

// advance ends the wait once it has surely passed. A wait that was dated by a clock that was ahead starts again.
func (w *shortening) advance(now, passed protocol.Instant) {
	if w.due = min(w.due, now.Add(day)); w.due <= passed {
		*w = shortening{}
	}
}

// RetentionInForce returns the days for which the record is kept now. Zero is for ever.
func (s *State) RetentionInForce() int {
	if s.shortening.due != 0 {
		return s.shortening.former
	}
	return s.settings.RetentionDays
}

// setRetention must come before the settings change. A longer retention is in force at once, and a shorter one after a day.
func (s *State) setRetention(days int, at protocol.Instant) {
	switch inForce := s.RetentionInForce(); {
	case days == s.settings.RetentionDays:
	case schema.ShortensRetention(inForce, days):
		s.shortening = shortening{due: max(at, s.swept).Add(day), former: inForce}
	default:
		s.shortening = shortening{}
	}
}

// spareRecord follows a restore. The retention may have been lengthened since the backup, so a shortening
// that was still waiting is dropped, and nothing is erased for a day.
func (s *State) spareRecord(now protocol.Instant) {
	if s.shortening.due != 0 {
		detail := fmt.Sprintf("dropped a cut in the retention to %d days, which had yet to take effect", s.settings.RetentionDays)
		s.note(&Command{At: now, By: restorer}, action{verb: schema.VerbAdmin, detail: detail})
		s.settings.RetentionDays, s.shortening = s.shortening.former, shortening{}
	}
	s.sparedUntil = math.MaxInt64 // the day counts from when the cluster runs, which may be much later
}

// narrowing is a programme's season as it was.
type narrowing struct {
	programme string          `wire:"1"`
	from      protocol.Minute `wire:"2"`
	until     protocol.Minute `wire:"3"`
}

func (n narrowing) keptBy(p *Programme) bool {
	return p != nil && p.Name == n.programme && p.Has(n.from) && p.Has(n.until-1)
}

// spareSeason must come before a programme is replaced by next, or with nil removed. If it keeps less of the record
// from then on, that is a shortening too, so nothing is erased for a day.
func (s *State) spareSeason(name string, next *Programme, at protocol.Instant) {
	s.books.narrowed = slices.DeleteFunc(s.books.narrowed, func(n narrowing) bool { return n.keptBy(next) })
	old, err := s.FindProgramme(name)
	if err != nil || !s.Level.Has(wire.Format6) || s.settings.RetentionDays <= 0 || !old.keepsRecord(s.Passed().Add(-s.presumed.length)) {
		return
	}
	was := narrowing{name, old.Season().From, old.Season().Until}
	if at < was.from.Start() || was.keptBy(next) {
		return
	}
	s.sparedUntil = max(s.sparedUntil, max(at, s.swept).Add(day))
	if !slices.ContainsFunc(s.books.narrowed, func(n narrowing) bool { return n.programme == name }) {
		s.books.narrowed = append(s.books.narrowed, was)
	}
}

// RetentionAlarms warns of a shortening while it can still be taken back.
func (s *State) RetentionAlarms() (alarms []schema.Alarm) {
	for _, n := range s.books.narrowed {
		alarms = append(alarms, schema.Alarm{
			ID: "retention_shortened:programme:" + n.programme, Code: "retention_shortened", Severity: schema.Warning,
			Message: fmt.Sprintf("The season of programme %s was cut short or removed. A day after that change, events that are past the retention and in no season are erased for good. Check its dates.", n.programme),
		})
	}
	if s.shortening.due == 0 {
		return alarms
	}
	return append(alarms, schema.Alarm{
		ID: fmt.Sprint("retention_shortened:", s.settings.RetentionDays), Code: "retention_shortened", Severity: schema.Warning,
		Message: fmt.Sprintf("Retention has been cut to %d days. A day after that change, older events, settlements and actions are erased for good. To keep them, lengthen it again.", s.settings.RetentionDays),
	})
}

// expire is the one rule of retention, which the shards follow. It drops the oldest events, each whole, once the
// retention has passed since their last plan must have ended. The rest of the record goes by whole days,
// but no day on which an event that is kept has an entry.
func (s *State) expire(now protocol.Instant) {
	// A wait that is undated, or was dated by a clock that was ahead, starts now.
	if s.sparedUntil = min(s.sparedUntil, s.swept.Add(day)); now < s.sparedUntil {
		return
	}
	if s.books.narrowed, s.books.restoredFrom = nil, 0; s.RetentionInForce() <= 0 || s.SuspensionsUndated() {
		return
	}
	s.firstAct = cmp.Or(s.firstUse(), now)
	now = now.Add(-s.presumed.length)
	before := s.books.spare(now.Add(-day*protocol.Millis(s.RetentionInForce())), now)
	for len(s.events) > 0 && s.events[0].decision != schema.Pending && (s.events[0].lastEnd()+protocol.Horizon).Start() < before {
		if e := s.events[0]; s.Level.Has(wire.Format6) && e.verdict().Stage != shard.Refused && e.latest().end > e.currentOrder().Start {
			s.books.erasedUntil = max(s.books.erasedUntil, e.currentOrder().Start+1)
		}
		s.subjects.remove(subjectOfEvent(s.events[0].order.Event).String())
		s.events = s.events[1:]
	}
	for _, e := range s.events {
		before = min(before, e.revision(1).at)
	}
	s.history.forget(before)
	kept := shard.Retain{FirstEvent: s.OldestEvent(), FirstDay: max(s.retained.FirstDay, record.DayOf(max(before, 0)))}
	s.actions = slices.DeleteFunc(s.actions, func(a action) bool {
		return s.event(a.event) == nil && (record.DayOf(a.at) < kept.FirstDay || a.event != 0)
	})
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

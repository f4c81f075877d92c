package control

import (
	"slices"
	"strings"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// alarm is what outlasts an owner of a condition that the owner reports: when it began, and who has seen it.
type alarm struct {
	id             string           `wire:"1"`
	since          protocol.Instant `wire:"2"`
	acknowledgedBy string           `wire:"3"`
	acknowledgedAt protocol.Instant `wire:"4"`
	// queued means that it waits for the webhook or has been posted. refusedAt is when the receiver last would not take it.
	queued    bool             `wire:"5"`
	refusedAt protocol.Instant `wire:"6"`
	// seen is how bad it was when it was acknowledged.
	seen Grade `wire:"240"`
}

// Grade is how bad an alarm is. The zero value means that this is not known.
type Grade struct {
	Severity schema.Severity `wire:"1"`
	KW       float64         `wire:"2"`
}

// GradeOf returns an alarm's.
func GradeOf(alarm schema.Alarm) Grade { return Grade{alarm.Severity, alarm.KW} }

// outgrown reports whether an acknowledged alarm has got worse than what was seen, by more than a figure wavers.
func (a *alarm) outgrown(now Grade) bool {
	const share, kW = 1.25, 1
	return a.acknowledgedAt != 0 && a.seen.Severity != "" &&
		(a.seen.Severity == schema.Warning && now.Severity == schema.Critical || now.KW > float64(share*a.seen.KW)+kW)
}

// Worsening names an alarm that has outgrown its acknowledgement.
type Worsening struct {
	ID    string `wire:"1"`
	Grade Grade  `wire:"2"`
}

// endedAlarmsKept is how many ends are remembered, to tell an acknowledgement that was meant for an alarm's earlier life.
const endedAlarmsKept = 1024

// TrackAlarms notes which alarms have begun and ended. One that returns is new again.
//
//wire:kind 20
type TrackAlarms struct {
	Raised []string `wire:"1"`
	Ended  []string `wire:"2"`
	// Notices join the webhook's queue.
	Notices []Notice `wire:"3"`
	// Worse are new again too.
	Worse []Worsening `wire:"240"`
}

func (t *TrackAlarms) apply(s *State, c *Command) (Outcome, error) {
	for _, id := range t.Raised {
		s.raise(id, c.At)
	}
	for _, id := range t.Ended {
		s.alarms.remove(id)
		s.endedAlarms = append(s.endedAlarms, subjectIndex{id, s.Index()})
	}
	for _, worse := range t.Worse {
		if a := s.alarms.get(worse.ID); a != nil && a.outgrown(worse.Grade) {
			*a = alarm{id: a.id, since: c.At}
			s.endedAlarms = append(s.endedAlarms, subjectIndex{a.id, s.Index()})
		}
	}
	s.endedAlarms = s.endedAlarms[max(0, len(s.endedAlarms)-endedAlarmsKept):]
	s.enqueue(t.Notices, c.At)
	s.offerAgain(c.At)
	return Outcome{}, nil
}

func (s *State) raise(id string, at protocol.Instant) *alarm {
	if s.alarms.get(id) == nil {
		s.alarms.put(alarm{id: id, since: at})
	}
	return s.alarms.get(id)
}

// AcknowledgeAlarms marks present alarms as seen.
//
//wire:kind 19
type AcknowledgeAlarms struct {
	IDs []string `wire:"1"`
	// Grades has one for each id, or none.
	Grades []Grade `wire:"240"`
}

func (k *AcknowledgeAlarms) apply(s *State, c *Command) (Outcome, error) {
	const mostNamed = 5
	for i := len(s.endedAlarms) - 1; c.Stamp != 0 && i >= 0 && s.endedAlarms[i].index > c.Stamp; i-- {
		if ended := s.endedAlarms[i]; slices.Contains(k.IDs, ended.name) {
			return Outcome{}, c.overtakenAt(ended.index, "the alarm %s ended or got worse while this request was on its way; nothing was acknowledged, so look at the alarms again", ended.name)
		}
	}
	var seen []string
	for i, id := range k.IDs {
		var grade Grade
		if i < len(k.Grades) {
			grade = k.Grades[i]
		}
		if a := s.raise(id, c.At); a.acknowledgedAt == 0 || a.outgrown(grade) {
			a.acknowledgedBy, a.acknowledgedAt, a.seen = c.By, c.At, grade
			s.withdrawNotices(a.id)
			seen = append(seen, id)
		}
	}
	if len(seen) > 0 {
		detail := "acknowledged " + strings.Join(seen[:min(len(seen), mostNamed)], ", ")
		if len(seen) > mostNamed {
			detail += " and " + schema.Count(len(seen)-mostNamed, "other alarm")
		}
		s.note(c, action{verb: schema.VerbAdmin, detail: detail})
	}
	return Outcome{}, nil
}

// Begun leaves those of some alarms that are tracked.
func (s *State) Begun(alarms []schema.Alarm) []schema.Alarm {
	return slices.DeleteFunc(alarms, func(a schema.Alarm) bool { return s.alarms.get(a.ID) == nil })
}

// Annotate fills in when each of the present alarms began, and who has
// acknowledged it. It returns how they differ from the alarms that are tracked.
func (s *State) Annotate(alarms []schema.Alarm, now protocol.Instant) (news TrackAlarms) {
	present := make(map[string]bool, len(alarms))
	for i := range alarms {
		view := &alarms[i]
		present[view.ID] = true
		tracked := s.alarms.get(view.ID)
		if tracked == nil {
			view.Since, news.Raised = now.Time(), append(news.Raised, view.ID)
			continue
		}
		view.Since = tracked.since.Time()
		if grade := GradeOf(*view); tracked.outgrown(grade) {
			news.Worse = append(news.Worse, Worsening{view.ID, grade})
		} else if tracked.acknowledgedAt != 0 {
			view.AcknowledgedBy, view.AcknowledgedAt = tracked.acknowledgedBy, tracked.acknowledgedAt.Time()
		}
	}
	for _, a := range s.alarms.rows {
		if !present[a.id] {
			news.Ended = append(news.Ended, a.id)
		}
	}
	return news
}

func (a *alarm) key() string { return a.id }

// AlarmCounts counts the alarms as they were last tracked, by the code with which each id begins.
func (s *State) AlarmCounts() map[string]int {
	counts := map[string]int{}
	for i := range s.alarms.rows {
		code, _, _ := strings.Cut(s.alarms.rows[i].id, ":")
		counts[code]++
	}
	return counts
}

package control

import (
	"northmere.example/rebound/internal/cluster/migrate/old/codec"
	"northmere.example/rebound/protocol"
)

// Alarm is what outlasts an owner of a condition that the owner reports: when it began, and who has seen it.
type Alarm struct {
	ID             string
	Since          protocol.Instant
	AcknowledgedBy string
	AcknowledgedAt protocol.Instant
}

// TrackAlarms notes which alarms have begun and ended. One that returns is new again.
type TrackAlarms struct{ Raised, Ended []string }

func (t *TrackAlarms) apply(s *State, c *Command) (Outcome, error) {
	for _, id := range t.Raised {
		s.raise(id, c.At)
	}
	for _, id := range t.Ended {
		s.Alarms.remove(id)
	}
	return Outcome{}, nil
}

func (s *State) raise(id string, at protocol.Instant) *Alarm {
	if s.Alarms.get(id) == nil {
		s.Alarms.put(Alarm{ID: id, Since: at})
	}
	return s.Alarms.get(id)
}

// AcknowledgeAlarms marks present alarms as seen.
type AcknowledgeAlarms struct{ IDs []string }

func (k *AcknowledgeAlarms) apply(s *State, c *Command) (Outcome, error) {
	for _, id := range k.IDs {
		if a := s.raise(id, c.At); a.AcknowledgedAt == 0 {
			a.AcknowledgedBy, a.AcknowledgedAt = c.By, c.At
		}
	}
	return Outcome{}, nil
}

// Code implements codec.Coder.
func (t *TrackAlarms) Code(c *codec.Codec) {
	codec.Slice(c, &t.Raised, codec.String)
	codec.Slice(c, &t.Ended, codec.String)
}

// Code implements codec.Coder.
func (k *AcknowledgeAlarms) Code(c *codec.Codec) { codec.Slice(c, &k.IDs, codec.String) }

func (a *Alarm) key() string { return a.ID }

func (a *Alarm) Code(c *codec.Codec) {
	codec.String(c, &a.ID)
	codec.Int(c, &a.Since)
	codec.String(c, &a.AcknowledgedBy)
	codec.Int(c, &a.AcknowledgedAt)
}

package control

import (
	"fmt"

	"northmere.example/rebound/schema"
)

// maxRetentionDays is a bound because far more would overflow, and erase everything.
const maxRetentionDays = 36_500

// Found gives a new cluster its first admin and its time zone. It does nothing to a cluster that has operators.
//
//wire:kind 1
type Found struct {
	TokenHash []byte `wire:"1"`
	TimeZone  string `wire:"2"`
}

// FirstAdmin is the name of the operator that a cluster starts with.
const FirstAdmin = "admin"

func (f *Found) apply(s *State, _ *Command) (Outcome, error) {
	if !s.Founded() {
		s.operators.put(PutOperator{Operator: schema.Operator{Name: FirstAdmin, Role: schema.RoleAdmin}, TokenHash: f.TokenHash})
		s.settings.TimeZone = f.TimeZone
	}
	return Outcome{}, nil
}

// Founded reports whether the cluster has had its first admin.
func (s *State) Founded() bool { return len(s.operators.rows) > 0 }

// SetSettings replaces the cluster's options.
//
//wire:kind 16
type SetSettings struct {
	schema.Settings `wire:"1"`
	// Unconfirmed has it refused if it shortens the retention.
	Unconfirmed bool `wire:"2"`
}

func (n *SetSettings) apply(s *State, c *Command) (Outcome, error) {
	if n.RetentionDays < 0 || n.RetentionDays > maxRetentionDays {
		return Outcome{}, schema.Errorf(schema.Invalid, "the retention is from 1 to %d days, or 0 for ever", maxRetentionDays)
	}
	if n.Unconfirmed && schema.ShortensRetention(s.settings.RetentionDays, n.RetentionDays) {
		return Outcome{}, schema.Errorf(schema.Conflict, "a retention of %d days is shorter than the present one, and after a day erases all that is older; to go ahead, repeat the request with confirm=true", n.RetentionDays)
	}
	if s.settings.AlarmWebhook == "" || n.AlarmWebhook == "" {
		s.resetWebhook()
	}
	s.setRetention(n.RetentionDays, c.At)
	s.settings = SetSettings{Settings: n.Settings}
	// A webhook's URL often holds a secret, and viewers can read the record.
	detail := fmt.Sprintf("changed the settings: time zone %s, retention %d days, webhook set: %t", n.TimeZone, n.RetentionDays, n.AlarmWebhook != "")
	s.note(c, action{verb: schema.VerbAdmin, detail: detail})
	return Outcome{}, nil
}

// Settings returns the cluster's options.
func (s *State) Settings() schema.Settings { return s.settings.Settings }

package control

import (
	"fmt"
	"slices"

	"northmere.example/rebound/internal/cluster/migrate/old/codec"
	"northmere.example/rebound/internal/cluster/migrate/old/shard"
	"northmere.example/rebound/schema"
)

// Bounds on what administrators and other systems can store.
const (
	maxOperators     = 10_000
	maxDocuments     = 10_000
	maxDocumentBytes = 64 << 10
)

// PutOperator adds an operator, or replaces one's role and token.
type PutOperator struct {
	schema.Operator
	TokenHash []byte
}

func (p *PutOperator) apply(s *State, c *Command) (Outcome, error) {
	if p.Role != schema.RoleAdmin && s.lastAdmin(p.Name) {
		return Outcome{}, errLastAdmin(p.Name)
	}
	if s.Operators.get(p.Name) == nil && len(s.Operators.Rows) >= maxOperators {
		return Outcome{}, schema.Errorf(schema.TooLarge, "there are already %d operators; remove some first", maxOperators)
	}
	s.Operators.put(*p)
	s.note(c, Action{Verb: schema.VerbAdmin, Detail: fmt.Sprintf("gave %s a new token, with the role %s", p.Name, p.Role)})
	return Outcome{}, nil
}

// Found gives a new cluster its first admin and its time zone. It does nothing to a cluster that has operators.
type Found struct {
	TokenHash []byte
	TimeZone  string
}

// FirstAdmin is the name of the operator that a cluster starts with.
const FirstAdmin = "admin"

func (f *Found) apply(s *State, _ *Command) (Outcome, error) {
	if !s.Founded() {
		s.Operators.put(PutOperator{schema.Operator{Name: FirstAdmin, Role: schema.RoleAdmin}, f.TokenHash})
		s.Settings.TimeZone = f.TimeZone
	}
	return Outcome{}, nil
}

// Founded reports whether the cluster has had its first admin.
func (s *State) Founded() bool { return len(s.Operators.Rows) > 0 }

// RemoveOperator ends an operator's access.
type RemoveOperator struct{ Name string }

func (r *RemoveOperator) apply(s *State, c *Command) (Outcome, error) {
	switch {
	case s.Operators.get(r.Name) == nil:
		return Outcome{}, schema.Errorf(schema.NotFound, "no operator is named %q", r.Name)
	case s.lastAdmin(r.Name):
		return Outcome{}, errLastAdmin(r.Name)
	}
	s.Operators.remove(r.Name)
	s.note(c, Action{Verb: schema.VerbAdmin, Detail: "removed operator " + r.Name})
	return Outcome{}, nil
}

func errLastAdmin(name string) error {
	return schema.Errorf(schema.Conflict, "%s is the only admin; add another first", name)
}

func (s *State) lastAdmin(name string) bool {
	operator := s.Operators.get(name)
	return operator != nil && operator.Role == schema.RoleAdmin &&
		!slices.ContainsFunc(s.Operators.Rows, func(o PutOperator) bool { return o.Role == schema.RoleAdmin && o.Name != name })
}

// SetSettings replaces the cluster's options.
type SetSettings struct{ schema.Settings }

func (n *SetSettings) apply(s *State, c *Command) (Outcome, error) {
	if n.RetentionDays != s.Settings.RetentionDays {
		s.broadcast(c, &shard.Retain{Days: int32(n.RetentionDays)})
	}
	s.Settings = *n
	// A webhook's URL often holds a secret, and viewers can read the record.
	detail := fmt.Sprintf("changed the settings: time zone %s, retention %d days, webhook set: %t", n.TimeZone, n.RetentionDays, n.AlarmWebhook != "")
	s.note(c, Action{Verb: schema.VerbAdmin, Detail: detail})
	return Outcome{}, nil
}

// PutDocument stores a value for another part of the program. An empty value deletes the key.
type PutDocument struct {
	Key   string
	Value []byte
}

func (p *PutDocument) apply(s *State, _ *Command) (Outcome, error) {
	switch {
	case len(p.Value) == 0:
		s.Documents.remove(p.Key)
	case len(p.Value) > maxDocumentBytes:
		return Outcome{}, schema.Errorf(schema.TooLarge, "the document has %d bytes; the limit is %d", len(p.Value), maxDocumentBytes)
	case s.Documents.get(p.Key) == nil && len(s.Documents.Rows) >= maxDocuments:
		return Outcome{}, schema.Errorf(schema.TooLarge, "%d documents are stored, which is the limit; delete some first", maxDocuments)
	default:
		s.Documents.put(*p)
	}
	return Outcome{}, nil
}

func (p *PutOperator) key() string { return p.Name }
func (p *PutDocument) key() string { return p.Key }

// Code implements codec.Coder.
func (p *PutOperator) Code(c *codec.Codec) {
	codec.String(c, &p.Name)
	codec.String(c, &p.Role)
	codec.Bytes(c, &p.TokenHash)
}

// Code implements codec.Coder.
func (f *Found) Code(c *codec.Codec) {
	codec.Bytes(c, &f.TokenHash)
	codec.String(c, &f.TimeZone)
}

// Code implements codec.Coder.
func (r *RemoveOperator) Code(c *codec.Codec) { codec.String(c, &r.Name) }

// Code implements codec.Coder.
func (n *SetSettings) Code(c *codec.Codec) {
	codec.String(c, &n.TimeZone)
	codec.String(c, &n.AlarmWebhook)
	codec.Int(c, &n.RetentionDays)
}

// Code implements codec.Coder.
func (p *PutDocument) Code(c *codec.Codec) {
	codec.String(c, &p.Key)
	codec.Bytes(c, &p.Value)
}

package control

import (
	"northmere.example/rebound/internal/cluster/migrate/old/codec"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Action is one row of the record of who did what. Operators act seldom, so
// these rows live in the state itself, unlike the shards' record of each home.
type Action struct {
	At        protocol.Instant
	By        string
	RequestID string

	Verb        schema.Verb
	Detail      string
	Event       protocol.EventID
	Transformer string
	Home        string
}

func (s *State) note(c *Command, a Action) {
	a.At, a.By, a.RequestID = c.At, c.By, c.RequestID
	s.Actions = append(s.Actions, a)
}

// Note records an administrator's act that changes nothing here, such as the removal of a server.
type Note struct{ Detail string }

func (n *Note) apply(s *State, c *Command) (Outcome, error) {
	s.note(c, Action{Verb: schema.VerbAdmin, Detail: n.Detail})
	return Outcome{}, nil
}

// Code implements codec.Coder.
func (n *Note) Code(c *codec.Codec) { codec.String(c, &n.Detail) }

func (a *Action) Code(c *codec.Codec) {
	codec.Int(c, &a.At)
	codec.String(c, &a.By)
	codec.String(c, &a.RequestID)
	codec.String(c, &a.Verb)
	codec.String(c, &a.Detail)
	codec.Int(c, &a.Event)
	codec.String(c, &a.Transformer)
	codec.String(c, &a.Home)
}

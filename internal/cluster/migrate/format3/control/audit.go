package control

import (
	"northmere.example/rebound/internal/cluster/migrate/format3/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// action is one row of the record of who did what. Operators act seldom, so
// these rows live in the state itself, unlike the shards' record of each home.
type action struct {
	at        protocol.Instant `wire:"1"`
	by        string           `wire:"2"`
	requestID string           `wire:"3"`

	verb        schema.Verb      `wire:"4"`
	detail      string           `wire:"5"`
	event       protocol.EventID `wire:"6"`
	transformer string           `wire:"7"`
	home        string           `wire:"8"`

	index uint64 `wire:"9"` // of the command
	// filed means that the home's own record has this action, with what came of it.
	filed bool `wire:"10"`
	// number is that of a release, by which its shard may yet refuse it.
	number shard.Version `wire:"11"`
}

func (s *State) note(c *Command, a action) {
	a.at, a.by, a.requestID, a.index = c.At, c.By, c.RequestID, s.Index()
	s.actions = append(s.actions, a)
}

// noteOnHome records an operator's change to a home, among their actions and in the home's own record.
func (s *State) noteOnHome(c *Command, home string, a action, changes fieldChanges) {
	a.transformer = s.Directory.homes.get(home).Transformer
	s.file(c, home, homeChange{action: a, changes: changes})
	a.home, a.filed = home, true
	s.note(c, a)
}

// Note records an administrator's act that changes nothing here, such as the removal of a server.
type Note struct {
	Detail string `wire:"1"`
}

func (n *Note) apply(s *State, c *Command) (Outcome, error) {
	s.note(c, action{verb: schema.VerbAdmin, detail: n.Detail})
	return Outcome{}, nil
}

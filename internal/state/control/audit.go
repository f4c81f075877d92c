package control

import (
	"slices"

	"northmere.example/rebound/internal/model/protection"
	"northmere.example/rebound/internal/state/shard"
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
	// left is the transformer from which a home was moved.
	left string `wire:"550"`
	// protection is the order that it gave or ended.
	protection protection.ID `wire:"980,since5"`
}

func (a *action) entry() schema.Entry {
	entry := schema.Entry{
		Kind: schema.EntryAction, At: a.at.Time(), Transformer: a.transformer, Home: a.home,
		Action: &schema.Action{Operator: a.by, Verb: a.verb, RequestID: a.requestID, Detail: a.detail},
	}
	if a.event != 0 {
		entry.Events = []protocol.EventID{a.event}
	}
	return entry
}

func (s *State) signed(c *Command, a action) action {
	a.at, a.by, a.requestID, a.index = c.At, c.By, c.RequestID, s.Index()
	return a
}

func (s *State) note(c *Command, a action) { s.actions = append(s.actions, s.signed(c, a)) }

// noteUnsettled is note for a row that is not whole until settle has its outcome.
func (s *State) noteUnsettled(c *Command, a action) {
	s.unsettled = append(s.unsettled, s.signed(c, a))
}

// settle records the unsettled rows for which complete returns true, and reports whether there were any.
func (s *State) settle(complete func(*action) bool) bool {
	before := len(s.actions)
	s.unsettled = slices.DeleteFunc(s.unsettled, func(a action) bool {
		settled := complete(&a)
		if settled {
			s.actions = append(s.actions, a)
		}
		return settled
	})
	return len(s.actions) > before
}

// noted reports whether the command that is being applied has left a row.
func (s *State) noted() bool {
	return slices.ContainsFunc([][]action{s.actions, s.unsettled}, func(rows []action) bool {
		return len(rows) > 0 && rows[len(rows)-1].index == s.Index()
	})
}

// actionAt returns the row of the command that had an index, or nil.
func (s *State) actionAt(index uint64) *action {
	for _, rows := range [][]action{s.unsettled, s.actions} {
		for i := range slices.Backward(rows) {
			if rows[i].index == index {
				return &rows[i]
			}
		}
	}
	return nil
}

// noteOnHome records an operator's change to a home, among their actions and in the home's own record.
func (s *State) noteOnHome(c *Command, home string, a action, changes fieldChanges) {
	a.transformer = s.Directory.homes.get(home).Transformer
	s.file(c, home, homeChange{action: a, changes: changes})
	a.home, a.filed = home, true
	s.note(c, a)
}

// Note records an administrator's act that changes nothing here, such as the removal of a server.
//
//wire:kind 22
type Note struct {
	Detail string `wire:"1"`
	// Subjects are what the act changes. It is refused if it is late for any.
	Subjects []string `wire:"2"`
}

func (n *Note) apply(s *State, c *Command) (Outcome, error) {
	s.note(c, action{verb: schema.VerbAdmin, detail: n.Detail})
	return Outcome{}, nil
}

// OnlyActions reports whether a query is for every operator's action, which the control group has by itself.
func OnlyActions(query schema.RecordQuery) bool {
	return query == schema.RecordQuery{} || query == schema.RecordQuery{Kind: string(schema.EntryAction)}
}

// Actions returns what operators did, oldest first. With a home, it gives what
// was done to that home but is not among its HomeChanges, and to the events that the query or served names.
func (s *State) Actions(query schema.RecordQuery, served []protocol.EventID) []schema.Entry {
	var entries []schema.Entry
	for _, a := range s.actions {
		inShard := a.filed && a.verb == schema.VerbRelease
		everything := OnlyActions(query) || query == schema.RecordQuery{Kind: schema.AllKinds} && !inShard
		ofEvent := a.event != 0 && (a.event == query.Event || query.Event == 0 && slices.Contains(served, a.event))
		ofHome := a.home != "" && a.home == query.Home && !a.filed
		ofTransformer := query.Transformer != "" && (a.transformer == query.Transformer || a.left == query.Transformer) && !inShard
		if !everything && !ofEvent && !ofHome && !ofTransformer && !s.protectionConcerns(a.protection, query) {
			continue
		}
		entries = append(entries, a.entry())
	}
	return entries
}

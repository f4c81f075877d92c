// Package control is the control group's state in format 1, and the rules by which its entries
// were applied. It is frozen, faults included: an old log must give the state that it gave then.
package control

import (
	"slices"

	"northmere.example/rebound/internal/cluster/migrate/old/codec"
	"northmere.example/rebound/internal/cluster/migrate/old/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	day = 24 * protocol.Hour
	// requestsKept is how long a retry is recognised. An event's own requests are kept as long as it is.
	requestsKept = 7 * day
)

// State is the control group's replicated state.
type State struct {
	Directory Directory

	Generation uint32
	// ClockOrigin is the real time at which a simulation's clock began to run.
	ClockOrigin protocol.Instant
	Swept       protocol.Instant
	Settings    SetSettings
	Freeze      SetFreeze

	Events    []*Event // in rising order of id
	LastEvent protocol.EventID
	Outboxes  Outboxes
	Staged    []Staging

	Requests  Table[Request, *Request]
	Actions   []Action
	Operators Table[PutOperator, *PutOperator]
	Alarms    Table[Alarm, *Alarm]
	Documents Table[PutDocument, *PutDocument]

	Nodes          Table[Node, *Node]
	LastInvitation uint64
}

// New returns the state of an empty cluster with the given number of shards.
func New(shards int) *State {
	s := &State{Directory: Directory{Shards: shards}, Outboxes: Outboxes{Queues: make([][]Delivery, shards)}}
	s.Settings.TimeZone = "UTC"
	return s
}

// SetFreeze stops or resumes the issuing of new plans.
type SetFreeze struct{ schema.Freeze }

func (f *SetFreeze) apply(s *State, c *Command) (Outcome, error) {
	verb := schema.VerbUnfreeze
	s.Freeze = (SetFreeze{})
	if f.Frozen {
		verb, s.Freeze = schema.VerbFreeze, *f
	}
	s.broadcast(c, &shard.Freeze{Frozen: f.Frozen})
	s.note(c, Action{Verb: verb, Detail: f.Reason})
	return Outcome{}, nil
}

// StartClock fixes the real time at which a simulation's clock begins to run.
type StartClock struct{ Origin protocol.Instant }

func (k *StartClock) apply(s *State, _ *Command) (Outcome, error) {
	if s.ClockOrigin != 0 && s.ClockOrigin != k.Origin {
		return Outcome{}, schema.Errorf(schema.Conflict, "the clock has already been started")
	}
	s.ClockOrigin = k.Origin
	return Outcome{}, nil
}

// Sweep forgets old request ids, abandoned imports, and the record past its retention.
type Sweep struct{}

func (*Sweep) apply(s *State, c *Command) (Outcome, error) {
	// Going by the earlier of two sweeps' times, one wild clock reading erases nothing.
	now := min(c.At, s.Swept)
	s.Swept = c.At
	s.Staged = slices.DeleteFunc(s.Staged, func(g Staging) bool { return now.Sub(g.Began) > day })
	if s.Settings.RetentionDays > 0 {
		s.forget(now.Add(-day * protocol.Millis(s.Settings.RetentionDays)))
	}
	for i := len(s.Requests.Rows) - 1; i >= 0; i-- {
		if r := &s.Requests.Rows[i]; now.Sub(r.At) > requestsKept && s.event(r.Outcome.Event) == nil {
			s.Requests.remove(r.ID)
		}
	}
	return Outcome{}, nil
}

// forget drops the oldest events, if all their plans had ended by the given time, and the actions up to it.
func (s *State) forget(before protocol.Instant) {
	for len(s.Events) > 0 && s.Events[0].Decision != schema.Pending && (s.Events[0].lastEnd()+protocol.Horizon).Start() < before {
		s.Events = s.Events[1:]
	}
	s.Actions = slices.DeleteFunc(s.Actions, func(a Action) bool { return a.At < before && s.event(a.Event) == nil })
}

// Code implements codec.Coder. It is the group's snapshot.
func (s *State) Code(c *codec.Codec) {
	codeFormat(c)
	s.Directory.Code(c)
	codec.Int(c, &s.Generation)
	codec.Int(c, &s.ClockOrigin)
	codec.Int(c, &s.Swept)
	s.Settings.Code(c)
	s.Freeze.Code(c)
	codec.Slice(c, &s.Events, func(c *codec.Codec, e **Event) { codec.Optional(c, e) })
	codec.Int(c, &s.LastEvent)
	s.Outboxes.Code(c)
	codec.Structs(c, &s.Staged)
	s.Requests.Code(c)
	codec.Structs(c, &s.Actions)
	s.Operators.Code(c)
	s.Alarms.Code(c)
	s.Documents.Code(c)
	s.Nodes.Code(c)
	codec.Int(c, &s.LastInvitation)
}

// Code implements codec.Coder.
func (f *SetFreeze) Code(c *codec.Codec) {
	codec.Bool(c, &f.Frozen)
	codec.String(c, &f.Reason)
}

// Code implements codec.Coder.
func (k *StartClock) Code(c *codec.Codec) { codec.Int(c, &k.Origin) }

// Code implements codec.Coder.
func (*Sweep) Code(*codec.Codec) {}

// Package control is the replicated state of the control group.
//
// Everything that an operator changes is first a Command in this group's log.
// Applying it changes the State, records who did it, and marks what the
// shards are owed (desired.go). That one entry is the moment at which the
// change happens: the rest follows from the state, so whichever server leads the
// group after a crash finishes it.
//
// An event is admitted in four steps, each in a log:
//
//	record    a Call enters this log, as pending
//	reserve   each shard books plans, holds them back, and makes an offer
//	          (if some feeders fall short while others have room, a Raise repeats this with a higher ask)
//	decide    a Decide enters this log, with the sum of the committed offers
//	admit     each shard serves its plans; or aborts, and no home notices
//
// The package has no I/O, clocks or goroutines. A host applies committed commands
// on every replica, and on the leader also runs a coordinator. A State is not
// safe for concurrent use, but its other methods only read.
package control

import (
	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/budget"
	"northmere.example/rebound/internal/model/protection"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	day = 24 * protocol.Hour
	// requestsKept is how long a retry is recognised. An event's own requests are kept as long as it is.
	requestsKept = 7 * day
	// eventsSkipped is how many event ids are left out on going back in history, because devices may hold plans that name them.
	eventsSkipped = 1000
)

// State is the control group's replicated state.
type State struct {
	// Level is the highest of any command so far. A rule that came with a later format must not run.
	Level     wire.Level `wire:"1"`
	Directory Directory  `wire:"2"`

	generation uint32 `wire:"3"`
	// overruled is the generation, unless an earlier release began that. forcedTerm is that of the last Forced.
	overruled  uint32 `wire:"160"`
	forcedTerm uint64 `wire:"161"`
	// clockOrigin is the real time at which a simulation's clock began to run.
	clockOrigin protocol.Instant `wire:"4"`
	swept       protocol.Instant `wire:"5"`
	settings    SetSettings      `wire:"6"`
	// unproven is the last Sweep's, and shortening a change of the retention that has yet to take effect.
	unproven protocol.Millis `wire:"80"`
	presumed presumption     `wire:"1630,since6"`

	accountDates accountDates `wire:"1366,since6"`
	shortening   shortening   `wire:"81"`
	freeze       SetFreeze    `wire:"7"`
	// word and trust are nil until there has been one.
	word  *Word        `wire:"700,since5"`
	trust *TrustClocks `wire:"701,since5"`
	// protections is in rising order of id.
	protections    []protectionRow `wire:"980,since5"`
	lastProtection protection.ID   `wire:"981,since5"`
	// budgets is never changed in place.
	budgets []budget.Budget `wire:"1240,since5"`

	pastOverrides shard.PastOverrides `wire:"910,since5"`

	events    []*event         `wire:"8"` // in rising order of id
	lastEvent protocol.EventID `wire:"9"`
	// salt is never shown.
	salt uint64 `wire:"3300,since7"`
	// retained is what the shards are to keep of the record.
	retained shard.Retain `wire:"40"`
	desired  desired      `wire:"10"`
	imports  imports      `wire:"11"`

	requests  table[request, *request]         `wire:"12"`
	actions   []action                         `wire:"13"`
	operators table[PutOperator, *PutOperator] `wire:"14"`
	alarms    table[alarm, *alarm]             `wire:"15"`
	documents table[document, *document]       `wire:"16"`

	// webhookDropped lasts from a restore that turned the webhook off until the settings next name one.
	webhookDropped bool             `wire:"90"`
	lastBackup     protocol.Instant `wire:"91"`
	// undated are the suspensions that wait for a DateSuspensions.
	undated []suspension `wire:"550"`
	// firstAct is when the first action was, once retention may have dropped it.
	firstAct protocol.Instant `wire:"200"`
	// sparedUntil is when retention goes on after a restore. The first Sweep dates it.
	sparedUntil protocol.Instant `wire:"201"`

	webhook webhook `wire:"70"`
	books   books   `wire:"1060,since5"`
	notices notices `wire:"1061,since5"`
	signOn  signOn  `wire:"1062,since5"`
	backups backups `wire:"1063,since5"`
	keys    keys    `wire:"1064,since5"`

	nodes          table[node, *node] `wire:"17"`
	lastInvitation uint64             `wire:"18"`

	index    uint64                             `wire:"30"` // read it with Index
	subjects table[subjectIndex, *subjectIndex] `wire:"31"`
	history  homeHistory                        `wire:"32"`

	timeline []datedCommand `wire:"180,columns,delta"`
	// unsettled are calls and releases whose outcome is not known yet. They join the actions with it, so that no row there ever changes.
	unsettled   []action       `wire:"181"`
	endedAlarms []subjectIndex `wire:"182"`
}

// New returns the state of an empty cluster with the given number of shards.
func New(shards int) *State {
	s := &State{Level: wire.CurrentFormat, Directory: Directory{shards: shards}, desired: desired{lanes: make([]lane, shards*int(Lanes))}}
	s.settings.TimeZone = "UTC"
	return s
}

// Generation returns the generation of new plan versions.
func (s *State) Generation() uint32 { return s.generation }

// SetFreeze stops or resumes the issuing of new plans.
//
//wire:kind 15
type SetFreeze struct {
	schema.Freeze `wire:"1"`
}

func (f *SetFreeze) apply(s *State, c *Command) (Outcome, error) {
	verb := schema.VerbUnfreeze
	s.freeze = (SetFreeze{})
	if f.Frozen {
		verb, s.freeze = schema.VerbFreeze, *f
	}
	s.settingsChanged()
	s.note(c, action{verb: verb, detail: f.Reason})
	s.closeGaps(c.At)
	return Outcome{}, nil
}

// Freeze says whether new plans are frozen, and why.
func (s *State) Freeze() schema.Freeze { return s.freeze.Freeze }

// StartClock fixes the real time at which a simulation's clock begins to run.
//
//wire:kind 23
type StartClock struct {
	Origin protocol.Instant `wire:"1"`
}

func (k *StartClock) apply(s *State, _ *Command) (Outcome, error) {
	if s.clockOrigin != 0 && s.clockOrigin != k.Origin {
		return Outcome{}, schema.Errorf(schema.Conflict, "the clock has already been started")
	}
	s.clockOrigin = k.Origin
	return Outcome{}, nil
}

// ClockOrigin returns what StartClock set, or zero.
func (s *State) ClockOrigin() protocol.Instant { return s.clockOrigin }

package control

import (
	"cmp"
	"errors"
	"time"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/protection"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Command is one entry in the control group's log.
type Command struct {
	// Level is set by the host. It raises the cluster's, if that is lower, even if the command is refused: earlier releases cannot read past it.
	Level wire.Level `wire:"1"`
	// At is the leader's time. No other clock ever reaches the state.
	At protocol.Instant `wire:"2"`
	// By names the operator, from the credential.
	By string `wire:"3"`
	// RequestID, if not empty, makes the command safe to repeat: a repeat changes nothing and has the same outcome.
	RequestID string `wire:"4"`
	Change    Change `wire:"5"`
	// Expected, unless zero, is the version that the change's subject must have. See late.go.
	Expected schema.Version `wire:"6"`
	// Stamp, unless zero, is the Index that a server knew as the request arrived. The subject must not have changed since.
	Stamp uint64 `wire:"7"`
	// Nonce comes back in the outcome, so that a retry can derive the secret that the first attempt issued.
	Nonce string `wire:"8"`
	// Authority, unless empty, is the hash of the token that the request came with. It must still be good when the command is applied.
	Authority []byte `wire:"9"`

	// Latest, unless zero, is an index after which every command is known to be later than the request. One up to it, and after Stamp, may not be.
	Latest uint64 `wire:"180"`
	// TrustedAt means that the leader was sure of At.
	TrustedAt bool `wire:"181"`
	// Chosen means that the operator chose RequestID. It is then theirs alone, and a refusal is remembered under it too. See requests.go.
	Chosen bool `wire:"182"`
	// Step tells apart the commands of one request.
	Step string `wire:"183"`
	// Digest, unless empty, identifies what was asked, where Change is only what a server made of that.
	Digest []byte `wire:"184"`
	// Answer comes back in the outcome. It is what the sender's first answer has, and no later state could give.
	Answer string `wire:"185"`
	// Refusal, unless nil, is what a server has found against the request. It is remembered, and Change is not made.
	Refusal *schema.Error `wire:"186"`
	// Once stands in for a RequestID while a server repeats the command through a change of leader. The record does not show it.
	Once string `wire:"187"`

	// Document, unless nil, is written if Change is made, and Change is made only if it can be written.
	Document *DocumentWrite `wire:"240"`

	// Proposed is for a later leader, which must place retries among this one's commands, and find a Lag.
	Proposed Timer `wire:"360"`

	// Unproven is how much of At may not have passed. Unwitnessed is the same
	// if At is not good enough to date a change by, and otherwise zero. See unwitnessed.go.
	Unproven    protocol.Millis `wire:"560"`
	Unwitnessed protocol.Millis `wire:"561"`

	// Checked, unless zero, is the Schedule's Mark at which a server found that it was an extension's or a target's turn, and worked it out. It must still be that.
	Checked uint64 `wire:"1060,since5"`

	// Salt is set by the host, from the cluster's secret. Holdouts' seeds are made from it.
	Salt uint64 `wire:"3300,since7"`
}

// Timer is a reading of the monotonic timer of one run of a server. Run is zero if there is none.
type Timer struct {
	Run     uint64        `wire:"1"`
	Elapsed time.Duration `wire:"2"`
	// Boot, unless it is zero, names the boot of its machine, which had been up for Began when that timer read zero.
	Boot  uint64        `wire:"3,since6"`
	Began time.Duration `wire:"4,since6"`
}

// NeedsTrustedClock reports whether a leader must refuse the command while it does not know the time.
// A change that ends a cut sooner is taken, and dated later.
func (c *Command) NeedsTrustedClock() bool {
	switch change := c.Change.(type) {
	case *Call, *Confirm, *CallSeries, *Amend, *Protect, *Retarget:
		return true
	case *Revise:
		return change.ByMin > 0
	}
	return false
}

// Change is any type of this package that has a kind number. Once proposed,
// it and all that it points to must stay as they are.
//
//wire:union
type Change interface {
	wire.Message
	// apply makes the change, or returns a *schema.Error and changes nothing.
	apply(*State, *Command) (Outcome, error)
}

// Outcome names what a command made, where that is an event or a revision of one.
type Outcome struct {
	Event    protocol.EventID `wire:"1"`
	Revision int32            `wire:"2"`
	// Version is zero unless the shards have something to do. State.Awaited says whether they have done it.
	Version shard.Version `wire:"3"`
	// Protection is set by a Protect.
	Protection protection.ID `wire:"980,since5"`
	// Imported is set by an Import, and Nonce is the command's.
	Imported *Tally `wire:"10"`
	Nonce    string `wire:"11"`
	// Index, At and Answer are the command's, if its id is Chosen.
	Index  uint64           `wire:"180"`
	At     protocol.Instant `wire:"181"`
	Answer string           `wire:"182"`
	// Statement is the id of the one that was issued.
	Statement string `wire:"1060,since5"`
}

const (
	// firstIndex is that of an empty state, and so the version of all that has never changed.
	firstIndex = 1
	// generationBits leaves room for a million commands in each second that generations count, and keeps an index exact in JavaScript.
	generationBits = 20
)

// Index rises with each command that takes effect, and leaps at a restore. A command that is being applied sees its own.
func (s *State) Index() uint64 { return max(s.index, uint64(s.generation)<<generationBits, firstIndex) }

// Apply applies a committed command. After an error, which is a *schema.Error, it has at most remembered that.
func (s *State) Apply(c *Command) (Outcome, error) {
	s.history.unwritten, s.Level = nil, max(s.Level, c.Level)
	s.takeSalt(c)
	if outcome, answered, err := s.Answered(c); answered {
		return outcome, err
	}
	outcome, err := s.carryOutCommand(c)
	if refusal, ok := errors.AsType[*schema.Error](err); ok && refusal.Code == Overtaken && c.Latest != 0 && c.Latest <= c.Stamp {
		err = schema.Errorf(schema.Conflict, "%s", refusal.Message) // the stamp leaves no doubt
	}
	s.remember(c, outcome, err)
	return outcome, err
}

func (s *State) carryOutCommand(c *Command) (Outcome, error) {
	s.hurryImport(c)
	late := s.checkFormer(c)
	c = s.resolved(c)
	if err := cmp.Or(s.checkAuthority(c), s.checkDocument(c), late, s.checkTimely(c)); err != nil {
		return Outcome{}, err
	}
	if c.Refusal != nil {
		return Outcome{}, c.Refusal
	}
	before := s.index
	s.index = s.Index() + 1
	outcome, err := c.Change.apply(s, c)
	if outcome.Version = s.desired.seal(); err != nil {
		s.index = before
		return outcome, err
	}
	s.webhookDropped = s.webhookDropped && s.settings.AlarmWebhook == ""
	s.touchSubjects(c.Change)
	if k, _ := subjectOf(c.Change); k.kind == eventSubject && outcome.Event != 0 && k != subjectOfEvent(outcome.Event) && s.Level.Has(wire.Format6) {
		s.touch(subjectOfEvent(outcome.Event)) // it continues that event, so the same requests are late for it
	}
	s.writeDocument(c)
	s.date(c)
	if outcome.Nonce = c.Nonce; c.Chosen {
		outcome.Index, outcome.At, outcome.Answer = s.Index(), c.At, c.Answer
	}
	return outcome, nil
}

package control

import (
	"cmp"
	"crypto/sha256"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/migrate/format3/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Command is one entry in the control group's log.
type Command struct {
	_ wire.Stamp `wire:"1"`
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
}

// Change is any type of this package that has a kind number. Once proposed,
// it and all that it points to must stay as they are.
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
	// Imported is set by an Import, and Nonce is the command's.
	Imported *Tally `wire:"10"`
	Nonce    string `wire:"11"`
}

// request remembers a command that took effect.
type request struct {
	id          string           `wire:"1"`
	fingerprint string           `wire:"2"`
	at          protocol.Instant `wire:"3"`
	outcome     Outcome          `wire:"4"`
	// slices stand for the version in the outcome of a staged import, once that is carried out.
	slices []shard.Version `wire:"5"`
}

const (
	// firstIndex is that of an empty state, and so the version of all that has never changed.
	firstIndex = 1
	// generationBits leaves room for a million commands in each second that generations count, and keeps an index exact in JavaScript.
	generationBits = 20
)

// Index rises with each command that takes effect, and leaps at a restore. A command that is being applied sees its own.
func (s *State) Index() uint64 { return max(s.index, uint64(s.generation)<<generationBits, firstIndex) }

// Apply applies a committed command. After an error, which is a *schema.Error, it has changed nothing of its own.
func (s *State) Apply(c *Command) (Outcome, error) {
	s.history.unwritten = nil
	if outcome, answered, err := s.Answered(c); answered {
		return outcome, err
	}
	s.hurryImport(c)
	if err := cmp.Or(s.checkAuthority(c), s.checkTimely(c)); err != nil {
		return Outcome{}, err
	}
	before := s.index
	s.index = s.Index() + 1
	outcome, err := c.Change.apply(s, c)
	if outcome.Version = s.desired.seal(); err != nil {
		s.index = before
		return outcome, err
	}
	s.webhookDropped = s.webhookDropped && s.settings.AlarmWebhook == ""
	if named, changes := subjectOf(c.Change); changes {
		s.touch(named)
	}
	if outcome.Nonce = c.Nonce; c.RequestID != "" {
		s.requests.put(request{c.RequestID, fingerprint(c.Change), c.At, outcome, nil})
	}
	return outcome, nil
}

// Answered reports whether a command's request id has been used, and gives the answer if so.
func (s *State) Answered(c *Command) (_ Outcome, answered bool, _ error) {
	earlier := s.requests.get(c.RequestID)
	switch {
	case earlier == nil:
		return Outcome{}, false, nil
	// A request that an earlier release took has no fingerprint.
	case earlier.fingerprint != "" && earlier.fingerprint != fingerprint(c.Change):
		return Outcome{}, true, schema.Errorf(schema.Conflict, "request id %q was used for a different request; choose a new id", c.RequestID)
	}
	return earlier.outcome, true, nil
}

// fingerprint identifies what an operator asked for. It leaves out what a server works out anew for each attempt.
func fingerprint(change Change) string {
	switch asked := change.(type) {
	case *Import:
		change = &Import{Digest: asked.Digest}
	case *PutOperator:
		change = &PutOperator{Operator: asked.Operator, Until: asked.Until}
	case *AcknowledgeAlarms:
		change = &AcknowledgeAlarms{}
	}
	sum := sha256.Sum256(wire.Append(nil, &Command{Change: change}))
	return string(sum[:16])
}

func (r *request) key() string { return r.id }

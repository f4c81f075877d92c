package control

import (
	"crypto/sha256"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/state/shard"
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
}

// NeedsTrustedClock reports whether a leader must refuse the command while its peers doubt its clock.
func (c *Command) NeedsTrustedClock() bool {
	switch c.Change.(type) {
	case *Call, *Revise:
		return true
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
}

// request remembers a command that took effect.
type request struct {
	id          string           `wire:"1"`
	fingerprint string           `wire:"2"`
	at          protocol.Instant `wire:"3"`
	outcome     Outcome          `wire:"4"`
}

// Apply applies a committed command. After an error, which is a *schema.Error, nothing has changed.
func (s *State) Apply(c *Command) (Outcome, error) {
	if c.RequestID == "" {
		return s.carryOut(c)
	}
	sum := sha256.Sum256(wire.Append(nil, &Command{Change: c.Change}))
	fingerprint := string(sum[:16])
	if earlier := s.requests.get(c.RequestID); earlier != nil {
		if earlier.fingerprint != fingerprint {
			return Outcome{}, schema.Errorf(schema.Conflict, "request id %q was used for a different request; choose a new id", c.RequestID)
		}
		return earlier.outcome, nil
	}
	outcome, err := s.carryOut(c)
	if err == nil {
		s.requests.put(request{c.RequestID, fingerprint, c.At, outcome})
	}
	return outcome, err
}

func (s *State) carryOut(c *Command) (Outcome, error) {
	outcome, err := c.Change.apply(s, c)
	outcome.Version = s.desired.seal()
	return outcome, err
}

func (r *request) key() string { return r.id }

package control

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// request remembers a command that had an id, so that a copy of it changes nothing and has the same answer.
type request struct {
	id          string           `wire:"1"`
	fingerprint string           `wire:"2"`
	at          protocol.Instant `wire:"3"`
	outcome     Outcome          `wire:"4"`
	// slices stand for the version in the outcome of a staged import, once that is carried out.
	slices []shard.Version `wire:"5"`

	// by is empty unless an operator chose the id.
	by      string        `wire:"180"`
	refusal *schema.Error `wire:"181"`
	// authority is the command's, if its answer is derived from the sender's token, or it ended that token.
	authority []byte `wire:"182"`
}

func (r *request) key() string { return r.id }

// requestKey returns where a command that takes effect is remembered, or is empty if it is not.
func (c *Command) requestKey() string {
	switch {
	case c.RequestID == "" && c.Once != "":
		return "\x00" + c.Once
	case c.RequestID == "" || c.Step == "":
		return c.RequestID
	}
	return c.RequestID + "\x00" + c.Step
}

// refusalKey returns where its refusal is. That binds exact copies alone, so a request may be mended and sent again under its id.
func (c *Command) refusalKey() string {
	sum := sha256.Sum256(wire.Append(nil, &Command{Level: wire.Format4, By: c.By, Expected: c.Expected, Digest: []byte(c.fingerprint())}))
	key := c.requestKey() + "\x00" + string(sum[:16])
	if settings, ok := c.Change.(*SetSettings); ok && settings.Unconfirmed {
		key += " unconfirmed"
	}
	return key
}

// remember keeps the answer to a command that has just been applied. The state shares no part of an answer
// with its caller, who may add to it, as the API does with lines of a file, and is on one replica only.
func (s *State) remember(c *Command, outcome Outcome, err error) {
	if c.requestKey() == "" {
		return
	}
	outcome = *wire.Clone(&outcome)
	switch refusal, _ := errors.AsType[*schema.Error](err); {
	case err == nil && !c.Chosen:
		s.requests.put(request{id: c.requestKey(), fingerprint: fingerprint(c.Change), at: c.At, outcome: outcome})
	case err == nil:
		r := request{id: c.requestKey(), fingerprint: c.fingerprint(), at: c.At, outcome: outcome, by: c.By}
		switch c.Change.(type) {
		case *PutOperator, *RemoveOperator:
			r.authority = c.Authority
		}
		s.requests.put(r)
	case c.Chosen && Lasting(err):
		s.requests.put(*wire.Clone(&request{id: c.refusalKey(), at: c.At, by: c.By, refusal: refusal}))
	}
}

// Lasting reports whether an error is the last word on a request. Others ask for a repeat, or are about its token.
func Lasting(err error) bool {
	return slices.Contains([]schema.Code{schema.Invalid, schema.NotFound, schema.Conflict, schema.TooLarge}, schema.CodeOf(err)) && !errors.Is(err, errStagingLost)
}

// Answered reports whether a command's request id has been used, and gives the answer if so.
func (s *State) Answered(c *Command) (_ Outcome, answered bool, _ error) {
	if c.requestKey() == "" {
		return Outcome{}, false, nil
	}
	if c.Chosen {
		if refused := s.requests.get(c.refusalKey()); refused != nil {
			return Outcome{}, true, wire.Clone(refused).refusal
		}
	}
	earlier := s.requests.get(c.requestKey())
	switch {
	case earlier == nil:
		return Outcome{}, false, nil
	case earlier.by != "" && earlier.by != c.By:
		return Outcome{}, true, schema.Errorf(schema.Conflict, "request id %q was used for a different request, by %s; choose a new id", c.RequestID, earlier.by)
	case !s.matches(earlier, c):
		return Outcome{}, true, schema.Errorf(schema.Conflict, "request id %q was used for a different request; choose a new id", c.RequestID)
	case earlier.outcome.Nonce != "" && earlier.by != "" && !bytes.Equal(earlier.authority, c.Authority):
		return Outcome{}, true, schema.Errorf(schema.Conflict, "request id %q was carried out under your former token, which alone can read its answer; choose a new id", c.RequestID)
	}
	return *wire.Clone(&earlier.outcome), true, nil
}

func (s *State) matches(r *request, c *Command) bool {
	switch {
	case r.by != "":
		return r.fingerprint == c.fingerprint()
	case r.fingerprint == "":
		return s.didTheSame(r, c.Change)
	}
	return r.fingerprint == fingerprint(c.Change)
}

// FilledIn returns the command with the change that a server has made of the one that was asked for. A repeat must match only the latter.
func (c *Command) FilledIn(change Change) *Command {
	filled := *c
	filled.Digest, filled.Change = []byte(c.fingerprint()), change
	return &filled
}

// fingerprint identifies what an operator asked for, whether or not they have confirmed it.
func (c *Command) fingerprint() string {
	if len(c.Digest) > 0 {
		return string(c.Digest)
	}
	switch asked := c.Change.(type) {
	case *Derate:
		plain := *asked
		plain.Confirm = false
		return fingerprint(&plain)
	case *SetSettings:
		return fingerprint(&SetSettings{Settings: asked.Settings})
	}
	return fingerprint(c.Change)
}

// fingerprint identifies a change. It leaves out what is worked out anew for each attempt.
func fingerprint(change Change) string {
	switch asked := change.(type) {
	case *Import:
		change = &Import{Digest: asked.Digest}
	case *PutOperator:
		change = &PutOperator{Operator: asked.Operator, Until: asked.Until}
	case *AcknowledgeAlarms:
		change = &AcknowledgeAlarms{}
	case *Call:
		plain := *asked
		plain.ShownKW, change = nil, &plain
	case *CallSeries:
		plain := &CallSeries{Calls: slices.Clone(asked.Calls)}
		for i := range plain.Calls {
			plain.Calls[i].ShownKW = nil
		}
		change = plain
	case *Amend:
		change = &Amend{Event: asked.Event, To: asked.To}
	case *Retarget:
		plain := *asked
		plain.Answer, plain.Parts, plain.Idle, change = Target{}, nil, false, &plain
	}
	// What a later level only adds to a request is left out too, so that a retry is known as the level rises.
	encoded, err := wire.Encode(&Command{Level: wire.Format4, Change: change})
	for level := wire.Format5; err != nil; level++ {
		encoded, err = wire.Encode(&Command{Level: level, Change: change})
	}
	encoded[1] = 3 // the stamp that stored fingerprints have, so that a retry is known across an upgrade
	sum := sha256.Sum256(encoded)
	return string(sum[:16])
}

// Repeater returns the operator whose token a request has ended, if that token may still repeat the request. Its answer
// may have been lost, with the only copy of their next token. That lasts a day, or until the next token does anything.
func (s *State) Repeater(requestID string, tokenHash []byte, now protocol.Instant) (name string, ok bool) {
	r := s.requests.get(requestID)
	if r == nil || len(r.authority) == 0 || !bytes.Equal(r.authority, tokenHash) || now.Sub(r.at) > day ||
		s.changedAt(subject{operatorSubject, r.by}) != r.outcome.Index {
		return "", false
	}
	return r.by, !slices.ContainsFunc(s.actions, func(a action) bool { return a.by == r.by && a.index > r.outcome.Index })
}

// KeepPassword adds to the answer of a reset the number of the password that it made, which only the device's shard knew.
// The outcome is the reset's.
//
//wire:kind 180
type KeepPassword struct {
	RequestID string `wire:"1"`
	Device    string `wire:"2"`
	Number    string `wire:"3"`
}

func (k *KeepPassword) apply(s *State, _ *Command) (Outcome, error) {
	r, credential := s.requests.get(k.RequestID), subject{credentialSubject, k.Device}
	switch {
	case r == nil:
		return Outcome{}, schema.Errorf(schema.NotFound, "no request has the id %q", k.RequestID)
	case r.outcome.Answer != "":
	case s.changedAt(credential) != r.outcome.Index:
		return Outcome{}, schema.Errorf(schema.Conflict, "the device was reset, but that password has ended since%s; export its present one", s.lastChange(credential))
	default:
		r.outcome.Answer = k.Number
	}
	return Outcome{Answer: r.outcome.Answer}, nil
}

// CheckPasswordsSince refuses to repeat an answer with passwords, if it would give any that the first did not.
func (s *State) CheckPasswordsSince(index uint64, devices []string) error {
	if s.secretChangedSince(index) {
		return schema.Errorf(schema.Conflict, "this request was carried out, but a rotation has changed every password since; export them under a new id")
	}
	for _, id := range devices {
		if s.changedAt(subject{credentialSubject, id}) > index {
			return schema.Errorf(schema.Conflict, "the password of %s has changed since this request was first answered; export again under a new id", id)
		}
	}
	return nil
}

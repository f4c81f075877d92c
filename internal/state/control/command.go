package control

import (
	"crypto/sha256"
	"fmt"
	"reflect"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Format is the version of the layout and the rules of commands and snapshots. A new kind
// of change raises it too, and may be proposed only once every server describes itself with it.
const Format = 1

// Command is one entry in the control group's log.
type Command struct {
	// At is the leader's time. No other clock ever reaches the state.
	At protocol.Instant
	// By names the operator, from the credential.
	By string
	// RequestID, if not empty, makes the command safe to repeat: a repeat changes nothing and has the same outcome.
	RequestID string
	Change    Change
}

// NeedsTrustedClock reports whether a leader must refuse the command while its peers doubt its clock.
func (c *Command) NeedsTrustedClock() bool {
	switch c.Change.(type) {
	case *Call, *Revise:
		return true
	}
	return false
}

// Change is one of the kinds of change listed in this package. Once proposed,
// it and all that it points to must stay as they are.
type Change interface {
	wire.Coder
	// apply makes the change, or returns a *schema.Error and changes nothing.
	apply(*State, *Command) (Outcome, error)
}

// changes gives each kind its stored number. Only ever add to the end.
var changes = []Change{
	&Found{}, &Call{}, &Decide{}, &Revise{}, &Delivered{}, &Stage{}, &Import{}, &SetWeather{}, &Derate{},
	&MoveHome{}, &OptOut{}, &Unenrol{}, &FreeHome{}, &Revoke{}, &SetFreeze{}, &SetSettings{}, &PutOperator{},
	&RemoveOperator{}, &AcknowledgeAlarms{}, &TrackAlarms{}, &PutDocument{}, &Note{}, &StartClock{}, &Sweep{},
	&Raise{}, &InviteNode{}, &RevokeNode{},
}

// Outcome names what a command made, where that is an event or a revision of one.
type Outcome struct {
	Event    protocol.EventID
	Revision int32
}

// request remembers a command that took effect.
type request struct {
	id          string
	fingerprint string
	at          protocol.Instant
	outcome     Outcome
}

// Apply applies a committed command. After an error, which is a *schema.Error, nothing has changed.
func (s *State) Apply(c *Command) (Outcome, error) {
	if c.RequestID == "" {
		return c.Change.apply(s, c)
	}
	sum := sha256.Sum256(wire.Append(nil, &Command{Change: c.Change}))
	fingerprint := string(sum[:16])
	if earlier := s.requests.get(c.RequestID); earlier != nil {
		if earlier.fingerprint != fingerprint {
			return Outcome{}, schema.Errorf(schema.Conflict, "request id %q was used for a different request; choose a new id", c.RequestID)
		}
		return earlier.outcome, nil
	}
	outcome, err := c.Change.apply(s, c)
	if err == nil {
		s.requests.put(request{c.RequestID, fingerprint, c.At, outcome})
	}
	return outcome, err
}

// Code implements wire.Coder.
func (command *Command) Code(c *wire.Codec) {
	codeFormat(c)
	wire.Int(c, &command.At)
	wire.String(c, &command.By)
	wire.String(c, &command.RequestID)
	kind := 0
	for !c.Reading() && reflect.TypeOf(changes[kind]) != reflect.TypeOf(command.Change) {
		kind++
	}
	wire.Int(c, &kind)
	if kind < 0 || kind >= len(changes) {
		c.Fail(fmt.Errorf("change of kind %d is unknown to this release; upgrade this server", kind))
		return
	}
	if c.Reading() {
		command.Change = reflect.New(reflect.TypeOf(changes[kind]).Elem()).Interface().(Change)
	}
	command.Change.Code(c)
}

func codeFormat(c *wire.Codec) {
	format := Format
	wire.Format(c, &format, Format)
}

// Code implements wire.Coder.
func (o *Outcome) Code(c *wire.Codec) {
	wire.Int(c, &o.Event)
	wire.Int(c, &o.Revision)
}

func (r *request) key() string { return r.id }

func (r *request) Code(c *wire.Codec) {
	wire.String(c, &r.id)
	wire.String(c, &r.fingerprint)
	wire.Int(c, &r.at)
	r.outcome.Code(c)
}

package control

import (
	"crypto/sha256"
	"fmt"
	"reflect"

	"northmere.example/rebound/internal/cluster/migrate/old/codec"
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

// Change is one of the kinds of change listed in this package. Once proposed,
// it and all that it points to must stay as they are.
type Change interface {
	codec.Coder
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

// Request remembers a command that took effect.
type Request struct {
	ID          string
	Fingerprint string
	At          protocol.Instant
	Outcome     Outcome
}

// Apply applies a committed command. After an error, which is a *schema.Error, nothing has changed.
func (s *State) Apply(c *Command) (Outcome, error) {
	if c.RequestID == "" {
		return c.Change.apply(s, c)
	}
	sum := sha256.Sum256(codec.Append(nil, &Command{Change: c.Change}))
	fingerprint := string(sum[:16])
	if earlier := s.Requests.get(c.RequestID); earlier != nil {
		if earlier.Fingerprint != fingerprint {
			return Outcome{}, schema.Errorf(schema.Conflict, "request id %q was used for a different request; choose a new id", c.RequestID)
		}
		return earlier.Outcome, nil
	}
	outcome, err := c.Change.apply(s, c)
	if err == nil {
		s.Requests.put(Request{c.RequestID, fingerprint, c.At, outcome})
	}
	return outcome, err
}

// Code implements codec.Coder.
func (command *Command) Code(c *codec.Codec) {
	codeFormat(c)
	codec.Int(c, &command.At)
	codec.String(c, &command.By)
	codec.String(c, &command.RequestID)
	kind := 0
	for !c.Reading() && reflect.TypeOf(changes[kind]) != reflect.TypeOf(command.Change) {
		kind++
	}
	codec.Int(c, &kind)
	if kind < 0 || kind >= len(changes) {
		c.Fail(fmt.Errorf("change of kind %d is unknown to this release; upgrade this server", kind))
		return
	}
	if c.Reading() {
		command.Change = reflect.New(reflect.TypeOf(changes[kind]).Elem()).Interface().(Change)
	}
	command.Change.Code(c)
}

func codeFormat(c *codec.Codec) {
	format := Format
	codec.Format(c, &format, Format)
}

// Code implements codec.Coder.
func (o *Outcome) Code(c *codec.Codec) {
	codec.Int(c, &o.Event)
	codec.Int(c, &o.Revision)
}

func (r *Request) key() string { return r.ID }

func (r *Request) Code(c *codec.Codec) {
	codec.String(c, &r.ID)
	codec.String(c, &r.Fingerprint)
	codec.Int(c, &r.At)
	r.Outcome.Code(c)
}

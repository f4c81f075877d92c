package control

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const maxOperators = 10_000

// lastExpiry is the latest that JSON can write in any zone. The fourth release stored later ones.
var lastExpiry = protocol.InstantOf(time.Date(9999, time.December, 30, 0, 0, 0, 0, time.UTC))

// PutOperator adds an operator, or replaces one's role and token.
//
//wire:kind 17
type PutOperator struct {
	schema.Operator `wire:"1"`
	TokenHash       []byte `wire:"2"`
	// Until, unless zero, is when the token expires. It is only compared and never acted on, so a wrong clock does no lasting harm.
	Until protocol.Instant `wire:"3"`
	// Likeness is the same for all names that look alike. The proposer works it out, since Unicode's tables differ between releases.
	Likeness string `wire:"4"`
}

func (p *PutOperator) apply(s *State, c *Command) (Outcome, error) {
	if !p.lastingAdmin() && s.lastAdmin(p.Name) {
		return Outcome{}, errLastAdmin(p.Name)
	}
	if p.expired(c.At) {
		return Outcome{}, schema.Errorf(schema.Invalid, "the token's expiry has passed already")
	}
	if s.operators.get(p.Name) == nil {
		if len(s.operators.rows) >= maxOperators {
			return Outcome{}, schema.Errorf(schema.TooLarge, "there are already %d operators; remove some first", maxOperators)
		}
		for _, other := range s.operators.rows {
			if p.Likeness != "" && p.Likeness == other.Likeness {
				return Outcome{}, LooksLike(p.Name, other.Name)
			}
		}
	}
	if s.Level.Has(wire.Format6) {
		s.endSessions(func(i *SignIn) bool { return i.Name == p.Name })
	}
	s.operators.put(*p)
	detail := fmt.Sprintf("gave %s a new token, with the role %s", p.Name, p.Role)
	if p.Until != 0 {
		detail += ", until " + p.Until.Time().Format(time.RFC3339)
	}
	if p.Name == c.By { // with this id, their former token could read the new one: see Repeater
		c = &Command{At: c.At, By: c.By}
	}
	s.note(c, action{verb: schema.VerbAdmin, detail: detail})
	return Outcome{}, nil
}

// LooksLike refuses a name that could pass for another.
func LooksLike(name, other string) error {
	return schema.Errorf(schema.Conflict, "%+q could pass for %+q in the record; use exactly that name, or a clearly different one", name, other)
}

func (p *PutOperator) key() string                      { return p.Name }
func (p *PutOperator) lastingAdmin() bool               { return p.Role == schema.RoleAdmin && p.Until == 0 }
func (p *PutOperator) expired(at protocol.Instant) bool { return p.Until != 0 && p.Until <= at }

func (p *PutOperator) view() schema.Operator {
	view := schema.Operator{Name: p.Name, Role: p.Role}
	if p.Until != 0 {
		view.Expires = min(p.Until, lastExpiry).Time()
	}
	return view
}

// RemoveOperator ends an operator's access.
//
//wire:kind 18
type RemoveOperator struct {
	Name string `wire:"1"`
}

func (r *RemoveOperator) apply(s *State, c *Command) (Outcome, error) {
	switch {
	case !s.lastAdmin(r.Name) && s.endSessions(func(i *SignIn) bool { return i.Name == r.Name }):
	case s.operators.get(r.Name) == nil:
		return Outcome{}, schema.Errorf(schema.NotFound, "no operator is named %q", r.Name)
	case s.lastAdmin(r.Name):
		return Outcome{}, errLastAdmin(r.Name)
	}
	s.operators.remove(r.Name)
	s.note(c, action{verb: schema.VerbAdmin, detail: "removed operator " + r.Name})
	return Outcome{}, nil
}

func errLastAdmin(name string) error {
	return schema.Errorf(schema.Conflict, "%s is the only admin whose token does not expire; add another first", name)
}

func (s *State) lastAdmin(name string) bool {
	operator := s.operators.get(name)
	return operator != nil && operator.lastingAdmin() &&
		!slices.ContainsFunc(s.operators.rows, func(o PutOperator) bool { return o.lastingAdmin() && o.Name != name })
}

// Authenticate returns the holder of the token that has the given hash, or an Unauthenticated error.
// A change of role comes with a new token, so one that is still good has the role that it was admitted with.
func (s *State) Authenticate(hash []byte, at protocol.Instant) (schema.Operator, error) {
	if session := s.signOn.sessions.get(string(hash)); session != nil && session.expired(at) {
		return schema.Operator{}, schema.Errorf(schema.Unauthenticated, "the session has ended; sign in again")
	} else if session != nil {
		return session.view(), nil
	}
	for i := range s.operators.rows {
		switch o := &s.operators.rows[i]; {
		case !bytes.Equal(o.TokenHash, hash):
		case o.expired(at):
			return schema.Operator{}, schema.Errorf(schema.Unauthenticated, "the token expired at %s; ask an admin for a new one", o.Until.Time().Format(time.RFC3339))
		default:
			return o.view(), nil
		}
	}
	if s.signOn.settings.Issuer != "" {
		return schema.Operator{}, schema.Errorf(schema.Unauthenticated, "the token is unknown or has ended; sign in again, or ask an admin for a new one")
	}
	return schema.Operator{}, schema.Errorf(schema.Unauthenticated, "the token is unknown or has been replaced; ask an admin for a new one")
}

// checkAuthority refuses a command whose token has ended since a server admitted it.
func (s *State) checkAuthority(c *Command) error {
	if len(c.Authority) == 0 {
		return nil
	}
	_, err := s.Authenticate(c.Authority, c.At)
	return err
}

// Operators lists the operators by name.
func (s *State) Operators() []schema.Operator {
	var all []schema.Operator
	for i := range s.operators.rows {
		all = append(all, s.operators.rows[i].view())
	}
	slices.SortFunc(all, func(a, b schema.Operator) int { return strings.Compare(a.Name, b.Name) })
	return all
}

// IsOperator reports whether someone has exactly this name now.
func (s *State) IsOperator(name string) bool { return s.operators.get(name) != nil }

// Actors lists, in order, the names of present and removed operators, and all others in the record of actions.
func (s *State) Actors() []string {
	var names []string
	for _, o := range s.operators.rows {
		names = append(names, o.Name)
	}
	for _, m := range s.subjects.rows {
		if name, found := strings.CutPrefix(m.name, operatorSubject+" "); found {
			names = append(names, name)
		}
	}
	for i := range s.actions {
		names = append(names, s.actions[i].by)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

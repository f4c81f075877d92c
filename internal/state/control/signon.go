package control

import (
	"cmp"
	"fmt"
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// sessionsEach bounds one person's, since each tab and each terminal has its own. One more ends their oldest.
const sessionsEach = 20

// signOn is the provider, and those whom it has signed in.
type signOn struct {
	settings SetSignOn              `wire:"1"`
	sessions table[SignIn, *SignIn] `wire:"2"`
}

// SetSignOn replaces the provider's settings. It ends every session, since each rests on the roles that they gave.
//
//wire:kind 1067 needs5
type SetSignOn struct {
	schema.SignOn `wire:"1"`
}

func (*SetSignOn) subject() subject { return subject{kind: "single sign-on"} }

func (n *SetSignOn) apply(s *State, c *Command) (Outcome, error) {
	old, detail := s.signOn.settings, "turned single sign-on off"
	if s.signOn = (signOn{}); n.Issuer != "" {
		s.signOn.settings, detail = *n, fmt.Sprintf("set single sign-on by %s, with the roles %v", n.Issuer, n.Roles)
		if n.Issuer == old.Issuer && n.ClientID == old.ClientID { // the secret must not follow a change of provider
			s.signOn.settings.ClientSecret = cmp.Or(n.ClientSecret, old.ClientSecret)
		}
	}
	s.note(c, action{verb: schema.VerbAdmin, detail: detail})
	return Outcome{}, nil
}

// SignOn returns the settings, with the client's secret and no sessions.
func (s *State) SignOn() schema.SignOn {
	view := s.signOn.settings.SignOn
	view.Version = s.version(s.signOn.settings.subject())
	return view
}

// Sessions lists each person who is signed in once, with their latest session.
func (s *State) Sessions(now protocol.Instant) (all []schema.Operator) {
	for i := range s.signOn.sessions.rows {
		if session := &s.signOn.sessions.rows[i]; !session.expired(now) {
			all = append(all, session.view())
		}
	}
	slices.SortFunc(all, func(a, b schema.Operator) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), b.Expires.Compare(a.Expires))
	})
	return slices.CompactFunc(all, func(a, b schema.Operator) bool { return a.Name == b.Name })
}

// SignIn gives a token to someone for whom the provider has vouched.
//
//wire:kind 1068 needs5
type SignIn struct {
	PutOperator `wire:"1"`
	// Settings is the version of those that they were judged by, and Group the one that gave their role.
	Settings schema.Version `wire:"2"`
	Group    string         `wire:"3"`
	// These let the provider be asked about them again.
	Subject    string `wire:"1360,since6"`
	Refresh    string `wire:"1361,since6"`
	Lists      bool   `wire:"1362,since6"`
	Unanswered bool   `wire:"1363,since6"`
	Reusable   bool   `wire:"1364,since6"`
	// Reviews counts each Reviewed that it has had.
	Reviews uint32 `wire:"1365,since6"`
	// Length, unless zero, is how long it is meant to last from the reading since. Its first end was later than Until by taken.
	Length protocol.Millis `wire:"1370,since6"`
	since  Timer           `wire:"1371,since6"`
	taken  protocol.Millis `wire:"1372,since6"`
	// followed says that it has once been shortened, and so goes by its timer.
	followed bool `wire:"1373,since6"`
	// withheld is what reviews have taken from its length, and the provider's next yes gives back.
	withheld protocol.Millis `wire:"1374,since7"`
}

// Withheld returns how much the provider's next yes would lengthen it.
func (i *SignIn) Withheld() protocol.Millis { return i.withheld }

func (i *SignIn) key() string { return string(i.TokenHash) }

func (i *SignIn) apply(s *State, c *Command) (Outcome, error) {
	if i.Settings != s.SignOn().Version {
		return Outcome{}, schema.Errorf(schema.Unauthenticated, "single sign-on was changed meanwhile; sign in again")
	}
	for _, other := range s.operators.rows {
		if other.Name == i.Name || other.Likeness == i.Likeness {
			return Outcome{}, schema.Errorf(schema.Forbidden, "%+q could pass for the operator %+q in the record; ask an admin to remove or rename that one", i.Name, other.Name)
		}
	}
	var own []SignIn
	for _, session := range s.signOn.sessions.rows {
		if session.Name == i.Name {
			own = append(own, session)
		}
	}
	slices.SortFunc(own, func(a, b SignIn) int { return cmp.Compare(b.Until, a.Until) })
	s.endSessions(func(old *SignIn) bool {
		// One with another role rests on groups that they have since left.
		return old.expired(s.Passed()) || old.Name == i.Name && (old.Role != i.Role || len(own) >= sessionsEach && old.Until <= own[sessionsEach-1].Until)
	})
	if len(s.signOn.sessions.rows) >= maxOperators {
		return Outcome{}, schema.Errorf(schema.Unavailable, "%d sessions are open, which is the limit; try again later", maxOperators)
	}
	session := *i
	if s.Level.Has(wire.Format6) {
		session.since = c.Proposed
	}
	s.signOn.sessions.put(session)
	s.note(c, action{verb: schema.VerbAdmin, detail: fmt.Sprintf("signed in with the role %s, from the group %s", i.Role, i.Group)})
	return Outcome{}, nil
}

// endSessions reports whether there were any such.
func (s *State) endSessions(which func(*SignIn) bool) (ended bool) {
	sessions := &s.signOn.sessions
	for i := len(sessions.rows) - 1; i >= 0; i-- {
		if which(&sessions.rows[i]) {
			sessions.remove(sessions.rows[i].key())
			ended = true
		}
	}
	return ended
}

// SignOut ends the session on whose Authority it is made.
//
//wire:kind 1069 needs5
type SignOut struct{}

func (*SignOut) apply(s *State, c *Command) (Outcome, error) {
	s.signOn.sessions.remove(string(c.Authority))
	return Outcome{}, nil
}

// Reviewable returns the open sessions about which the provider can be asked.
func (s *State) Reviewable(now protocol.Instant) []SignIn {
	return slices.DeleteFunc(slices.Clone(s.signOn.sessions.rows), func(i SignIn) bool { return i.Refresh == "" || i.expired(now) })
}

// Reviewed records what the provider has said of a session: what takes the place of its own fields, or why it is Lost. Only the leader makes one.
//
//wire:kind 1377 needs6
type Reviewed struct {
	TokenHash  []byte `wire:"1"`
	Refresh    string `wire:"2"`
	Lost       string `wire:"3"`
	Lists      bool   `wire:"4"`
	Unanswered bool   `wire:"5"`
	Reusable   bool   `wire:"7"`
	// Left, unless zero, is the longest that it may still last.
	Left protocol.Millis `wire:"8"`
	// After is the session's Reviews as they were read, so that a leader who was paused undoes nothing that the next has learned.
	After uint32 `wire:"9"`
	// Vouched says that the provider said yes, which undoes every earlier Left.
	Vouched bool `wire:"10,since7"`
}

func (r *Reviewed) apply(s *State, c *Command) (Outcome, error) {
	session := s.signOn.sessions.get(string(r.TokenHash))
	switch {
	case session == nil:
	case r.After != session.Reviews:
		return Outcome{}, schema.Errorf(schema.Conflict, "another server has asked about this session meanwhile")
	case r.Lost != "":
		s.note(&Command{At: c.At, By: session.Name}, action{verb: schema.VerbAdmin, detail: "was signed out, since " + r.Lost})
		s.signOn.sessions.remove(session.key())
	default:
		renewed := *session
		renewed.Refresh, renewed.Lists, renewed.Unanswered, renewed.Reusable = r.Refresh, r.Lists, r.Unanswered, r.Reusable
		renewed.Reviews++
		if end := c.At.Add(r.Left); r.Left != 0 && r.Left != session.Length && end < session.Until {
			if s.Level.Has(wire.Format7) { // a time that is set back must not pass for more of its length
				renewed.withheld += max(0, min(session.Until.Sub(end), session.Length-r.Left))
			}
			renewed.since, renewed.Length = c.Proposed, r.Left
			renewed.endAt(end)
		}
		if r.Vouched && renewed.withheld > 0 {
			renewed.endAt(renewed.Until.Add(renewed.withheld))
			renewed.Length, renewed.withheld = renewed.Length+renewed.withheld, 0
		}
		s.signOn.sessions.put(renewed)
	}
	return Outcome{}, nil
}

// IsSession reports whether a token came from single sign-on.
func (s *State) IsSession(hash []byte) bool { return s.signOn.sessions.get(string(hash)) != nil }

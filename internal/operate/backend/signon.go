package backend

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"northmere.example/rebound/internal/base/sched"
	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/operate/signon"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	usualSessionHours = 12
	// blindSessionHours is how long a session lasts while the provider says neither yes nor no.
	blindSessionHours = 1
	// refusedSessionLength lets someone whom the provider may have refused by mistake finish what they are doing, and sign in again.
	refusedSessionLength = 5 * time.Minute
	sessionReview        = time.Minute
	reviewsAtOnce        = 8
	longestName          = 254
	discoveryLife        = time.Hour
)

// discovered is a provider, as some version of the settings has it.
type discovered struct {
	*signon.Provider
	settings schema.SignOn
	at       time.Duration
}

// SignOn implements api.Settings.
func (b *Backend) SignOn(ctx context.Context) (schema.SignOn, error) {
	return read(ctx, b, surely(func(s *control.State) schema.SignOn {
		view := s.SignOn()
		view.ClientSecret, view.Sessions = "", s.Sessions(b.Host.Clock.Now())
		return view
	}))
}

// SetSignOn implements api.Settings. It asks the provider first, since a slip would sign everyone out and let nobody back in.
func (b *Backend) SetSignOn(ctx context.Context, by string, settings schema.SignOn) error {
	command := control.Command{By: by, Change: &control.SetSignOn{SignOn: settings}}
	if settings.Issuer != "" {
		if _, err := signon.Discover(ctx, settings); err != nil {
			return b.refuse(ctx, command, schema.Errorf(schema.Invalid, "server %s could not read the provider's description: %.300v", b.Config.Name, err))
		}
	}
	_, err := b.submit(ctx, command)
	if err == nil {
		b.spread(ctx)
	}
	return err
}

// provider returns nil if single sign-on is off.
func (b *Backend) provider(ctx context.Context) (*discovered, error) {
	settings, err := read(ctx, b, surely((*control.State).SignOn))
	if err != nil || settings.Issuer == "" {
		return nil, err
	}
	found, err := b.discover(ctx, settings)
	if err != nil {
		return nil, schema.Errorf(schema.Unavailable, "this server cannot reach the provider of single sign-on; try another, or use a token")
	}
	return found, nil
}

// discover reads the provider's description, if that is due. Beside an error it returns the last that it read, if any.
func (b *Backend) discover(ctx context.Context, settings schema.SignOn) (known *discovered, err error) {
	if known = b.discovered.Load(); known != nil && known.settings.Version != settings.Version {
		known = nil
	}
	if known != nil && b.Host.Elapsed()-known.at < discoveryLife {
		return known, nil
	}
	found := &discovered{settings: settings, at: b.Host.Elapsed()}
	if found.Provider, err = signon.Discover(ctx, settings); err != nil {
		b.Log.Warn("could not reach the provider of single sign-on", "error", err)
		return known, err
	}
	b.discovered.Store(found)
	return found, nil
}

// SignOnOffer implements api.Sessions.
func (b *Backend) SignOnOffer(ctx context.Context) (schema.SignOnOffer, error) {
	provider, err := b.provider(ctx)
	if provider == nil {
		return schema.SignOnOffer{}, err
	}
	return provider.Offer(), nil
}

// SignIn implements api.Sessions.
func (b *Backend) SignIn(ctx context.Context, code schema.SignOnCode) (none schema.OperatorToken, _ error) {
	provider, err := b.provider(ctx)
	if provider == nil {
		return none, cmp.Or[error](err, schema.Errorf(schema.NotFound, "single sign-on is off; use a token"))
	}
	name, member, grant, err := provider.Identify(ctx, code)
	if err != nil {
		b.Log.Info("refused a sign-in", "error", err)
		return none, err
	}
	if err := identity.CheckName(name); err != nil || len(name) > longestName {
		return none, schema.Errorf(schema.Forbidden, "%+.80q cannot be a name in the record; an admin must choose another name claim", name)
	}
	actors, err := read(ctx, b, surely((*control.State).Actors))
	if err == nil {
		name, err = recordedName(name, actors)
	}
	if err != nil {
		return none, err
	}
	hours := usualSessionHours
	if grant.Refresh == "" {
		hours = blindSessionHours
	}
	token, length := identity.NewToken(), b.Config.Cluster.Clock.Scaled(time.Duration(cmp.Or(provider.settings.SessionHours, hours))*time.Hour)
	hash, until := identity.HashToken(token), b.Host.Clock.Now().Add(length)
	operator := schema.Operator{Name: name, Role: member.Role}
	err = b.change(ctx, name, &control.SignIn{
		PutOperator: control.PutOperator{Operator: operator, TokenHash: hash[:], Until: until, Likeness: identity.Likeness(name)},
		Settings:    provider.settings.Version, Group: member.Group, Subject: grant.Subject, Refresh: grant.Refresh, Lists: grant.Lists, Length: length,
	})
	if operator.Expires = until.Time(); err != nil {
		return none, err
	}
	return schema.OperatorToken{Operator: operator, Token: token}, nil
}

// WatchSessions runs ReviewSessions on the control group's leader, until ctx ends.
func (b *Backend) WatchSessions(ctx context.Context) {
	b.whileLeading(ctx, sessionReview, "ask the provider about those who are signed in", b.ReviewSessions)
}

// ReviewSessions asks the provider about everyone who is signed in, and leaves each session what timeLeft allows.
func (b *Backend) ReviewSessions(ctx context.Context) (failure error) {
	sessions, err := read(ctx, b, surely(func(s *control.State) []control.SignIn { return s.Reviewable(b.Host.Clock.Now()) }))
	if len(sessions) == 0 {
		return err
	}
	settings, err := read(ctx, b, surely((*control.State).SignOn))
	if err != nil || settings.Version != sessions[0].Settings { // a token must not follow a change of provider
		return err
	}
	provider, undiscovered := b.discover(ctx, settings)
	review := func(session *control.SignIn) error {
		if provider != nil {
			return b.reviewSession(ctx, provider, session)
		}
		grant := grantOf(session)
		return errors.Join(undiscovered, b.heed(ctx, session, grant, signon.Standing{Grant: grant, Verdict: signon.VerdictOf(undiscovered)}, settings))
	}
	for some := range slices.Chunk(sessions, reviewsAtOnce) {
		if !b.leadsControl() { // a refresh token that is used twice may be revoked
			break
		}
		errs := make([]error, len(some))
		sched.Each(b.Host, len(some), func(i int) { errs[i] = review(&some[i]) })
		failure = cmp.Or(failure, cmp.Or(errs...))
	}
	return failure
}

func grantOf(session *control.SignIn) signon.Grant {
	return signon.Grant{Subject: session.Subject, Refresh: session.Refresh, Lists: session.Lists, Unanswered: session.Unanswered, Reusable: session.Reusable}
}

func (b *Backend) reviewSession(ctx context.Context, provider *discovered, session *control.SignIn) error {
	grant := grantOf(session)
	stored := grant
	if !grant.Reusable { // the request may spend the token, and this server may not live to say so
		stored.Unanswered = true
		if err := b.recordReview(ctx, session, signon.Standing{Grant: stored}, 0); err != nil {
			return err
		}
	}
	s, err := provider.Review(ctx, grant, session.Role)
	return errors.Join(err, b.heed(ctx, session, stored, s, provider.settings))
}

// heed records a standing, if that changes a session whose grant is stored.
func (b *Backend) heed(ctx context.Context, session *control.SignIn, stored signon.Grant, s signon.Standing, settings schema.SignOn) error {
	if s.Verdict == signon.Unlisted && settings.SessionHours != 0 {
		s.Verdict = signon.Vouched // the admin has said how long groups are trusted
	}
	scaled, now := b.Config.Cluster.Clock.Scaled, b.Host.Clock.Now()
	left := scaled(timeLeft(s.Verdict))
	hourEnds := session.Until.Add(session.Withheld() - scaled((usualSessionHours-blindSessionHours)*time.Hour))
	switch {
	case s.Verdict == signon.Unlisted && hourEnds > max(session.Until, now):
		// A refusal has taken part of its hour. A yes can only give back everything, so the rest is taken again.
		if err := b.recordReview(ctx, session, signon.Standing{Grant: s.Grant, Verdict: signon.Vouched}, 0); err != nil {
			return err
		}
		left = hourEnds.Sub(now)
	case now.Add(left) >= session.Until:
		left = 0
	}
	if s.Lost == "" && s.Grant == stored && left == 0 && (s.Verdict != signon.Vouched || session.Withheld() == 0) {
		return nil
	}
	return b.recordReview(ctx, session, s, left)
}

// timeLeft returns how long access outlives the provider's last yes once it has given another verdict, or zero for no new limit.
// A provider that is down sets none: nobody can be removed there, and the storm that took it down is when operators are needed.
func timeLeft(verdict signon.Verdict) time.Duration {
	switch verdict {
	case signon.Refused:
		return refusedSessionLength
	case signon.Unclear, signon.Unlisted:
		return blindSessionHours * time.Hour
	}
	return 0
}

func (b *Backend) recordReview(ctx context.Context, session *control.SignIn, s signon.Standing, left protocol.Millis) error {
	review := &control.Reviewed{
		TokenHash: session.TokenHash, After: session.Reviews, Lost: s.Lost, Left: left, Vouched: s.Verdict == signon.Vouched,
		Refresh: s.Refresh, Lists: s.Lists, Unanswered: s.Unanswered, Reusable: s.Reusable,
	}
	session.Reviews++
	return b.change(ctx, "", review)
}

// spelling returns a name as the record has it. A provider may spell one address in two ways, and ending that person's access must end it all.
func spelling(name string, actors []string) string {
	same := func(other string) bool { return len(other) == len(name) && strings.EqualFold(other, name) }
	if i := slices.IndexFunc(actors, same); i >= 0 && strings.Contains(name, "@") && !slices.Contains(actors, name) {
		return actors[i]
	}
	return name
}

// recordedName returns the name under which someone acts.
func recordedName(name string, actors []string) (string, error) {
	if name = spelling(name, actors); slices.Contains(actors, name) {
		return name, nil
	}
	if i := slices.IndexFunc(actors, func(other string) bool { return identity.Alike(other, name) }); i >= 0 {
		return "", schema.Errorf(schema.Forbidden, "%+q could pass for %+q in the record; ask an admin for a token under a clearly different name", name, actors[i])
	}
	return name, nil
}

// SignOut implements api.Sessions.
func (b *Backend) SignOut(ctx context.Context, by string) error {
	if session, _ := peek(b, surely(func(s *control.State) bool { return s.IsSession(b.authority(ctx)) })); !session {
		return nil
	}
	return b.change(ctx, by, new(control.SignOut))
}

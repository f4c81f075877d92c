package signon

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/url"
	"slices"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"northmere.example/rebound/schema"
)

// Verdict is what a provider's answer means for a session.
type Verdict uint8

// The verdicts, from the one that says least.
const (
	// Down is no answer, or one that says to come back later.
	Down Verdict = iota
	// Unclear is an answer that is neither yes nor no. Some providers fail in this way for a person whom they cannot find.
	Unclear
	// Unlisted vouches for the person, but the provider gives their groups only at sign-in.
	Unlisted
	// Refused is a no that may have another cause than the person's removal, such as a token that a lost request has spent.
	Refused
	// Removed is a certain no.
	Removed
	// Vouched is a yes, for the person and their role.
	Vouched
)

// Standing is what the provider says of someone who is signed in.
type Standing struct {
	// Grant replaces the one that was used, even beside an error.
	Grant
	Verdict Verdict
	// Lost is the reason for the verdict Removed.
	Lost string
}

// Review asks whether someone still has a role. The standing holds beside an error, which says why the provider gave no plain answer.
func (p *Provider) Review(ctx context.Context, grant Grant, role schema.Role) (Standing, error) {
	s, ctx := Standing{Grant: grant}, oidc.ClientContext(ctx, p.web)
	tokens, err := p.askForTokens("", func(client *oauth2.Config) (*oauth2.Token, error) {
		return client.TokenSource(ctx, &oauth2.Token{RefreshToken: grant.Refresh}).Token()
	})
	if refusal, ok := errors.AsType[*oauth2.RetrieveError](err); ok && refusal.ErrorCode == "invalid_grant" {
		if s.Unanswered {
			return Standing{Verdict: Refused}, nil
		}
		return Standing{Verdict: Removed, Lost: "the provider no longer vouches for them"}, nil
	}
	if err != nil {
		s.Verdict, s.Unanswered = VerdictOf(err), s.Unanswered || mayHaveSpent(err)
		return s, err
	}
	s.Refresh, s.Unanswered, s.Reusable = tokens.RefreshToken, false, tokens.RefreshToken == grant.Refresh
	claims := map[string]any{"sub": grant.Subject}
	if idToken(tokens) != "" {
		claims, err = p.signedClaims(ctx, tokens)
	}
	if err == nil {
		err = p.complete(ctx, tokens, claims)
	}
	// Providers leave out an empty list of groups, but some give none at all after the sign-in.
	s.Lists = s.Lists || err == nil && claims[p.groupsClaim()] != nil
	switch {
	case err != nil:
		s.Verdict = VerdictOf(err)
	case !s.Lists:
		s.Verdict = Unlisted
	case claims["sub"] != grant.Subject || p.membership(claims).Role != role:
		s.Verdict, s.Lost = Removed, "their groups at the provider no longer give the role "+string(role)
	default:
		s.Verdict = Vouched
	}
	return s, err
}

var comeBackLater = []int{http.StatusRequestTimeout, http.StatusTooManyRequests, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout}

// pages makes "come back later" from any page look like no answer. The library would give its status only as text.
type pages struct{ http.RoundTripper }

func (p pages) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := p.RoundTripper.RoundTrip(request)
	if err == nil && request.Method == http.MethodGet && slices.Contains(comeBackLater, response.StatusCode) {
		response.Body.Close()
		return nil, errors.New(response.Status)
	}
	return response, err
}

// VerdictOf judges a request that failed. Providers disagree on the code for a dead token, so any is a refusal unless it is known to be about something else.
func VerdictOf(err error) Verdict {
	refusal, answered := errors.AsType[*oauth2.RetrieveError](err)
	_, unreached := errors.AsType[*url.Error](err)
	switch {
	case !answered && unreached:
		return Down
	case !answered:
		return Unclear
	case slices.Contains(comeBackLater, refusal.Response.StatusCode), refusal.ErrorCode == "temporarily_unavailable":
		return Down
	case refusal.Response.StatusCode >= http.StatusInternalServerError, slices.Contains([]string{"", "invalid_client", "server_error"}, refusal.ErrorCode):
		return Unclear
	}
	return Refused
}

// mayHaveSpent reports whether a request that failed may have been carried out all the same.
func mayHaveSpent(err error) bool {
	if refusal, ok := errors.AsType[*oauth2.RetrieveError](err); ok {
		return refusal.Response.StatusCode >= http.StatusInternalServerError && refusal.Response.StatusCode != http.StatusServiceUnavailable
	}
	failure, ok := errors.AsType[*net.OpError](err)
	return !ok || failure.Op != "dial"
}

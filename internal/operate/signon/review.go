package signon

import (
	"context"
	"errors"
	"net"
	"net/http"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"northmere.example/rebound/schema"
)

// Standing is what the provider says of someone who is signed in.
type Standing struct {
	// Grant replaces the one that was used, even beside an error.
	Grant
	// Lost is why they no longer have their role. Blind says that this cannot be found out.
	Lost  string
	Blind bool
}

// Review asks whether someone still has a role. An error means that the provider did not say.
func (p *Provider) Review(ctx context.Context, grant Grant, role schema.Role) (Standing, error) {
	s, web, route := Standing{Grant: grant}, *p.web, &watched{RoundTripper: p.web.Transport}
	web.Transport = route
	tokens, err := p.client("").TokenSource(oidc.ClientContext(ctx, &web), &oauth2.Token{RefreshToken: grant.Refresh}).Token()
	s.Unanswered = err != nil && (s.Unanswered || route.unanswered)
	if refusal, ok := errors.AsType[*oauth2.RetrieveError](err); ok && refusal.ErrorCode == "invalid_grant" {
		if s.Refresh, s.Blind = "", s.Unanswered; !s.Blind {
			s.Lost = "the provider no longer vouches for them"
		}
		return s, nil
	} else if err != nil {
		return s, err
	}
	ctx, s.Refresh = oidc.ClientContext(ctx, p.web), tokens.RefreshToken
	s.Reusable = s.Refresh == grant.Refresh
	claims := map[string]any{"sub": grant.Subject}
	if idToken(tokens) != "" {
		claims, err = p.signedClaims(ctx, tokens)
	}
	if err == nil {
		err = p.complete(ctx, tokens, claims)
	}
	if err != nil {
		return s, err
	}
	// Providers leave out an empty list of groups, but some give none at all after the sign-in.
	s.Lists = s.Lists || claims[p.groupsClaim()] != nil
	if s.Blind = !s.Lists; s.Lists && (claims["sub"] != grant.Subject || p.membership(claims).Role != role) {
		s.Lost = "their groups at the provider no longer give the role " + string(role)
	}
	return s, nil
}

// watched notes a request that may have been carried out though no answer says so. The library may try twice, and tells only of the second.
type watched struct {
	http.RoundTripper
	unanswered bool
}

func (w *watched) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := w.RoundTripper.RoundTrip(request)
	if err == nil {
		w.unanswered = w.unanswered || response.StatusCode >= http.StatusInternalServerError && response.StatusCode != http.StatusServiceUnavailable
	} else if failure, ok := errors.AsType[*net.OpError](err); !ok || failure.Op != "dial" {
		w.unanswered = true
	}
	return response, err
}

// Package signon asks an OpenID Connect provider who has signed in, by the authorization code flow with PKCE.
//
// The browser keeps the state and the verifier, so a server keeps nothing between the two halves, and any server can finish what another began.
package signon

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"northmere.example/rebound/schema"
)

const patience = 10 * time.Second

// Provider is safe for concurrent use.
type Provider struct {
	settings schema.SignOn
	web      *http.Client
	oidc     *oidc.Provider
	// prefersForm says that it has been seen to want the secret in the form, and not in the header.
	prefersForm atomic.Bool
}

// Discover reads a provider's own description.
func Discover(ctx context.Context, settings schema.SignOn) (_ *Provider, err error) {
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, TLSClientConfig: &tls.Config{}, IdleConnTimeout: time.Minute}
	if settings.CAPEM != "" {
		if transport.TLSClientConfig.RootCAs = x509.NewCertPool(); !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM([]byte(settings.CAPEM)) {
			return nil, errors.New("its certificate authority is not in PEM form")
		}
	}
	// A redirect would take the client's secret to an address that no admin named.
	p := &Provider{settings: settings, web: &http.Client{Transport: pages{transport}, Timeout: patience, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}}
	p.oidc, err = oidc.NewProvider(oidc.ClientContext(ctx, p.web), settings.Issuer)
	return p, err
}

// Offer says where to send someone.
func (p *Provider) Offer() schema.SignOnOffer {
	return schema.SignOnOffer{AuthorizationEndpoint: p.oidc.Endpoint().AuthURL, ClientID: p.settings.ClientID, Scope: oidc.ScopeOpenID + " " + cmp.Or(p.settings.Scopes, "email profile")}
}

// Grant lets the provider be asked about a person again. Refresh is empty if the provider does not allow that.
type Grant struct {
	Subject, Refresh string
	// Lists says that the provider is known to give their groups when it is asked again.
	Lists bool
	// Unanswered says that a request whose answer was lost may have spent Refresh.
	Unanswered bool
	// Reusable says that Refresh has been used, and that the provider did not replace it.
	Reusable bool
}

// Identify returns whom a code stands for, and the first of the settings' groups that they are in. Its error can be shown to them.
func (p *Provider) Identify(ctx context.Context, code schema.SignOnCode) (name string, member schema.GroupRole, grant Grant, _ error) {
	ctx = oidc.ClientContext(ctx, p.web)
	var claims map[string]any
	tokens, err := p.askForTokens(code.RedirectURI, func(client *oauth2.Config) (*oauth2.Token, error) {
		return client.Exchange(ctx, code.Code, oauth2.VerifierOption(code.Verifier))
	})
	if err == nil {
		claims, err = p.signedClaims(ctx, tokens)
	}
	// This binds the token to the browser that asked for it, even if the provider ignores PKCE.
	if err == nil && claims["nonce"] != oauth2.S256ChallengeFromVerifier(code.Verifier) {
		err = errors.New("its token is for another sign-in")
	}
	byInfo := claims[p.groupsClaim()] == nil
	if err == nil {
		err = p.complete(ctx, tokens, claims)
	}
	if err != nil {
		return "", member, grant, schema.Errorf(schema.Unauthenticated, "the provider did not vouch for you: %.600v", err)
	}
	subject, _ := claims["sub"].(string)
	name, member, err = p.judge(claims)
	return name, member, Grant{Subject: subject, Refresh: tokens.RefreshToken, Lists: byInfo}, err
}

func (p *Provider) nameClaim() string   { return cmp.Or(p.settings.NameClaim, "email") }
func (p *Provider) groupsClaim() string { return cmp.Or(p.settings.GroupsClaim, "groups") }

// membership returns the first of the settings' groups that someone is in, or the zero value.
func (p *Provider) membership(claims map[string]any) schema.GroupRole {
	groups, listed := claims[p.groupsClaim()].([]any)
	if !listed {
		groups = []any{claims[p.groupsClaim()]}
	}
	for _, r := range p.settings.Roles {
		if slices.Contains(groups, any(r.Group)) {
			return r
		}
	}
	return schema.GroupRole{}
}

func (p *Provider) judge(claims map[string]any) (name string, _ schema.GroupRole, err error) {
	nameClaim, groupsClaim, member := p.nameClaim(), p.groupsClaim(), p.membership(claims)
	name, _ = claims[nameClaim].(string)
	switch {
	case name == "":
		err = fmt.Errorf("the provider gave no claim %q; an admin must check the scopes and the name claim", nameClaim)
	case nameClaim == "email" && (claims["email_verified"] == false || claims["email_verified"] == "false"):
		err = fmt.Errorf("the provider has not verified the address %q", name)
	case claims[groupsClaim] == nil:
		err = fmt.Errorf("the provider gave no claim %q for %q; an admin must check their groups, the scopes and the groups claim", groupsClaim, name)
	case member.Role == "":
		err = fmt.Errorf("%q is in no group that has a role here; ask an admin", name)
	default:
		return name, member, nil
	}
	return "", schema.GroupRole{}, schema.Errorf(schema.Forbidden, "%v", err)
}

func idToken(tokens *oauth2.Token) string {
	signed, _ := tokens.Extra("id_token").(string)
	return signed
}

func (p *Provider) signedClaims(ctx context.Context, tokens *oauth2.Token) (claims map[string]any, _ error) {
	id, err := p.oidc.Verifier(&oidc.Config{ClientID: p.settings.ClientID}).Verify(ctx, idToken(tokens))
	if err == nil {
		err = id.Claims(&claims)
	}
	return claims, err
}

// complete adds the user's info to claims that lack a name or groups.
func (p *Provider) complete(ctx context.Context, tokens *oauth2.Token, claims map[string]any) error {
	if p.oidc.UserInfoEndpoint() == "" || claims[p.nameClaim()] != nil && claims[p.groupsClaim()] != nil {
		return nil
	}
	info, err := p.oidc.UserInfo(ctx, oauth2.StaticTokenSource(tokens))
	if err != nil {
		return err
	}
	if info.Subject != claims["sub"] {
		return errors.New("its user info is another person's")
	}
	return info.Claims(&claims)
}

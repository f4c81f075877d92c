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
	p := &Provider{settings: settings, web: &http.Client{Transport: transport, Timeout: patience, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}}
	p.oidc, err = oidc.NewProvider(oidc.ClientContext(ctx, p.web), settings.Issuer)
	return p, err
}

// Offer says where to send someone.
func (p *Provider) Offer() schema.SignOnOffer {
	return schema.SignOnOffer{AuthorizationEndpoint: p.oidc.Endpoint().AuthURL, ClientID: p.settings.ClientID, Scope: oidc.ScopeOpenID + " " + cmp.Or(p.settings.Scopes, "email profile")}
}

// Identify returns whom a code stands for, and the first of the settings' groups that they are in. Its error can be shown to them.
func (p *Provider) Identify(ctx context.Context, code schema.SignOnCode) (name string, _ schema.GroupRole, _ error) {
	nameClaim, groupsClaim := cmp.Or(p.settings.NameClaim, "email"), cmp.Or(p.settings.GroupsClaim, "groups")
	claims, err := p.claims(oidc.ClientContext(ctx, p.web), code, nameClaim, groupsClaim)
	if err != nil {
		return "", schema.GroupRole{}, schema.Errorf(schema.Unauthenticated, "the provider did not vouch for you: %.300v", err)
	}
	name, _ = claims[nameClaim].(string)
	groups, listed := claims[groupsClaim].([]any)
	if !listed {
		groups = []any{claims[groupsClaim]}
	}
	first := slices.IndexFunc(p.settings.Roles, func(r schema.GroupRole) bool { return slices.Contains(groups, any(r.Group)) })
	switch {
	case name == "":
		err = fmt.Errorf("the provider gave no claim %q; an admin must check the scopes and the name claim", nameClaim)
	case nameClaim == "email" && (claims["email_verified"] == false || claims["email_verified"] == "false"):
		err = fmt.Errorf("the provider has not verified the address %q", name)
	case claims[groupsClaim] == nil:
		err = fmt.Errorf("the provider gave no claim %q for %q; an admin must check their groups, the scopes and the groups claim", groupsClaim, name)
	case first < 0:
		err = fmt.Errorf("%q is in no group that has a role here; ask an admin", name)
	default:
		return name, p.settings.Roles[first], nil
	}
	return "", schema.GroupRole{}, schema.Errorf(schema.Forbidden, "%v", err)
}

// endpoint says how to send the client's secret, if the provider takes it in only one way. A wrong guess would spend the code.
func (p *Provider) endpoint() oauth2.Endpoint {
	var described struct {
		Methods []string `json:"token_endpoint_auth_methods_supported"`
	}
	_ = p.oidc.Claims(&described) // it need not say
	endpoint := p.oidc.Endpoint()
	switch header, form := slices.Contains(described.Methods, "client_secret_basic"), slices.Contains(described.Methods, "client_secret_post"); {
	case header && !form && p.settings.ClientSecret != "":
		endpoint.AuthStyle = oauth2.AuthStyleInHeader
	case form && !header:
		endpoint.AuthStyle = oauth2.AuthStyleInParams
	}
	return endpoint
}

// claims returns those of the ID token, and if it lacks any that are wanted, those of the user's info too.
func (p *Provider) claims(ctx context.Context, code schema.SignOnCode, wanted ...string) (claims map[string]any, _ error) {
	config := oauth2.Config{ClientID: p.settings.ClientID, ClientSecret: p.settings.ClientSecret, Endpoint: p.endpoint(), RedirectURL: code.RedirectURI}
	tokens, err := config.Exchange(ctx, code.Code, oauth2.VerifierOption(code.Verifier))
	if err != nil {
		return nil, err
	}
	signed, _ := tokens.Extra("id_token").(string)
	id, err := p.oidc.Verifier(&oidc.Config{ClientID: p.settings.ClientID}).Verify(ctx, signed)
	if err != nil {
		return nil, err
	}
	// This binds the token to the browser that asked for it, even if the provider ignores PKCE.
	if id.Nonce != oauth2.S256ChallengeFromVerifier(code.Verifier) {
		return nil, errors.New("its token is for another sign-in")
	}
	if err := id.Claims(&claims); err != nil || p.oidc.UserInfoEndpoint() == "" || !slices.ContainsFunc(wanted, func(name string) bool { return claims[name] == nil }) {
		return claims, err
	}
	info, err := p.oidc.UserInfo(ctx, oauth2.StaticTokenSource(tokens))
	if err != nil {
		return nil, err
	}
	if info.Subject != id.Subject {
		return nil, errors.New("its user info is another person's")
	}
	return claims, info.Claims(&claims)
}

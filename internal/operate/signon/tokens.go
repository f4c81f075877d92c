package signon

import (
	"errors"
	"fmt"
	"net/http"
	"slices"

	"golang.org/x/oauth2"
)

// styles returns the ways in which the provider may take the client's secret, the likeliest first.
// One that describes both may still allow each client only one.
func (p *Provider) styles() []oauth2.AuthStyle {
	var described struct {
		Methods []string `json:"token_endpoint_auth_methods_supported"`
	}
	_ = p.oidc.Claims(&described) // it need not say
	header, form := slices.Contains(described.Methods, "client_secret_basic"), slices.Contains(described.Methods, "client_secret_post")
	switch {
	case header && !form && p.settings.ClientSecret != "":
		return []oauth2.AuthStyle{oauth2.AuthStyleInHeader}
	case form && !header:
		return []oauth2.AuthStyle{oauth2.AuthStyleInParams}
	case p.prefersForm.Load():
		return []oauth2.AuthStyle{oauth2.AuthStyleInParams, oauth2.AuthStyleInHeader}
	}
	return []oauth2.AuthStyle{oauth2.AuthStyleInHeader, oauth2.AuthStyleInParams}
}

// askForTokens makes a request of the token endpoint. Left to guess the style, the library would repeat any request that failed,
// and tell only of the second, by which time the code or the token may be spent. This repeats one only if the style may be at fault, and tells of both.
func (p *Provider) askForTokens(redirect string, ask func(*oauth2.Config) (*oauth2.Token, error)) (*oauth2.Token, error) {
	client, styles := &oauth2.Config{ClientID: p.settings.ClientID, ClientSecret: p.settings.ClientSecret, Endpoint: p.oidc.Endpoint(), RedirectURL: redirect}, p.styles()
	client.Endpoint.AuthStyle = styles[0]
	tokens, first := ask(client)
	if len(styles) == 1 || !refusesClient(first) && !refusesRequest(first) {
		return tokens, first
	}
	client.Endpoint.AuthStyle = styles[1]
	tokens, second := ask(client)
	if second == nil || refusesClient(first) && !refusesClient(second) {
		p.prefersForm.Store(styles[1] == oauth2.AuthStyleInParams)
	}
	switch {
	case second == nil:
		return tokens, nil
	case refusesClient(second):
		return nil, first
	}
	return nil, fmt.Errorf("%s; and with the secret sent in the other way, %w", first.Error(), second)
}

// refusesClient reports whether the provider did not accept the client's credentials.
func refusesClient(err error) bool {
	refusal, ok := errors.AsType[*oauth2.RetrieveError](err)
	return ok && (refusal.ErrorCode == "invalid_client" || refusal.ErrorCode != "invalid_grant" && refusal.Response.StatusCode == http.StatusUnauthorized)
}

// refusesRequest reports whether it gave one of the vaguer answers with which providers meet credentials in the wrong place.
func refusesRequest(err error) bool {
	refusal, ok := errors.AsType[*oauth2.RetrieveError](err)
	return ok && refusal.Response.StatusCode < http.StatusInternalServerError && VerdictOf(err) != Down &&
		slices.Contains([]string{"", "invalid_request", "unauthorized_client"}, refusal.ErrorCode)
}

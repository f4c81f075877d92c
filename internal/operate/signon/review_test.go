package signon_test

import (
	"crypto/rand"
	"crypto/rsa"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"

	"northmere.example/rebound/internal/operate/signon"
	"northmere.example/rebound/schema"
)

// With no name in the token, a sign-in takes the groups from the user info. Refreshed tokens may repeat stale ones.
func TestAReviewReadsTheGroupsThatASignInWould(t *testing.T) {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	if err != nil {
		t.Fatal(err)
	}
	keys := &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: key.Public(), KeyID: "k", Algorithm: oidc.RS256}}}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if w.Header().Set("Content-Type", "application/json"); r.URL.Path == "/keys" {
			keys.ServeHTTP(w, r)
			return
		}
		claims := fmt.Sprintf(`{"iss": "http://%s", "aud": "rebound", "sub": "ana", "exp": %d, "groups": ["admins"]}`, r.Host, time.Now().Add(time.Hour).Unix())
		fmt.Fprintf(w, `{"issuer": "http://%s", "token_endpoint": "http://%[1]s/token", "userinfo_endpoint": "http://%[1]s/info", "jwks_uri": "http://%[1]s/keys",
			"access_token": "a", "id_token": %q, "sub": "ana", "groups": ["staff"]}`, r.Host, oidctest.SignIDToken(key, "k", oidc.RS256, claims))
	}))
	defer server.Close()
	provider, err := signon.Discover(t.Context(), schema.SignOn{Issuer: server.URL, ClientID: "rebound", Roles: []schema.GroupRole{{Group: "admins", Role: schema.RoleAdmin}}})
	if err != nil {
		t.Fatal(err)
	}
	if s, err := provider.Review(t.Context(), signon.Grant{Subject: "ana", Refresh: "first", Lists: true}, schema.RoleAdmin); s.Verdict != signon.Removed {
		t.Errorf("the standing is %+v, %v", s, err)
	}
}

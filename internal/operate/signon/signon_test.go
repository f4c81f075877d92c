package signon_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"northmere.example/rebound/internal/operate/signon"
	"northmere.example/rebound/schema"
)

func TestACodeIsSentOnceAndAsTheProviderAsks(t *testing.T) {
	for method, inForm := range map[string]string{"client_secret_post": "secret", "client_secret_basic": ""} {
		secrets := make(chan string, 2)
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/token" {
				secrets <- r.PostFormValue("client_secret")
				w.WriteHeader(http.StatusBadRequest)
				return
			}
			fmt.Fprintf(w, `{"issuer": "http://%s", "token_endpoint": "http://%[1]s/token", "token_endpoint_auth_methods_supported": [%q]}`, r.Host, method)
		}))
		t.Cleanup(server.Close)
		provider, err := signon.Discover(t.Context(), schema.SignOn{Issuer: server.URL, ClientID: "rebound", ClientSecret: "secret"})
		if err != nil {
			t.Fatal(err)
		}
		if _, _, _, err := provider.Identify(t.Context(), schema.SignOnCode{Code: "code"}); err == nil || len(secrets) != 1 || <-secrets != inForm {
			t.Errorf("with %s, the code was not sent once in that way: %v", method, err)
		}
	}
}

// serve returns a provider that does not say how it takes the secret. Its token endpoint gives the error code that refuse returns.
func serve(t *testing.T, refuse func(inHeader bool) string) *signon.Provider {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		if r.URL.Path != "/token" {
			fmt.Fprintf(w, `{"issuer": "http://%s", "token_endpoint": "http://%[1]s/token"}`, r.Host)
			return
		}
		w.WriteHeader(http.StatusBadRequest)
		fmt.Fprintf(w, `{"error": %q, "error_description": "because of %[1]s"}`, refuse(r.Header.Get("Authorization") != ""))
	}))
	t.Cleanup(server.Close)
	provider, err := signon.Discover(t.Context(), schema.SignOn{Issuer: server.URL, ClientID: "rebound", ClientSecret: "secret"})
	if err != nil {
		t.Fatal(err)
	}
	return provider
}

func TestAPersonIsToldWhyTheProviderRefusedACodeThatItSpent(t *testing.T) {
	for reason, requests := range map[string]int32{"access_denied": 1, "invalid_grant": 1, "server_error": 1, "invalid_request": 2, "invalid_client": 2} {
		var asked atomic.Int32
		provider := serve(t, func(bool) string {
			if asked.Add(1) > 1 {
				return "code_used_twice"
			}
			return reason
		})
		if _, _, _, err := provider.Identify(t.Context(), schema.SignOnCode{Code: "code"}); !strings.Contains(fmt.Sprint(err), "because of "+reason) || asked.Load() != requests {
			t.Errorf("for %s, %d requests gave: %v", reason, asked.Load(), err)
		}
	}
}

func TestTryingTheSecretInTheOtherWayHidesNoRefusal(t *testing.T) {
	for refusal, want := range map[string]signon.Verdict{"invalid_grant": signon.Removed, "invalid_request": signon.Refused} {
		for _, wantsHeader := range []bool{false, true} {
			provider := serve(t, func(inHeader bool) string {
				if inHeader != wantsHeader {
					return "invalid_client"
				}
				return refusal
			})
			for range 2 { // the second time, it knows the way
				if s, err := provider.Review(t.Context(), signon.Grant{Refresh: "dead"}, schema.RoleAdmin); s.Verdict != want {
					t.Errorf("%s, by header %t: verdict %d, %v", refusal, wantsHeader, s.Verdict, err)
				}
			}
		}
	}
}

func TestAPageOfUserInfoThatIsDownIsNoFailure(t *testing.T) {
	for status, want := range map[int]signon.Verdict{503: signon.Down, 429: signon.Down, 500: signon.Unclear, 401: signon.Unclear} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if w.Header().Set("Content-Type", "application/json"); r.URL.Path == "/info" {
				w.WriteHeader(status)
			}
			fmt.Fprintf(w, `{"issuer": "http://%s", "token_endpoint": "http://%[1]s/token", "userinfo_endpoint": "http://%[1]s/info", "access_token": "a", "refresh_token": "next"}`, r.Host)
		}))
		t.Cleanup(server.Close)
		provider, err := signon.Discover(t.Context(), schema.SignOn{Issuer: server.URL, ClientID: "rebound"})
		if err != nil {
			t.Fatal(err)
		}
		if s, err := provider.Review(t.Context(), signon.Grant{Refresh: "first", Lists: true}, schema.RoleAdmin); s.Verdict != want || s.Refresh != "next" {
			t.Errorf("%d gives %+v, %v", status, s, err)
		}
	}
}

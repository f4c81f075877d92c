package signon_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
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

package api

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/operate/callers"
	"northmere.example/rebound/schema"
)

// Sessions signs people in through the utility's provider.
type Sessions interface {
	SignOnOffer(ctx context.Context) (schema.SignOnOffer, error)
	SignIn(ctx context.Context, code schema.SignOnCode) (schema.OperatorToken, error)
	// SignOut ends the request's token if it is a session's, and otherwise does nothing.
	SignOut(ctx context.Context, by string) error
}

const (
	// signOnTurns bounds what callers with no credential can have a server ask of the provider at once.
	signOnTurns   = 16
	maxSignOnBody = 16 << 10
	signOnTimeout = 10 * time.Second
)

func (s *service) routeSignOn(mux *http.ServeMux) {
	turns := callers.NewTurns(signOnTurns)
	serve := func(w http.ResponseWriter, r *http.Request, ask func(context.Context) (any, error)) {
		turn, err := turns.Take(r.Context(), "")
		defer turn.Leave()
		var answer any
		if err == nil {
			answer, err = ask(identity.WithToken(r.Context(), "")) // an old token has no bearing on it
		}
		if err != nil {
			s.writeError(w, err)
			return
		}
		callers.WriteJSON(w, http.StatusOK, answer)
	}
	mux.HandleFunc("GET /sign-on", func(w http.ResponseWriter, r *http.Request) {
		serve(w, r, func(ctx context.Context) (any, error) { return s.backend.SignOnOffer(ctx) })
	})
	mux.HandleFunc("POST /sign-on", func(w http.ResponseWriter, r *http.Request) {
		var code schema.SignOnCode
		control := http.NewResponseController(w)
		_ = control.SetReadDeadline(time.Now().Add(signOnTimeout)) // only a test's recorder has none
		if json.NewDecoder(http.MaxBytesReader(w, r.Body, maxSignOnBody)).Decode(&code) != nil || code.Code == "" || code.Verifier == "" {
			s.writeError(w, schema.Errorf(schema.Invalid, "send JSON with the code, the verifier and the redirect_uri"))
			return
		}
		_ = control.SetReadDeadline(time.Time{})
		serve(w, r, func(ctx context.Context) (any, error) { return s.backend.SignIn(ctx, code) })
	})
	act(s, operation("DELETE /v1/me/session", schema.RoleViewer, "sign-out", "End the caller's own session of single sign-on"),
		func(ctx context.Context, _ *nothing) error { return s.backend.SignOut(ctx, caller(ctx)) })
}

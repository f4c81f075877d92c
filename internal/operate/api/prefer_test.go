package api_test

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"northmere.example/rebound/internal/operate/api"
	"northmere.example/rebound/schema"
)

// obliging accepts each change, and always has two homes left to reach.
type obliging struct{ backend }

func (*obliging) Outstanding(context.Context, schema.OutstandingQuery) (schema.Outstanding, error) {
	return schema.Outstanding{Reachable: 2}, nil
}
func (*obliging) Release(context.Context, string, string, schema.Release) (schema.ReleaseResult, error) {
	return schema.ReleaseResult{Released: true}, nil
}
func (*obliging) Home(context.Context, string) (schema.Home, error)           { return schema.Home{}, nil }
func (*obliging) OptOut(context.Context, string, string, schema.OptOut) error { return nil }
func (*obliging) MoveHome(context.Context, string, string, schema.Move) error { return nil }
func (*obliging) UnenrolHome(context.Context, string, string) error           { return nil }
func (*obliging) Derate(context.Context, string, string, schema.Derate) error { return nil }

func TestAChangeAnswersWithNoContentUnlessItsResultIsPreferred(t *testing.T) {
	handler := api.New(&obliging{}, slog.New(slog.DiscardHandler))
	for route, body := range map[string]string{
		"POST /v1/homes/h/release":       `{"request_id": "r"}`,
		"PUT /v1/homes/h/opt-out":        `{}`,
		"PUT /v1/homes/h/transformer":    `{"transformer": "t"}`,
		"DELETE /v1/homes/h":             ``,
		"POST /v1/transformers/t/derate": `{"request_id": "r", "limit_kw": 30}`,
	} {
		for prefer, want := range map[string]int{
			"":                                http.StatusNoContent,
			"return=minimal":                  http.StatusNoContent,
			"return=representation":           http.StatusOK,
			`wait=5, Return="representation"`: http.StatusOK,
		} {
			method, path, _ := strings.Cut(route, " ")
			request, recorder := httptest.NewRequestWithContext(t.Context(), method, path, strings.NewReader(body)), httptest.NewRecorder()
			request.Header.Set("Authorization", "Bearer operator")
			request.Header.Set("Prefer", prefer)
			handler.ServeHTTP(recorder, request)
			text, _ := io.ReadAll(recorder.Body)
			if recorder.Code != want || (want == http.StatusOK) != strings.Contains(string(text), `"reachable":2`) {
				t.Errorf("%s with Prefer %q: got %d %s, want %d", route, prefer, recorder.Code, text, want)
			}
			if got := recorder.Header().Get("Outstanding"); got != "reachable=2, silent=0, shards=0" {
				t.Errorf("%s with Prefer %q: Outstanding is %q", route, prefer, got)
			}
		}
	}
}

package api_test

import (
	"context"
	"encoding/json"
	"encoding/pem"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/client"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/api"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// backend knows one operator for each role, whose token is the role's name.
// A test sets the hooks that it needs. Reaching any other method panics, and so fails the request.
type backend struct {
	api.Backend
	call        func(by string, call schema.Call) (schema.Event, error)
	importFleet func(grid.Rows, bool) (schema.ImportResult, error)
	settlement  func(yield func(schema.Settlement) error) error
	record      []schema.Entry
	holdingOut  []protocol.EventID
	arrivals    []api.Arrival
}

func (b *backend) Authenticate(_ context.Context, token string) (schema.Operator, error) {
	if role := schema.Role(token); role.Allows(schema.RoleMetrics) || slices.Contains(schema.NarrowRoles, role) {
		return schema.Operator{Name: "the " + token, Role: role}, nil
	}
	return schema.Operator{}, schema.Errorf(schema.Unauthenticated, "unknown token")
}

func (b *backend) CheckCaller(context.Context) error { return nil }

func (b *backend) Repeater(context.Context, string) (string, bool) { return "", false }

func (b *backend) Note(context.Context, string, string) error { return nil }

func (b *backend) Receive(ctx context.Context) context.Context { return ctx }

func (b *backend) SetFreeze(ctx context.Context, _ string, _ schema.Freeze) error {
	b.arrivals = append(b.arrivals, api.ArrivalOf(ctx))
	return nil
}

func (b *backend) Call(_ context.Context, by string, call schema.Call) (schema.Event, error) {
	return b.call(by, call)
}

func (b *backend) ImportFleet(_ context.Context, _ string, rows grid.Rows, options schema.ImportOptions) (schema.ImportResult, error) {
	return b.importFleet(rows, options.DryRun)
}

func (b *backend) Now() time.Time { return evening.Start }

func (b *backend) Settings(context.Context) (schema.Settings, error) {
	return schema.Settings{TimeZone: "UTC"}, nil
}

func (b *backend) HoldingOut(context.Context) ([]protocol.EventID, error) { return b.holdingOut, nil }

func (b *backend) Settlement(_ context.Context, _ protocol.EventID, yield func(schema.Settlement) error) error {
	return b.settlement(yield)
}

func (b *backend) Record(_ context.Context, _ schema.RecordQuery, yield func(schema.Entry) error) error {
	for _, entry := range b.record {
		if err := yield(entry); err != nil {
			return err
		}
	}
	return nil
}

func (b *backend) RecordInOrder(ctx context.Context, query schema.RecordQuery, yield func(schema.Entry) error) error {
	return b.Record(ctx, query, yield)
}

type rig struct {
	*backend
	t      *testing.T
	server *httptest.Server
}

func newRig(t *testing.T) *rig {
	r := &rig{backend: &backend{}, t: t}
	r.server = httptest.NewTLSServer(api.New(r.backend, slog.New(slog.DiscardHandler)))
	t.Cleanup(r.server.Close)
	return r
}

func (r *rig) client(role schema.Role) *client.Client {
	authority := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: r.server.Certificate().Raw})
	c, err := client.New(client.Config{Servers: []string{r.server.URL}, Token: string(role), CAPEM: string(authority), Patience: time.Millisecond})
	if err != nil {
		r.t.Fatal(err)
	}
	r.t.Cleanup(c.Close)
	return c
}

// send makes a request to a route given as "METHOD /path".
func (r *rig) send(route string, token schema.Role, body string) (status int, answer string) {
	r.t.Helper()
	method, path, _ := strings.Cut(route, " ")
	request, _ := http.NewRequestWithContext(r.t.Context(), method, r.server.URL+path, strings.NewReader(body))
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+string(token))
	}
	response, err := r.server.Client().Do(request)
	if err != nil {
		r.t.Fatalf("%s: %v", route, err)
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(text)
}

type document struct {
	Paths map[string]map[string]struct {
		Role schema.Role `json:"x-role"`
	}
	Components struct{ Schemas map[string]jsonSchema }
}

func (r *rig) document() (d document) {
	_, text := r.send("GET /openapi.json", "", "")
	if err := json.Unmarshal([]byte(text), &d); err != nil {
		r.t.Fatal(err)
	}
	return d
}

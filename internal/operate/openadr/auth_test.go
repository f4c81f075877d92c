package openadr

import (
	"context"
	"crypto/cipher"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// oneOperator is a backend and a gatekeeper that know one token.
type oneOperator struct {
	Backend
	token      string
	reportedOn protocol.EventID
}

func (*oneOperator) Sealer() cipher.AEAD { return identity.Secret{1}.Sealer() }

func (o *oneOperator) Authenticate(_ context.Context, token string) (schema.Operator, error) {
	if token != o.token {
		return schema.Operator{}, schema.Errorf(schema.Unauthenticated, "unknown token")
	}
	return schema.Operator{Name: "derms", Role: schema.RoleOperator}, nil
}

func (o *oneOperator) Admit(r *http.Request, _ schema.Role) (schema.Operator, error) {
	return o.Authenticate(r.Context(), strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "))
}

func (*oneOperator) CheckCaller(context.Context) error { return nil }

func (*oneOperator) Hold(w http.ResponseWriter, _ *http.Request, _ string, _ int64, _ ...string) (http.ResponseWriter, func(), error) {
	return w, func() {}, nil
}

func (*oneOperator) Explain(err error) (int, string) {
	return map[schema.Code]int{
		schema.Unauthenticated: 401, schema.Forbidden: 403, schema.Invalid: 400,
		schema.NotFound: 404, schema.Conflict: 409, schema.TooLarge: 413, schema.Unavailable: 503,
	}[schema.CodeOf(err)], err.Error()
}

func (o *oneOperator) Reduction(_ context.Context, id protocol.EventID, query schema.ReductionQuery) (schema.Reduction, error) {
	o.reportedOn = id
	baseline := map[string]float64{"": 5, "elm": 2, "oak": 3}[query.Feeder]
	return schema.Reduction{Points: []schema.ReductionPoint{{Minutes: 60, BaselineKW: baseline, ActualKW: -3, ReductionKW: 8}}}, nil
}

func TestATokenHasOnlyTheScopesAskedFor(t *testing.T) {
	backend := newDispatcher(t)
	send := func(method, path, token, body string) *httptest.ResponseRecorder {
		r, w := httptest.NewRequestWithContext(t.Context(), method, Root+path, strings.NewReader(body)), httptest.NewRecorder()
		r.Header.Set("Authorization", "Bearer "+token)
		r.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		New(backend, backend).ServeHTTP(w, r)
		return w
	}
	var reader string
	for scope, want := range map[string][3]int{ // reading events, reading reports, writing a program
		"": {200, 200, 201}, "read_all": {200, 200, 403}, "read_targets+write_events": {200, 403, 403}, "write_programs+write_vens": {403, 403, 201}, "write_vens": {401, 401, 401},
	} {
		var grant map[string]string
		if err := json.NewDecoder(send("POST", "/auth/token", "", "grant_type=client_credentials&client_id=derms&client_secret=rbt_SECRET&scope="+scope).Body).Decode(&grant); err != nil {
			t.Fatal(err)
		}
		token := grant["access_token"]
		got := [3]int{send("GET", "/events", token, "").Code, send("GET", "/reports", token, "").Code, send("POST", "/programs", token, `{"programName": "p`+scope+`"}`).Code}
		if got != want || (token == backend.token) != (scope == "") {
			t.Errorf("asking for %q gave %v, and the answers %v; want %v", scope, grant, got, want)
		}
		if scope == "read_all" {
			reader = token
		}
	}
	if damaged := send("GET", "/events", reader[:len(reader)-4], "").Code; damaged != 401 {
		t.Errorf("a damaged token got %d", damaged)
	}
	if backend.token = "rbt_NEW"; send("GET", "/events", reader, "").Code != 401 {
		t.Error("the access token outlasted its operator's")
	}
}

func TestAReportOfExportIsValidAndKeepsItsEnergy(t *testing.T) {
	report, err := (&server{backend: new(oneOperator)}).reportOn(t.Context(), link(eventRequest{}, schema.Event{}))
	if payloads := report.Resources[0].Intervals[0].Payloads; err != nil || payloads[1].Values[0] != 0.0 || payloads[2].Values[0] != -8.0 {
		t.Errorf("got %v, %v", payloads, err)
	}
}

package api_test

import (
	"bytes"
	"encoding/csv"
	"errors"
	"maps"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/client"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/openadr"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// routes returns each route's least role, from the API's own document.
func (r *rig) routes() map[string]schema.Role {
	routes := map[string]schema.Role{}
	for path, methods := range r.document().Paths {
		for method, operation := range methods {
			routes[strings.ToUpper(method)+" "+path] = operation.Role
		}
	}
	return routes
}

func TestEveryRouteRefusesNoCredentialAndTooLowARole(t *testing.T) {
	r := newRig(t)
	routes := r.routes()
	for _, object := range []string{"/programs", "/events", "/reports", "/vens"} {
		routes["GET "+openadr.Root+object] = schema.RoleViewer
		routes["GET "+openadr.Root+object+"/{id}"] = schema.RoleViewer
	}
	for _, object := range []string{"/programs", "/events"} {
		routes["POST "+openadr.Root+object] = schema.RoleOperator
		routes["PUT "+openadr.Root+object+"/{id}"] = schema.RoleOperator
		routes["DELETE "+openadr.Root+object+"/{id}"] = schema.RoleOperator
	}
	for route, needed := range routes {
		if needed == schema.RoleViewer && !strings.HasPrefix(route, "GET ") && route != "POST /v1/previews" && route != "POST /v1/overloads" && route != "POST /v1/pickups" && route != "POST /v1/tickets" && route != "DELETE /v1/me/session" {
			t.Errorf("%s lets a viewer change something", route)
		}
		want := map[schema.Role]int{"": http.StatusUnauthorized, "stranger": http.StatusUnauthorized}
		for _, role := range []schema.Role{schema.RoleMetrics, schema.RoleViewer, schema.RoleOperator} {
			if !role.Allows(needed) {
				want[role] = http.StatusForbidden
			}
		}
		for token, wanted := range want {
			if status, answer := r.send(regexp.MustCompile(`\{\w+\}`).ReplaceAllString(route, "1"), token, "{}"); status != wanted {
				t.Errorf("%s with token %q: %d %s, want %d", route, token, status, answer, wanted)
			}
		}
	}
}

// The manual is the second statement of who may do what, so a route cannot lose its role unnoticed.
func TestManualListsEveryRouteWithItsRole(t *testing.T) {
	manual, err := os.ReadFile("../../../docs/api.md")
	if err != nil {
		t.Fatal(err)
	}
	documented := map[string]schema.Role{}
	for _, row := range regexp.MustCompile("(?m)^\\| `([A-Z]+ /v1/\\S+)` \\| (\\w+) \\|").FindAllStringSubmatch(string(manual), -1) {
		documented[row[1]] = schema.Role(row[2])
	}
	routes := newRig(t).routes()
	for _, route := range slices.Concat(slices.Collect(maps.Keys(routes)), slices.Collect(maps.Keys(documented))) {
		if routes[route] != documented[route] {
			t.Errorf("%s needs %q, and the manual says %q", route, routes[route], documented[route])
		}
	}
}

var evening = schema.Call{Start: time.Date(2027, 1, 18, 22, 30, 0, 0, time.UTC), DurationMin: 120, AskKWPerHome: 1}

func TestCallerComesFromTheCredential(t *testing.T) {
	r := newRig(t)
	r.call = func(by string, call schema.Call) (schema.Event, error) {
		return schema.Event{CalledBy: by, Call: call}, nil
	}
	event, err := r.client(schema.RoleOperator).Call(t.Context(), evening)
	if err != nil || event.CalledBy != "the operator" || event.Call.RequestID == "" || !event.Call.Start.Equal(evening.Start) {
		t.Fatalf("got %+v, %v", event, err)
	}
}

func TestALongAnswerIsCompressed(t *testing.T) {
	r := newRig(t)
	r.call = func(string, schema.Call) (schema.Event, error) {
		return schema.Event{Limits: make([]schema.Limit, 1000)}, nil
	}
	const call = `{"request_id":"r","start":"2027-01-18T17:30:00-05:00","duration_min":60,"ask_kw_per_home":1}`
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, r.server.URL+"/v1/events", strings.NewReader(call))
	request.Header.Set("Authorization", "Bearer operator")
	response, err := r.server.Client().Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if !response.Uncompressed {
		t.Errorf("answered %s, with the headers %v", response.Status, response.Header)
	}
}

func TestAWholeNumberMayBeWrittenWithAFraction(t *testing.T) {
	r := newRig(t)
	r.call = func(_ string, call schema.Call) (schema.Event, error) { return schema.Event{Call: call}, nil }
	for _, thirty := range []string{"30.0", "3e1", "30.000"} {
		call := `{"request_id":"r","name":"30.0","start":"2027-01-18T17:30:00-05:00","duration_min":` + thirty + `,"ask_kw_per_home":0.35}`
		status, answer := r.send("POST /v1/events", schema.RoleOperator, call)
		if status != http.StatusOK || !strings.Contains(answer, `"duration_min":30,"ask_kw_per_home":0.35`) || !strings.Contains(answer, `"name":"30.0"`) {
			t.Errorf("%s got %d: %s", thirty, status, answer)
		}
	}
}

func TestBadInputSaysWhatToChange(t *testing.T) {
	const call = `{"request_id":"r","start":"2027-01-18T17:30:00-05:00","duration_min":60,"ask_kw_per_home":1}`
	r := newRig(t)
	for _, c := range []struct {
		route, body string
		status      int
		says        string
	}{
		{"POST /v1/events", strings.Replace(call, ":60", ":0", 1), 400, "duration_min must be at least 1"},
		{"POST /v1/events", strings.Replace(call, ":60", ":60.5", 1), 400, "duration_min: expected integer"},
		{"POST /v1/events", strings.Replace(call, ":60", ":1e999", 1), 400, "duration_min must be at most 720"},
		{"POST /v1/events", strings.Replace(call, `_per_home":1`, `":2e9`, 1), 400, "ask_kw must be at most 1000000000"},
		{"POST /v1/previews", `{"start":"2027-01-18T17:30:00Z","durations_min":[1e30]}`, 400, "is out of range for durations_min"},
		{"POST /v1/events", strings.Replace(call, "-05:00", "", 1), 400, "start"},
		{"POST /v1/events", strings.Replace(call, "{", `{"called_by":"someone",`, 1), 400, "called_by: unexpected property"},
		{"POST /v1/events", "{", 400, "unexpected end"},
		{"POST /v1/events", strings.Repeat(" ", 1<<20) + call, 413, "too large"},
		{"POST /v1/events/1/changes", `{"request_id":"r"}`, 400, "either cancel or"},
		{"POST /v1/events/1/changes?dry_run=true", `{"request_id":"r","cancel":true}`, 400, "unknown query parameter"},
		{"GET /v1/events/4294967297", "", 400, "path.event"},
		{"POST /v1/transformers/t/derate", `{"request_id":"r"}`, 400, "either limit_kw or"},
		{"GET /v1/transformers/t/ledger?from=2027-01-01T00:00:00Z&until=2028-01-01T00:00:00Z", "", 400, "at most 72 hours"},
		{"PUT /v1/homes/h/opt-out", `{"from":"2027-01-01T00:00:00Z"}`, 400, "a later until"},
		{"PUT /v1/homes/h/opt-out", `{"from":"2027-01-01T00:00:00Z","until":"9999-12-31T00:00:00Z"}`, 400, "from 1971 to 2200"},
		{"PUT /v1/settings", `{"time_zone":"UTC","retention_days":4294967297}`, 400, "retention_days"},
		{"PUT /v1/settings", `{"time_zone":"Mars"}`, 400, "America/New_York"},
		{"PUT /v1/settings", `{"time_zone":"UTC","alarm_webhook":"pager"}`, 400, "https URL"},
		{"POST /v1/imports/fleet", "home_id", 400, "multipart/form-data"},
		{"POST /v1/imports/fleet?dryrun=true", "", 400, "unknown query parameter"},
		{"GET /v1/evnts", "", 404, "/openapi.json"},
	} {
		if status, answer := r.send(c.route, schema.RoleAdmin, c.body); status != c.status || !strings.Contains(answer, c.says) {
			t.Errorf("%s %.80s: %d %s, want %d and %q", c.route, c.body, status, answer, c.status, c.says)
		}
	}
}

func TestInternalCausesStayHidden(t *testing.T) {
	r := newRig(t)
	r.call = func(string, schema.Call) (schema.Event, error) { return schema.Event{}, errors.New("secret path") }
	_, err := r.client(schema.RoleAdmin).Call(t.Context(), evening)
	if schema.CodeOf(err) != schema.Internal || strings.Contains(err.Error(), "secret") {
		t.Fatalf("got %v", err)
	}
}

func TestImportGivesTheDispatchersFaultsTheirLines(t *testing.T) {
	r := newRig(t)
	r.importFleet = func(fleet grid.Rows, dryRun bool) (schema.ImportResult, error) {
		if !dryRun || len(fleet.Homes) != 2 {
			t.Errorf("got %+v, dry run %v", fleet, dryRun)
		}
		return schema.ImportResult{}, &schema.Error{Code: schema.Invalid, Rows: []schema.RowError{{Table: "homes", ID: "h2", Message: "no such transformer"}}}
	}
	files := map[string][]byte{"homes": []byte("\"Premise, id\",transformer_id\nh1,t1\n\nh2,t9\n")}
	options := schema.ImportOptions{DryRun: true, Map: []string{"homes.home_id=Premise, id"}, Set: []string{"homes.medical=no"}}
	_, err := r.client(schema.RoleAdmin).ImportFleet(t.Context(), files, options)
	if err == nil || !strings.Contains(err.Error(), "homes, line 4 (h2): no such transformer") {
		t.Fatalf("got %v", err)
	}
}

func TestExportsKeepFormulasAsText(t *testing.T) {
	const formula = `=HYPERLINK("x")`
	r := newRig(t)
	r.record = []schema.Entry{{Kind: schema.EntryAction, Home: formula, Device: "@d", Transformer: "+t", Action: &schema.Action{Operator: "-ana", Verb: schema.VerbRelease}}}
	r.settlement = func(yield func(schema.Settlement) error) error {
		return yield(schema.Settlement{Home: formula, ReductionKWh: -1.5})
	}
	viewer := r.client(schema.RoleViewer)
	var record, settlement bytes.Buffer
	err := errors.Join(viewer.ExportRecord(t.Context(), schema.RecordQuery{}, client.CSV, &record), viewer.ExportSettlement(t.Context(), 1, client.CSV, &settlement))
	rows, _ := csv.NewReader(&record).ReadAll()
	if err != nil || len(rows) != 2 || rows[1][5] != "'"+formula {
		t.Fatalf("got %q, %v", rows, err)
	}
	for _, cell := range rows[1] {
		if strings.IndexAny(cell, "=+-@") == 0 {
			t.Errorf("a spreadsheet would evaluate %q", cell)
		}
	}
	if text := settlement.String(); !strings.Contains(text, `"'=HYPERLINK`) || !strings.Contains(text, ",-1.500,") {
		t.Errorf("names must be guarded and numbers not: %s", text)
	}
	var homes []string
	err = viewer.Settlement(t.Context(), 1, func(s schema.Settlement) error { homes = append(homes, s.Home); return nil })
	if err != nil || !slices.Equal(homes, []string{formula}) {
		t.Errorf("JSON Lines gave %q, %v", homes, err)
	}
}

func TestRecordFindsOverridesOfBothKinds(t *testing.T) {
	r := newRig(t)
	r.record = []schema.Entry{
		{Kind: schema.EntryNote, Home: "resident", Note: &protocol.Note{Kind: protocol.NoteOverride}},
		{Kind: schema.EntryNote, Home: "cold", Note: &protocol.Note{Kind: protocol.NoteFloorRun}},
		{Kind: schema.EntryAction, Home: "telephoned", Action: &schema.Action{Verb: schema.VerbRelease}},
	}
	var homes []string
	err := r.client(schema.RoleViewer).Record(t.Context(), schema.RecordQuery{Event: 1, Kind: "override"}, func(e schema.Entry) error {
		homes = append(homes, e.Home)
		return nil
	})
	if err != nil || !slices.Equal(homes, []string{"resident", "telephoned"}) {
		t.Fatalf("got %q, %v", homes, err)
	}
}

func TestAnExportThatFailsNeverLooksComplete(t *testing.T) {
	for _, rows := range []int{0, 3, 5000} {
		for _, format := range []client.Format{client.CSV, client.JSONLines} {
			r := newRig(t)
			r.settlement = func(yield func(schema.Settlement) error) error {
				for range rows {
					_ = yield(schema.Settlement{Home: "h"})
				}
				return schema.Errorf(schema.Unavailable, "a shard has no owner")
			}
			err := r.client(schema.RoleViewer).ExportSettlement(t.Context(), 1, format, &bytes.Buffer{})
			if schema.CodeOf(err) != schema.Unavailable {
				t.Errorf("%s failing after %d rows: got %v", format, rows, err)
			}
		}
	}
}

package api_test

import (
	"encoding/json"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	"northmere.example/rebound/internal/operate/openadr"
	"northmere.example/rebound/schema"
)

// route is an operation of the OpenAPI document.
type route struct {
	method, path string
	// query has the type of each query parameter. body is nil unless it takes JSON, and upload is true if it takes anything else.
	query  map[string]any
	body   *jsonSchema
	upload bool
}

// everyRoute reads them from the document, so that no test that uses it can leave a new one out.
func everyRoute(t *testing.T, openAPI string) (routes []route) {
	var d struct {
		Paths map[string]map[string]struct {
			Parameters []struct {
				Name, In string
				Schema   jsonSchema
			}
			RequestBody *struct {
				Content map[string]struct{ Schema *jsonSchema }
			}
		}
		Components struct{ Schemas map[string]jsonSchema }
	}
	if err := json.Unmarshal([]byte(openAPI), &d); err != nil || len(d.Paths) < 40 {
		t.Fatalf("the document has %d paths: %v", len(d.Paths), err)
	}
	resolve := func(s *jsonSchema) *jsonSchema {
		if s == nil || s.Ref == "" {
			return s
		}
		return new(d.Components.Schemas[s.Ref[strings.LastIndex(s.Ref, "/")+1:]])
	}
	for _, path := range slices.Sorted(maps.Keys(d.Paths)) {
		for _, method := range slices.Sorted(maps.Keys(d.Paths[path])) {
			op, r := d.Paths[path][method], route{method: strings.ToUpper(method), path: path, query: map[string]any{}}
			for _, p := range op.Parameters {
				if p.In == "query" {
					r.query[p.Name] = p.Schema.Type
				}
			}
			if op.RequestBody != nil {
				if r.body = resolve(op.RequestBody.Content["application/json"].Schema); r.body != nil {
					r.body.Items = resolve(r.body.Items)
				}
				r.upload = r.body == nil
			}
			routes = append(routes, r)
		}
	}
	return routes
}

func (r route) String() string { return r.method + " " + r.path }

// with fills in the path, and adds a query.
func (r route) with(query string) string {
	return regexp.MustCompile(`\{\w+\}`).ReplaceAllString(r.String(), "1") + "?" + query
}

// The rig's backend panics if a request gets through, so a refusal also shows that nothing was done.
func TestEveryRouteRefusesWhatItDoesNotUnderstand(t *testing.T) {
	r := newRig(t)
	refused := func(route, body, cause string) {
		t.Helper()
		if status, answer := r.send(route, schema.RoleAdmin, body); status != http.StatusBadRequest || !strings.Contains(answer, cause) {
			t.Errorf("%s %.60s: %d %.200s, want 400 and %q", route, body, status, answer, cause)
		}
	}
	_, text := r.send("GET /openapi.json", "", "")
	routes := everyRoute(t, text)
	for _, standard := range []string{"GET /programs", "POST /programs", "PUT /programs/1", "DELETE /programs/1", "GET /events", "POST /events", "PUT /events/1", "DELETE /events/1", "GET /reports"} {
		method, path, _ := strings.Cut(standard, " ")
		route := route{method: method, path: openadr.Root + path, query: map[string]any{"skip": "integer"}}
		if method == http.MethodPost || method == http.MethodPut {
			route.body = &jsonSchema{}
		}
		routes = append(routes, route)
	}
	for _, route := range routes {
		for _, query := range []string{"dry_run=true;confirm=true", "dry_run=true%", "a%zz=1"} {
			refused(route.with(query), "", "query cannot be read")
		}
		for name, kind := range route.query {
			refused(route.with(name), "", "has no value")
			if route.method != http.MethodGet {
				refused(route.with(name+"="), "", "has no value")
			}
			if _, single := kind.(string); single && kind != "array" {
				refused(route.with(name+"=1&"+name+"=2"), "", "given 2 times")
			}
		}
		documented := strings.HasPrefix(route.path, "/v1/")
		if route.body == nil {
			if documented {
				refused(route.with("dryrun=true"), "", "unknown query parameter")
			}
			if !route.upload {
				refused(route.with(""), `{"dry_run":true}`, "takes no body")
			}
			continue
		}
		object, wrap := route.body, func(text string) string { return text }
		if object.Items != nil {
			object, wrap = object.Items, func(text string) string { return "[" + text + "]" }
		}
		refused(route.with(""), "", "needs a body")
		refused(route.with(""), wrap(`{"a":1,"\u0061":null}`), "given twice")
		refused(route.with(""), wrap("\"caf\xe9\""), "UTF-8")
		refused(route.with(""), wrap("{}")+wrap("{}"), "goes on after")
		refused(route.with(""), strings.Repeat("[", 33)+strings.Repeat("]", 33), "nested")
		for name := range object.Properties {
			refused(route.with(""), wrap(`{"`+name+`":213503982334,"`+name+`":null}`), "given twice")
			refused(route.with(""), wrap(`{"`+strings.ToUpper(name)+`":null}`), "unexpected property")
		}
	}
}

func TestWhatCouldOnlyBeHalfHeededIsRefused(t *testing.T) {
	r := newRig(t)
	for route, body := range map[string]string{
		"GET /v1/outstanding?event=1&home=h":                 "",
		"GET /v1/events/1/reduction?feeder=f&transformer=t":  "",
		"POST /v1/credentials":                               `{"devices":["d"],"scope":["f"]}`,
		"POST /v1/cluster/moves":                             `{"shards":[1],"scope":["f"]}`,
		"DELETE /v1/homes/h/opt-out?at=0001-01-01T00:00:00Z": "",
		"POST /v1/operators":                                 `{"name":"derms","role":"viewer","expires":"9999-12-31T23:59:59-05:00"}`,
	} {
		if status, answer := r.send(route, schema.RoleAdmin, body); status != http.StatusBadRequest {
			t.Errorf("%s: %d %s", route, status, answer)
		}
	}
}

func TestWhatSaysNothingIsNoFault(t *testing.T) {
	r := newRig(t)
	for _, body := range []string{"", "{}", " { }\n", "null"} {
		if status, answer := r.send("POST /v1/tickets", schema.RoleViewer, body); status != http.StatusOK {
			t.Errorf("the body %q: %d %s", body, status, answer)
		}
	}
	if status, answer := r.send("GET /v1/record/page?after=&home=", schema.RoleViewer, ""); status != http.StatusOK {
		t.Errorf("a read with empty filters: %d %s", status, answer)
	}
}

package openadr

import (
	"os"
	"regexp"
	"strings"
	"testing"
)

// OpenADR has no versions, so a request is stale only by its age.
func TestEveryChangingRouteTakesEffectOnceAndUndoesNothing(t *testing.T) {
	const first, second = `{"programName": "first"}`, `{"programName": "second"}`
	// twice repeats a request, and then lets another overtake a copy. Neither copy may change a list.
	twice := func(d *dispatcher, status int, route, body string, overtake func()) {
		lists := func() string {
			return d.send("GET /programs", "").Body.String() + d.send("GET /events", "").Body.String()
		}
		stamp := d.state.Index()
		d.expect(status, route, body)
		for _, meanwhile := range []func(){func() {}, func() { overtake(); d.stamp = stamp }} {
			meanwhile()
			sent := d.stamp
			before := lists()
			d.stamp = sent
			if answer := d.send(route, body); answer.Code >= 500 || lists() != before {
				d.t.Errorf("a copy got %d, and made %s of %s", answer.Code, lists(), before)
			}
		}
	}
	tried := map[string]func(d *dispatcher){
		"POST /programs": func(d *dispatcher) {
			twice(d, 201, "POST /programs", first, func() { d.expect(201, "POST /programs", second) })
		},
		"PUT /programs/{id}": func(d *dispatcher) {
			twice(d, 200, "PUT /programs/"+d.program, first, func() { d.expect(200, "PUT /programs/"+d.program, second) })
		},
		"DELETE /programs/{id}": func(d *dispatcher) {
			twice(d, 200, "DELETE /programs/"+d.expect(201, "POST /programs", first).ID, "", func() { d.expect(201, "POST /programs", first) })
		},
		"POST /events": func(d *dispatcher) {
			twice(d, 201, "POST /events", d.event(evening, 60), func() { d.expect(200, "DELETE /events/1", "") })
		},
		"PUT /events/{id}": func(d *dispatcher) {
			d.expect(201, "POST /events", d.event(evening, 60))
			twice(d, 200, "PUT /events/1", d.event(evening, 120), func() { d.expect(200, "PUT /events/1", d.event(evening, 90)) })
		},
		"DELETE /events/{id}": func(d *dispatcher) {
			d.expect(201, "POST /events", d.event(evening, 60))
			twice(d, 200, "DELETE /events/1", "", func() { d.expect(201, "POST /events", d.event(evening, 60)) })
		},
	}
	source, err := os.ReadFile("openadr.go")
	routes := regexp.MustCompile(`route\(s, http.Method(Post|Put|Patch|Delete), "(.*?)"`).FindAllStringSubmatch(string(source), -1)
	if err != nil || len(routes) != len(tried) {
		t.Fatalf("%d routes are tried, of %v (%v)", len(tried), routes, err)
	}
	for _, r := range routes {
		name := strings.ToUpper(r[1]) + " " + r[2]
		t.Run(name, func(t *testing.T) { tried[name](newDispatcher(t)) })
	}
}

package server_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/schema"
)

// raw sends one request to a route given as "METHOD /path", with no retry. A body that starts with a table's name and a colon is an upload.
func (u *utility) raw(token, route, body string, header http.Header) (status int, answer string) {
	u.Helper()
	method, path, _ := strings.Cut(route, " ")
	kind := "application/json"
	if upload := regexp.MustCompile(`(?s)^(\w+):(.*)`).FindStringSubmatch(body); upload != nil {
		kind, body = "multipart/form-data; boundary=X", "--X\r\nContent-Disposition: form-data; name=\""+upload[1]+"\"\r\n\r\n"+upload[2]+"\r\n--X--\r\n"
	}
	request := must(http.NewRequestWithContext(u.ctx, method, u.Servers()[0].URL()+path, strings.NewReader(body)))(u)
	if header != nil {
		request.Header = header
	}
	request.Header.Set("Authorization", "Bearer "+token)
	request.Header.Set("Content-Type", kind)
	transport := &http.Transport{TLSClientConfig: must(identity.TrustTLS([]byte(u.Profile.CAPEM), ""))(u)}
	defer transport.CloseIdleConnections()
	response, err := transport.RoundTrip(request)
	u.check(err)
	defer response.Body.Close()
	return response.StatusCode, string(must(io.ReadAll(response.Body))(u))
}

// guard says what a changing route does with a retry that was first sent before another request changed the same thing.
type guard int

const (
	refusesLate   guard = iota
	undoesNothing       // it only adds, so it is never late
	leavesOutLate       // it takes the rest, and remembers no id
)

// everyChange has a request for each changing route, in an order in which all succeed. ID stands for its request id.
// earlier, unless empty, is the body of the request that it overtakes.
var everyChange = []struct {
	route, path, body, earlier string
	guard                      guard
}{
	{route: "POST /v1/events", body: `{"request_id":"ID","start":"2027-01-18T21:30:00Z","duration_min":60,"ask_kw_per_home":0.1,"rebound_ceiling_pct":200}`, guard: undoesNothing},
	{route: "POST /v1/series", body: `{"request_id":"ID","peaks":[{"start":"2027-01-20T21:30:00Z","duration_min":60,"ask_kw_per_home":0.1},{"start":"2027-01-21T07:30:00Z","duration_min":60,"ask_kw_per_home":0.1}]}`, guard: undoesNothing},
	{route: "POST /v1/protections", body: `{"request_id":"ID"}`, guard: undoesNothing},
	{route: "POST /v1/protections/{order}/end", path: "/v1/protections/1/end", guard: undoesNothing},
	{route: "POST /v1/events/{event}/changes", body: `{"request_id":"ID","by_min":-10}`},
	{route: "POST /v1/transformers/{transformer}/shed", body: `{"request_id":"ID","duration_min":10}`, guard: undoesNothing},
	{route: "POST /v1/homes/{home}/release", body: `{"request_id":"ID","force":true}`, guard: undoesNothing},
	{route: "POST /v1/transformers/{transformer}/derate", body: `{"request_id":"ID","pct_of_before":90}`},
	{route: "DELETE /v1/transformers/{transformer}/derate"},
	{route: "PUT /v1/homes/{home}/medical"},
	{route: "DELETE /v1/homes/{home}/medical"},
	{route: "PUT /v1/homes/{home}/opt-out", body: `{"from":"2027-02-01T00:00:00Z","until":"2027-02-02T00:00:00Z"}`},
	{route: "DELETE /v1/homes/{home}/opt-out"},
	{route: "PUT /v1/homes/{home}/transformer", body: `{"transformer":"f0-t1"}`},
	{route: "DELETE /v1/homes/{home}/transformer"},
	{route: "POST /v1/devices/{device}/revoke"},
	{route: "POST /v1/devices/{device}/reset"},
	{route: "POST /v1/credentials", body: `{"devices":["f0-t0-h1-hp"]}`, guard: undoesNothing},
	{route: "DELETE /v1/homes/{home}"},
	{route: "POST /v1/homes/{home}/enrol"},
	{route: "PUT /v1/freeze", body: `{"frozen":true}`},
	{route: "POST /v1/ratings", body: `{"feeders":[{"name":"f0","limit_kw":900}]}`},
	{route: "POST /v1/imports/ratings", body: "feeders:feeder,limit_kw\nf1,900"},
	{route: "PUT /v1/past-overrides", body: `{"overrides":800,"home_hours":20000}`},
	{route: "PUT /v1/programmes/{programme}", path: "/v1/programmes/autumn", body: `{"from":"2026-10-01T00:00:00Z","until":"2026-11-01T00:00:00Z","currency":"USD","rate_per_kwh":"0.5"}`},
	{route: "PUT /v1/programmes/{programme}", path: "/v1/programmes/summer", body: `{"from":"2026-07-01T00:00:00Z","until":"2026-08-01T00:00:00Z","currency":"USD","rate_per_kwh":"0.5"}`},
	{route: "DELETE /v1/programmes/{programme}", path: "/v1/programmes/summer"},
	{route: "POST /v1/statements", body: `{"programme":"autumn","until":"2026-11-01T00:00:00Z"}`, guard: undoesNothing},
	{route: "PUT /v1/settings/notices", body: `{}`},
	{route: "PUT /v1/settings/sign-on", body: `{}`},
	{route: "PUT /v1/settings/backups", body: `{}`},
	{route: "POST /v1/cluster/keys", body: `{"key":"authority","step":"begin"}`, earlier: `{"key":"authority","step":"begin","force":true}`},
	{route: "PUT /v1/settings", body: `{"time_zone":"UTC"}`},
	{route: "POST /v1/operators", body: `{"name":"bob","role":"viewer"}`},
	{route: "DELETE /v1/operators/{name}", path: "/v1/operators/bob"},
	{route: "POST /v1/alarms/acknowledge", body: `["none"]`, guard: undoesNothing},
	{route: "POST /v1/imports/fleet", body: "homes:home_id,medical\nf0-t0-h2,yes", earlier: "homes:home_id,floor_below_c\nf0-t0-h2,2"},
	{route: "POST /v1/imports/weather", body: "weather:zone,time,temp_c\ntown,2027-01-19T03:00:00Z,-9"},
	{route: "POST /v1/feeds/weather", body: `[{"zone":"town","points":[{"at":"2027-01-19T04:00:00Z","outdoor_c":-9}]}]`},
	{route: "POST /v1/feeds/meters", body: `[{"transformer":"f0-t0","end":"2027-01-18T20:59:00Z","interval_s":60,"load_kw":30}]`, guard: leavesOutLate},
	{route: "POST /v1/imports/history", body: "meter_history:transformer_id,interval_end,load_kw\nf1-t0,2027-01-17T10:00:00Z,30\nf1-t0,2027-01-17T10:15:00Z,31", guard: leavesOutLate},
	{route: "POST /v1/feeds/house-meters", body: `[{"home":"f0-t0-h2","start":"2027-01-17T20:00:00Z","interval_s":900,"kwh":[0.5,null]}]`, guard: leavesOutLate},
	{route: "POST /v1/imports/house-meters", body: "house_meters:home_id,interval_end,load_kw\nf1-t0-h2,2027-01-17T10:00:00Z,3\nf1-t0-h2,2027-01-17T10:15:00Z,2", guard: leavesOutLate},
	{route: "POST /v1/cluster/moves", body: `{"shards":[1],"to":"server1"}`},
	{route: "PUT /v1/cluster/members/{name}/drain", path: "/v1/cluster/members/server3/drain"},
	{route: "DELETE /v1/cluster/members/{name}/drain", path: "/v1/cluster/members/server3/drain"},
	{route: "POST /v1/cluster/backup/saved", body: `{"age_s":1}`, guard: undoesNothing},
	{route: "PUT /v1/simulation/clock", body: `{"origin":"2027-01-01T00:00:00Z"}`, guard: undoesNothing},
	{route: "PUT /v1/cluster/time/trust", body: `{"trust":"hosts"}`},
	{route: "PUT /v1/cluster/time", body: `{"server":"server2"}`},
}

// keepNothing are the routes that are no GET, and yet have no first answer to give again.
var keepNothing = map[string]string{
	"POST /v1/previews":                    "only reads",
	"POST /v1/pickups":                     "only reads",
	"POST /v1/overloads":                   "only reads",
	"DELETE /v1/me/session":                "ends its own token",
	"POST /v1/tickets":                     "gives a fresh ticket",
	"POST /v1/cluster/backup":              "gives a fresh backup",
	"POST /v1/cluster/members":             "gives a fresh invitation: see TestALateInvitationOrRemovalUndoesNoLaterOne",
	"POST /v1/cluster/rotate-certificates": "gives fresh certificates",
	"DELETE /v1/cluster/members/{name}":    "a repeat finishes the removal: see the same",
	"POST /v1/events/{event}/rulings":      "the first stands for good: see TestRowsThatARestoreLeavesInDoubtWaitForARuling",
	"POST /v1/cluster/finish-upgrade":      "does nothing once it has been done",
	"POST /v1/cluster/force-gate":          "works with no majority to remember it",
	"POST /v1/simulation/faults":           "works with no majority to remember it",
}

func TestEveryChangeKeepsItsPlaceAndItsFirstAnswer(t *testing.T) {
	short.Skip(t)
	u := simulated(t, 3)
	u.load()
	u.connect(u.Servers()...)
	admin, other := u.Profile.Token, must(u.admin.PutOperator(u.ctx, schema.Operator{Name: "other", Role: schema.RoleAdmin}))(t).Token
	u.checkEveryChangeIsListed()
	rows := func() int {
		_, record := u.raw(admin, "GET /v1/record", "", nil)
		return strings.Count(record, "\n")
	}
	live := regexp.MustCompile(`"outstanding":\{.*?\}`) // a retry is how one learns that it has fallen
	var replays []func()
	for i, c := range everyChange {
		method, path, _ := strings.Cut(c.route, " ")
		path = strings.NewReplacer("{event}", "1", "{transformer}", "f0-t0", "{home}", lateHome, "{device}", lateHome+"-hp").Replace(cmp.Or(c.path, path))
		send := func(token, id, body string, header http.Header) (int, string) {
			status, answer := u.raw(token, method+" "+path+"?request_id="+id, strings.ReplaceAll(body, "ID", id), header)
			return status, live.ReplaceAllString(answer, "")
		}
		id, earlierSent := fmt.Sprint("change-", i), time.Now()
		time.Sleep(300 * time.Millisecond) // more than a retry takes to arrive
		status, first := send(admin, id, c.body, nil)
		if status/100 != 2 {
			t.Fatalf("%s: %d %s", c.route, status, first)
		}
		if c.guard != undoesNothing {
			aged := http.Header{schema.AgeHeader: {fmt.Sprint(time.Since(earlierSent).Milliseconds())}}
			status, answer := send(admin, "earlier-"+id, cmp.Or(c.earlier, c.body), aged)
			if c.guard == leavesOutLate {
				if !strings.Contains(answer, "overtaken") {
					t.Errorf("%s: a retry of an earlier request got %d %s", c.route, status, answer)
				}
				continue
			}
			if status != http.StatusConflict || !strings.Contains(answer, "on its way") {
				t.Errorf("%s: a retry of an earlier request got %d %s", c.route, status, answer)
			}
			if again, same := send(admin, "earlier-"+id, cmp.Or(c.earlier, c.body), nil); again != status || same != answer {
				t.Errorf("%s: a copy of a refused request got %d %s", c.route, again, same)
			}
		}
		if status, answer := send(other, id, c.body, nil); status != http.StatusConflict {
			t.Errorf("%s: another operator with the same id got %d %s", c.route, status, answer)
		}
		replays = append(replays, func() {
			before := rows()
			if again, answer := send(admin, id, c.body, nil); again != status || answer != first || rows() != before {
				t.Errorf("%s got %d %s\nand its repeat %d %s, with %d more rows", c.route, status, first, again, answer, rows()-before)
			}
		})
	}
	for _, replay := range replays { // after all that followed them
		replay()
	}
	if home := must(u.admin.Home(u.ctx, lateHome))(t); home.Medical || home.Unenrolled || len(home.OptOuts) > 0 || home.Transformer != "f0-t0" {
		t.Errorf("the repeats left the home as %+v", home)
	}
	if slices.ContainsFunc(must(u.admin.Cluster(u.ctx))(t).Members, func(m schema.Member) bool { return m.Draining }) {
		t.Error("the repeats left a server draining")
	}
}

func (u *utility) checkEveryChangeIsListed() {
	var document struct{ Paths map[string]map[string]any }
	_, text := u.raw("", "GET /openapi.json", "", nil)
	u.check(json.Unmarshal([]byte(text), &document))
	listed := maps.Clone(keepNothing)
	for _, c := range everyChange {
		listed[c.route] = "tested"
	}
	for path, methods := range document.Paths {
		for method := range methods {
			if route := strings.ToUpper(method) + " " + path; method != "get" && listed[route] == "" {
				u.Errorf("%s is not in everyChange", route)
			}
		}
	}
}

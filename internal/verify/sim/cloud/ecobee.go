// Package cloud stands in for ecobee's API for utilities, and for the thermostats behind it. It is written from ecobee's pages,
// apart from the driver. It can delay, lose, reorder and throttle what it is sent. Its time is that of its thermostats' last tick.
package cloud

import (
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
)

const (
	apiKey       = "stand-in-key"
	tokenLife    = protocol.Hour
	mostSelected = 25
)

// Conditions say how the cloud behaves.
type Conditions struct {
	// Delay is the longest that a change takes to reach a thermostat. Each takes its own time, so they overtake each other.
	Delay protocol.Millis
	// LossPct of changes are accepted and never arrive. FailurePct of requests are carried out, and answered with an error.
	LossPct, FailurePct int
	// PerMinute, if not zero, is how many requests are taken in any minute.
	PerMinute int
	// Down makes it answer as a gateway with nothing behind it, and Garbles with a web page.
	Down, Garbles bool
	// Accepted, if set, is called when a change has been accepted, and before it is answered.
	Accepted func()
}

// Counts are totals since the start.
type Counts struct{ Requests, Throttled, Created, Cancelled, Tokens int }

// Ecobee is safe for concurrent use.
type Ecobee struct {
	zone *time.Location

	mu          sync.Mutex
	dice        *rand.Rand
	conditions  Conditions
	counts      Counts
	now         protocol.Instant
	thermostats map[string]*thermostat
	issuedTo    map[string][]*thermostat // by an event's ref
	recent      []protocol.Instant
	// refresh is the only refresh token that works, and access has when each access token expires.
	refresh string
	access  map[string]protocol.Instant
}

// NewEcobee returns one with no thermostats.
func NewEcobee(seed uint64, zone *time.Location) *Ecobee {
	return &Ecobee{
		zone: zone, dice: rand.New(rand.NewPCG(seed, 0)), refresh: "stand-in-refresh",
		thermostats: map[string]*thermostat{}, issuedTo: map[string][]*thermostat{}, access: map[string]protocol.Instant{},
	}
}

// Secret returns what now signs in.
func (c *Ecobee) Secret() []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	return fmt.Appendf(nil, `{"api_key": %q, "refresh_token": %q}`, apiKey, c.refresh)
}

// Deauthorize ends every token.
func (c *Ecobee) Deauthorize() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.refresh += "-anew"
	clear(c.access)
}

// Install adds a thermostat, or changes it. It is out of touch until it first lives.
func (c *Ecobee) Install(id string, t Thermostat) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.thermostats[id] == nil {
		c.thermostats[id] = &thermostat{number: len(c.thermostats)}
	}
	c.thermostats[id].Thermostat = t
	c.thermostats[id].revision++
}

// Change changes the conditions.
func (c *Ecobee) Change(change func(*Conditions)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change(&c.conditions)
}

// Counts returns them.
func (c *Ecobee) Counts() Counts {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.counts
}

// Live lets a tick pass in a thermostat, and returns the holds that it then stores.
func (c *Ecobee) Live(now protocol.Instant, id string, m world.Moment) []device.Entry {
	c.mu.Lock()
	defer c.mu.Unlock()
	t := c.thermostats[id]
	c.now = max(c.now, now)
	t.live(now, m)
	return t.entries()
}

type object = map[string]any

func status(code int, message string) (int, object) {
	answer := object{"status": object{"code": code, "message": message}}
	if code != 0 {
		return http.StatusInternalServerError, answer
	}
	return http.StatusOK, answer
}

func (c *Ecobee) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body := []byte(r.FormValue("body"))
	if r.Method == http.MethodPost {
		body, _ = io.ReadAll(r.Body) // what is cut short does not parse
	}
	c.mu.Lock()
	conditions, before := c.conditions, c.counts
	code, answer := c.serve(r, body)
	changed := c.counts.Created+c.counts.Cancelled > before.Created+before.Cancelled
	c.mu.Unlock()
	if changed && conditions.Accepted != nil {
		conditions.Accepted()
	}
	if answer == nil {
		w.WriteHeader(code)
		fmt.Fprintf(w, "<html><body>%s</body></html>", http.StatusText(code))
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(code)
	_ = json.NewEncoder(w).Encode(answer) // its caller may have gone
}

func (c *Ecobee) serve(r *http.Request, body []byte) (int, object) {
	c.counts.Requests++
	for len(c.recent) > 0 && c.now.Sub(c.recent[0]) >= protocol.OneMinute {
		c.recent = c.recent[1:]
	}
	switch limit := c.conditions.PerMinute; {
	case c.conditions.Down:
		return http.StatusBadGateway, nil
	case limit > 0 && len(c.recent) >= limit:
		c.counts.Throttled++
		return http.StatusTooManyRequests, nil
	case r.Method == http.MethodPost && r.URL.Path == "/token":
		return c.token(r)
	case c.conditions.Garbles:
		return http.StatusOK, nil
	}
	c.recent = append(c.recent, c.now)
	var request request
	switch expires, known := c.access[strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")]; {
	case !known:
		return status(16, "Invalid token. Token has been deauthorized by user.")
	case expires <= c.now:
		return status(14, "Authentication token has expired. Refresh your tokens.")
	case json.Unmarshal(body, &request) != nil:
		return status(5, "Invalid request format.")
	}
	code, answer := c.carryOut(r.Method+" "+r.URL.Path, &request)
	if c.dice.IntN(100) < c.conditions.FailurePct {
		return status(3, "Processing error.")
	}
	return code, answer
}

func (c *Ecobee) token(r *http.Request) (int, object) {
	if r.FormValue("grant_type") != "refresh_token" || r.FormValue("client_id") != apiKey || r.FormValue("refresh_token") != c.refresh {
		return http.StatusBadRequest, object{"error": "invalid_grant", "error_description": "The refresh token " + r.FormValue("refresh_token") + " is invalid."}
	}
	c.counts.Tokens++
	access := fmt.Sprint("stand-in-access-", c.counts.Tokens)
	c.refresh, c.access[access] = fmt.Sprint("stand-in-refresh-", c.counts.Tokens), c.now.Add(tokenLife)
	return http.StatusOK, object{"access_token": access, "token_type": "Bearer", "expires_in": int(tokenLife.Seconds()), "refresh_token": c.refresh, "scope": "ems"}
}

type request struct {
	Selection struct {
		SelectionType, SelectionMatch string
	}
	// These are of a runtime report.
	StartDate, EndDate, Columns string
	StartInterval, EndInterval  int

	Operation      string
	DemandResponse struct {
		DemandResponseRef string
		Event             struct {
			Name, Type, StartDate, StartTime, EndDate, EndTime string
			IsOptional, IsTemperatureRelative                  bool
			IsTemperatureAbsolute                              *bool
			HeatRelativeTemp                                   int
		}
	}
}

func (c *Ecobee) carryOut(route string, r *request) (int, object) {
	code, answer := status(0, "")
	if route == "POST /1/demandResponse" && r.Operation == "cancel" {
		ref := r.DemandResponse.DemandResponseRef
		if c.issuedTo[ref] == nil {
			return status(7, "Validation error. There is no such demand response.")
		}
		c.counts.Cancelled++
		c.pass(c.issuedTo[ref], event{ref: ref})
		return code, answer
	}
	if route == "GET /1/thermostatSummary" && r.Selection.SelectionType == "managementSet" {
		revisions := make([]string, 0, len(c.thermostats))
		for id, t := range c.thermostats {
			revisions = append(revisions, fmt.Sprintf("%s:Hall: ground floor:%t:%012d:%012d:%012d:%012d", id, t.connectedAt != 0, t.revision, 0, t.revision+t.batches, t.batches))
		}
		answer["thermostatCount"], answer["revisionList"] = len(revisions), revisions
		return code, answer
	}
	ids := strings.Split(r.Selection.SelectionMatch, ",")
	switch {
	case r.Selection.SelectionType != "thermostats":
		return status(9, "Invalid selection.")
	case len(ids) > mostSelected:
		return status(6, "Too many thermostats in selection match criteria.")
	case slices.ContainsFunc(ids, func(id string) bool { return c.thermostats[id] == nil }):
		return status(2, "Not authorized.")
	case route == "POST /1/demandResponse" && r.Operation == "create":
		return c.create(ids, r)
	case route == "GET /1/runtimeReport":
		return c.report(ids, r)
	case route != "GET /1/thermostat":
		return http.StatusNotFound, nil
	}
	list := make([]object, len(ids))
	for i, id := range ids {
		list[i] = c.describe(id, c.thermostats[id])
	}
	answer["page"], answer["thermostatList"] = object{"page": 1, "totalPages": 1, "pageSize": len(list), "total": len(list)}, list
	return code, answer
}

func (c *Ecobee) create(ids []string, r *request) (int, object) {
	e, ref := &r.DemandResponse.Event, strconv.FormatUint(c.dice.Uint64(), 16)
	for _, id := range ids {
		t := c.thermostats[id]
		from, fromErr := time.ParseInLocation(time.DateTime, e.StartDate+" "+e.StartTime, c.zone)
		until, untilErr := time.ParseInLocation(time.DateTime, e.EndDate+" "+e.EndTime, c.zone)
		relative := e.IsTemperatureRelative && e.IsTemperatureAbsolute != nil && !*e.IsTemperatureAbsolute
		if t.Rejects || e.Name == "" || len(e.Name) > 12 || e.Type != "demandResponse" || fromErr != nil || untilErr != nil || !until.After(from) || !relative || !e.IsOptional {
			return status(7, "Validation error.")
		}
		behind := -protocol.Millis(t.HoursAhead) * protocol.Hour
		c.issuedTo[ref] = append(c.issuedTo[ref], t)
		c.pass([]*thermostat{t}, event{e.Name, ref, protocol.InstantOf(from).Add(behind), protocol.InstantOf(until).Add(behind), e.HeatRelativeTemp})
	}
	c.counts.Created++
	code, answer := status(0, "")
	answer["demandResponseRef"] = ref
	return code, answer
}

func (c *Ecobee) pass(to []*thermostat, e event) {
	for _, t := range to {
		if c.dice.IntN(100) >= c.conditions.LossPct {
			t.changes = append(t.changes, change{e, c.now.Add(protocol.Millis(c.dice.Int64N(int64(c.conditions.Delay) + 1)))})
		}
	}
}

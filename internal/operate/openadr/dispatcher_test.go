package openadr

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// dispatcher is a backend on a real control state, with feeders elm and oak in the region north. It has one program.
type dispatcher struct {
	oneOperator
	t       *testing.T
	state   *control.State
	now     time.Time
	program string
	// unwitnessed is how much of now may not have passed.
	unwitnessed time.Duration
	// offer is what the shards can give a call. With none it stays pending.
	offer commitment.Watts
	// stamp is that of the request in hand, and meanwhile happens between its read and its command.
	stamp     uint64
	meanwhile func()
}

func newDispatcher(t *testing.T) *dispatcher {
	d := &dispatcher{oneOperator: oneOperator{token: "rbt_SECRET"}, t: t, state: control.New(1), now: halfPastFive.Add(-3 * time.Hour), offer: 1_000_000}
	d.load("elm", "oak")
	d.program = d.expect(201, "POST /programs", `{"programName": "cold snap"}`).ID
	return d
}

// load imports a transformer of 300 homes on each feeder.
func (d *dispatcher) load(feeders ...string) {
	var fleet grid.Fleet
	for i, feeder := range feeders {
		id := fmt.Sprint("t", i)
		fleet.Transformers = append(fleet.Transformers, grid.Transformer{ID: id, Feeder: feeder, Region: "north", WeatherZone: "town", Nameplate: 5_000_000, Limit: 5_000_000})
		for h := range 300 {
			fleet.Homes = append(fleet.Homes, grid.Home{ID: fmt.Sprint(id, "-", h), Transformer: id, FloorBelow: 250})
		}
	}
	d.do(&control.Import{Rows: fleet.Rows()})
}

func (d *dispatcher) instant() protocol.Instant { return protocol.InstantOf(d.now) }
func (d *dispatcher) Now() time.Time            { return d.now }

func (d *dispatcher) Fleet(context.Context) (schema.Fleet, error) {
	return d.state.Directory.Summary(), nil
}

func (d *dispatcher) Shelf(context.Context) (control.Shelf, error) {
	restarted := new(control.State)
	err := wire.Decode(wire.Append(nil, d.state), restarted)
	return restarted.Shelf(d.instant()), err
}

func (*dispatcher) AwaitOrders(context.Context) error { return nil }

func (d *dispatcher) AwaitEvent(_ context.Context, id protocol.EventID) (schema.Event, error) {
	return d.state.Event(id, d.instant())
}

func (d *dispatcher) Commit(_ context.Context, command *control.Command) (schema.Event, error) {
	if meanwhile, stamp := d.meanwhile, d.stamp; meanwhile != nil {
		d.meanwhile, d.stamp = nil, 0
		meanwhile()
		d.stamp = stamp
	}
	command.Stamp, command.Latest = d.stamp, d.stamp
	return d.apply(command)
}

func (d *dispatcher) apply(command *control.Command) (schema.Event, error) {
	command.At, command.Unwitnessed = d.instant(), protocol.Millis(d.unwitnessed.Milliseconds())
	if r, retargets := command.Change.(*control.Retarget); retargets {
		move, err := d.state.ConsiderTarget(command)
		if r.Answer, command.Checked = move.Answer(d.offer), d.state.Schedule().Mark; err == nil && r.OrFails && r.Answer.Decision == schema.Refused {
			err = schema.Errorf(schema.Conflict, "%s", r.Answer.Reason)
		}
		if err != nil {
			return schema.Event{}, err
		}
	}
	var logged control.Command
	if err := wire.Decode(wire.Append(nil, command), &logged); err != nil {
		d.t.Fatal(err)
	}
	outcome, err := d.state.Apply(&logged)
	if err != nil || outcome.Event == 0 {
		return schema.Event{}, err
	}
	if _, revises := command.Change.(*control.Revise); !revises && d.offer > 0 {
		decide := &control.Decide{Event: outcome.Event, Offer: commitment.Offer{Firm: d.offer}}
		if e := d.state.Pending(); e != nil {
			decide.Offer.Shaped = commitment.Flat(e.Order.Cut(), d.offer)
			decide.Answer = d.state.Answer(e.Round, &e.Order, decide, d.instant().Minute())
		}
		_, _ = d.state.Apply(&control.Command{At: d.instant(), Change: decide})
	}
	return d.state.Event(outcome.Event, d.instant())
}

// do makes a change in the control room.
func (d *dispatcher) do(change control.Change) schema.Event {
	d.t.Helper()
	e, err := d.apply(&control.Command{By: "ana", Change: change})
	if err != nil {
		d.t.Fatal(err)
	}
	return e
}

func (d *dispatcher) send(route, body string) *httptest.ResponseRecorder {
	method, path, _ := strings.Cut(route, " ")
	r, w := httptest.NewRequestWithContext(d.t.Context(), method, Root+path, strings.NewReader(body)), httptest.NewRecorder()
	r.Header.Set("Authorization", "Bearer "+d.token)
	d.stamp = cmp.Or(d.stamp, d.state.Index())
	New(d, d).ServeHTTP(w, r)
	d.stamp = 0
	return w
}

// expect sends a request, and returns its answer as far as that reads as an event.
func (d *dispatcher) expect(status int, route, body string) (answer event) {
	d.t.Helper()
	w := d.send(route, body)
	if w.Code != status {
		d.t.Fatalf("%s %.300s: got %d %.300s, want %d", route, body, w.Code, w.Body, status)
	}
	_ = json.Unmarshal(w.Body.Bytes(), &answer)
	return answer
}

// late is expect for a request that reached a server before something else happened.
func (d *dispatcher) late(status int, route, body string, first func()) {
	d.t.Helper()
	stamp := d.state.Index()
	first()
	d.stamp = stamp
	d.expect(status, route, body)
}

func (d *dispatcher) count(path string) int {
	return strings.Count(d.send("GET "+path, "").Body.String(), `"createdDateTime"`)
}

const (
	evening  = "2027-01-18T17:30:00Z"
	atOnce   = "0001-01-01T00:00:00Z"
	levelOne = `"payloads": [{"type": "SIMPLE", "values": [1]}]`
)

// event returns the body of an event of level 1, with more properties.
func (d *dispatcher) event(start string, minutes int, more ...string) string {
	return d.part(append(more, fmt.Sprintf(`"intervalPeriod": {"start": %q, "duration": "PT%dM"}, "intervals": [{"id": 0, %s}]`, start, minutes, levelOne))...)
}

func (d *dispatcher) part(properties ...string) string {
	return fmt.Sprintf(`{"programID": %q, %s}`, d.program, strings.Join(properties, ", "))
}

func (d *dispatcher) expectCut(id protocol.EventID, minutes int) {
	d.t.Helper()
	if e, err := d.state.Event(id, d.instant()); err != nil || int(e.End.Sub(e.Call.Start).Minutes()) != minutes {
		d.t.Fatalf("event %d is from %v to %v (%v), want %d minutes", id, e.Call.Start, e.End, err, minutes)
	}
}

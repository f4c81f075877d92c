package openadr

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// hourly returns the body of an event with a level for each hour.
func (d *dispatcher) hourly(start, levels string, more ...string) string {
	n := strings.Count(levels, ",")
	return d.part(append(more, fmt.Sprintf(`"intervalPeriod": {"start": %q, "duration": "PT%dH"}, "intervals": [{"id": 0, "payloads": [{"type": "SIMPLE", "values": [%s]}]}]`, start, n+1, levels))...)
}

func (d *dispatcher) expectShape(id protocol.EventID, want string) {
	d.t.Helper()
	if e, err := d.state.Event(id, d.instant()); err != nil || fmt.Sprint(e.Call.Shape) != want {
		d.t.Fatalf("event %d has the shape %v (%v), want %s", id, e.Call.Shape, err, want)
	}
}

func TestIntervalsBecomeAShape(t *testing.T) {
	d := newDispatcher(t)
	d.expect(201, "POST /events", d.hourly(evening, "0, 1, 3, 3, 2"))
	d.expectShape(1, "[{60 0.5 0} {120 1.5 0} {60 1 0}]")
	d.expect(200, "PUT /events/1", d.hourly(evening, "0, 1, 3, 3, 2, 2"))
	d.expectCut(1, 300)
	d.do(&control.Revise{Event: 1, ByMin: -150})
	if shown := d.expect(200, "GET /events/1", "").Intervals; len(shown) != 2 || shown[1].Period.Duration != "PT90M" || shown[1].Payloads[0].Values[0] != 3.0 {
		t.Errorf("once shortened it shows %+v", shown)
	}

	d.expect(201, "POST /events", d.hourly("2027-01-19T06:00:00Z", "1, 2", `"duration": "PT4H30M"`))
	d.expectShape(2, "[{60 0.5 0} {60 1 0} {60 0.5 0} {60 1 0} {30 0.5 0}]")
	d.expect(400, "POST /events", d.hourly("2027-01-19T06:00:00Z", "1, 2", `"duration": "P999D"`))

	d.now = halfPastFive.Add(77 * time.Minute)
	d.expect(201, "POST /events", d.hourly(evening, "1, 2, 3"))
	d.expectShape(3, "[{40 1 0} {60 1.5 0}]")
}

func TestAnUpdateAmendsAnEventUntilItBegins(t *testing.T) {
	d := newDispatcher(t)
	d.expect(201, "POST /events", d.event(evening, 60))
	const later = "2027-01-18T18:00:00Z"
	for range 2 {
		if e := d.expect(200, "PUT /events/1", d.hourly(later, "2, 1")); e.ID != "1" || e.Period.Start != later {
			t.Fatalf("got %+v", e)
		}
	}
	d.expectCut(1, 0)
	d.expectShape(2, "[{60 1 0} {60 0.5 0}]")

	d.offer = 1
	d.expect(409, "PUT /events/1", d.part(`"payloadDescriptors": [{"payloadType": "DISPATCH_SETPOINT_RELATIVE", "units": "KW"}]`,
		`"intervals": [{"id": 0, "payloads": [{"type": "DISPATCH_SETPOINT_RELATIVE", "values": [500]}]}]`))
	if e := d.expect(200, "GET /events/1", ""); e.Intervals[0].Payloads[0].Type != payloadSimple || d.count("/events") != 1 {
		t.Errorf("a refused update left %+v", e)
	}

	d.offer = 1_000_000
	d.do(&control.Amend{Event: 2, To: schema.Amendment{AskKW: 123}})
	if shown := d.expect(200, "GET /events/1", "").Intervals[0].Payloads[0]; shown.Type != payloadRelative || shown.Values[0] != 123.0 {
		t.Errorf("after the control room's change it shows %+v", shown)
	}
	d.now = halfPastFive.Add(time.Hour)
	d.expect(409, "PUT /events/1", d.hourly(later, "3, 2"))
	if d.expect(200, "DELETE /events/1", ""); d.count("/events") != 0 {
		t.Error("it is still listed")
	}
	d.expectCut(4, 30)
}

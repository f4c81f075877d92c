package openadr

import (
	"fmt"
	"testing"
	"time"

	"northmere.example/rebound/internal/state/control"
)

func (d *dispatcher) expectTargets(want string) {
	d.t.Helper()
	e, _ := d.state.Event(1, d.instant())
	var perHome []float64
	for _, target := range e.Targets() {
		perHome = append(perHome, target.AskedKW/float64(e.Homes))
	}
	if fmt.Sprint(perHome) != want || len(d.state.Events(d.instant())) != 1 {
		d.t.Fatalf("its targets are %v, want %s in one event", perHome, want)
	}
}

func TestAnUpdateMovesTheTargetOfARunningCut(t *testing.T) {
	d := newDispatcher(t)
	d.expect(201, "POST /events", d.hourly(evening, "1, 1"))
	start, _ := time.Parse(time.RFC3339, evening)
	d.now = start.Add(10 * time.Minute)
	for range 2 {
		d.expect(200, "PUT /events/1", d.hourly(evening, "3, 3"))
		d.expectTargets("[1.5]")
	}
	d.expect(409, "PUT /events/1", d.hourly(evening, "3, 2"))
	d.expect(409, "PUT /events/1", d.hourly(evening, "2, 2, 2"))
	d.expect(200, "PUT /events/1", d.hourly(evening, "3, 3, 3"))
	d.expectCut(1, 180)

	d.now = start.Add(56 * time.Minute) // a value may be sent for the next five-minute interval
	d.expect(200, "PUT /events/1", d.hourly(evening, "3, 2, 2"))
	d.expectTargets("[1.5 1]")

	d.now, d.offer = start.Add(70*time.Minute), 1
	d.expect(409, "PUT /events/1", d.part(`"payloadDescriptors": [{"payloadType": "DISPATCH_SETPOINT_RELATIVE", "units": "KW"}]`,
		`"intervals": [{"id": 0, "payloads": [{"type": "DISPATCH_SETPOINT_RELATIVE", "values": [50000]}]}]`))
	if e := d.expect(200, "GET /events/1", ""); e.Intervals[0].Payloads[0].Type != payloadSimple {
		t.Errorf("a setpoint that was refused left %+v", e)
	}
	d.expectTargets("[1.5 1]")
}

func TestAnUpdateThatRepeatsItsValuesKeepsTheControlRoomsTarget(t *testing.T) {
	d := newDispatcher(t)
	d.expect(201, "POST /events", d.hourly(evening, "1, 1"))
	start, _ := time.Parse(time.RFC3339, evening)
	d.now = start.Add(10 * time.Minute)
	d.do(&control.Retarget{Event: 1, AskKWPerHome: 1})
	if shown := d.expect(200, "GET /events/1", "").Intervals; len(shown) != 2 || shown[0].Period.Duration != "PT13M" || shown[1].Payloads[0].Values[0] != 2.0 {
		t.Errorf("it shows %+v", shown)
	}
	d.expect(200, "PUT /events/1", d.hourly(evening, "1, 1, 1"))
	d.expectCut(1, 180)
	d.expectTargets("[1]")
}

func TestALevelIsTakenThoughTheHomesHaveNoMoreToGive(t *testing.T) {
	d := newDispatcher(t)
	d.offer = 100
	d.expect(201, "POST /events", d.hourly(evening, "3, 3"))
	start, _ := time.Parse(time.RFC3339, evening)
	d.now = start.Add(10 * time.Minute)
	d.expect(200, "PUT /events/1", d.hourly(evening, "2, 2"))
	d.expectTargets("[1]")
}

func TestACutCanBeShortenedBeforeItsNewLevelBegins(t *testing.T) {
	d := newDispatcher(t)
	d.expect(201, "POST /events", d.hourly(evening, "2, 2, 2"))
	start, _ := time.Parse(time.RFC3339, evening)
	d.now = start.Add(55 * time.Minute)
	d.expect(200, "PUT /events/1", d.hourly(evening, "2, 1, 1"))
	d.expect(200, "PUT /events/1", d.hourly(evening, "2, 1"))
	d.expectCut(1, 120)
	d.expectTargets("[0.5]")
}

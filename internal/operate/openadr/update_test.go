package openadr

import (
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const eight, nine = "2027-01-18T20:00:00Z", "2027-01-18T21:00:00Z"

// expectCuts takes the spans of all events that cut.
func (d *dispatcher) expectCuts(want string) {
	d.t.Helper()
	var got []string
	for _, e := range d.state.ScopedEvents(d.instant()) {
		if e.Decision != schema.Refused && e.End.After(e.Call.Start) {
			got = append(got, e.Call.Start.UTC().Format("15:04-")+e.End.UTC().Format("15:04"))
		}
	}
	if strings.Join(got, " ") != want {
		d.t.Fatalf("the cuts are %v, want %s", got, want)
	}
}

func (d *dispatcher) moveTo(id protocol.EventID, start string) {
	at, _ := time.Parse(time.RFC3339, start)
	d.do(&control.Amend{Event: id, To: schema.Amendment{Start: at}})
}

func TestALateRequestUndoesNoAmendment(t *testing.T) {
	d := newDispatcher(t)
	first := d.event(evening, 60)
	d.expect(201, "POST /events", first)
	d.late(409, "PUT /events/1", d.event(nine, 60), func() { d.expect(200, "PUT /events/1", d.part(`"eventName": "new"`)) })
	d.late(409, "PUT /events/1", d.event(nine, 60), func() { d.expect(200, "PUT /events/1", d.event(eight, 60)) })
	d.late(200, "PUT /events/1", d.event(nine, 60), func() { d.expect(200, "PUT /events/1", d.event(nine, 60)) })
	d.late(409, "PUT /events/1", first, func() { d.moveTo(3, eight) })
	if id := d.expect(201, "POST /events", first).ID; id != "1" {
		t.Errorf("a copy of the first body made event %s", id)
	}
	d.expectCuts("20:00-21:00")
}

func TestAnUpdateKeepsWhatOnlyTheControlRoomChanged(t *testing.T) {
	const levelTwo = `"intervals": [{"id": 0, "payloads": [{"type": "SIMPLE", "values": [2]}]}]`
	d := newDispatcher(t)
	d.expect(201, "POST /events", d.event(evening, 60))
	d.moveTo(1, eight)
	d.expect(200, "PUT /events/1", d.event(evening, 60))
	d.expect(409, "PUT /events/1", d.event(evening, 90))
	d.expectCuts("20:00-21:00")
	for range 2 {
		d.expect(200, "PUT /events/1", d.part(`"intervalPeriod": {"duration": "PT3H"}`))
		d.expectCuts("20:00-23:00")
	}

	d.do(&control.Revise{Event: 2, ByMin: -120})
	for range 2 {
		d.expect(200, "PUT /events/1", d.part(levelTwo))
		d.expectCuts("20:00-21:00")
	}
	d.moveTo(3, nine)
	if shown := d.expect(200, "PUT /events/1", d.part(`"intervals": [{"id": 0, `+levelOne+`}]`)); shown.Intervals[0].Payloads[0].Values[0] != 1.0 {
		t.Errorf("it shows %+v", shown)
	}
	d.expectCuts("21:00-22:00")
}

func TestAnExtensionBringsBackNoDroppedLevel(t *testing.T) {
	d := newDispatcher(t)
	for _, request := range [][2]string{{"POST /events", "1, 3"}, {"PUT /events/1", "1"}, {"PUT /events/1", "1, 1"}} {
		d.send(request[0], d.hourly(evening, request[1]))
	}
	d.expectCuts("17:30-19:30")
	d.expectShape(2, "[]")
}

func TestAnAmendmentUnderWayHoldsOffAnotherPriority(t *testing.T) {
	d := newDispatcher(t)
	d.expect(201, "POST /events", d.event(evening, 60, `"priority": 1`))
	d.offer = 0
	d.send("PUT /events/1", d.event(eight, 60, `"priority": 3`))
	d.expect(503, "POST /events", d.event(eight, 60, `"priority": 1`))
	d.expect(201, "POST /events", d.event(eight, 30, `"priority": 3`))
}

func TestValuesThatLastNoTimeAreRefused(t *testing.T) {
	d := newDispatcher(t)
	d.expect(400, "POST /events", strings.Replace(d.hourly(evening, "1, 1", `"duration": "PT1H"`), "PT2H", "PT0.000000001S", 1))
}

func TestAnExtensionHasTheValuesThatItGives(t *testing.T) {
	d := newDispatcher(t)
	d.expect(201, "POST /events", d.event(evening, 60))
	d.do(&control.Amend{Event: 1, To: schema.Amendment{AskKWPerHome: 1}})
	for i, body := range []string{d.part(`"intervalPeriod": {"duration": "PT75M"}`), d.event(evening, 90)} {
		if level := d.expect(200, "PUT /events/1", body).Intervals[0].Payloads[0].Values[0]; level != float64(2-i) {
			t.Errorf("%s left the level at %v", body, level)
		}
	}
	d.expectCuts("17:30-19:00")
}

func TestAnAmendedEventIsShortenedAsItIsShown(t *testing.T) {
	d := newDispatcher(t)
	d.expect(201, "POST /events", d.hourly(evening, "2, 2, 2"))
	d.do(&control.Amend{Event: 1, To: schema.Amendment{AskKWPerHome: 0.5}})
	d.now = halfPastFive.Add(10 * time.Minute)
	d.expect(200, "PUT /events/1", d.event(evening, 60))
	d.expectCuts("17:30-18:30")
}

func TestANewLevelKeepsWhatNowMeant(t *testing.T) {
	d := newDispatcher(t)
	d.expect(201, "POST /events", d.hourly(atOnce, "0, 1"))
	d.now = d.now.Add(20 * time.Minute)
	d.expect(200, "PUT /events/1", d.part(`"intervals": [{"id": 0, "payloads": [{"type": "SIMPLE", "values": [0, 2]}]}]`))
	d.expectCuts("15:33-16:33")
}

func TestAClientThatHasFollowedAMoveIsTakenAtItsWord(t *testing.T) {
	d := newDispatcher(t)
	d.expect(201, "POST /events", d.event(nine, 120))
	d.moveTo(1, eight)
	d.do(&control.Revise{Event: 2, ByMin: 60})
	d.expect(200, "PUT /events/1", d.event(eight, 120))
	d.expectCuts("20:00-22:00")
	d.expect(200, "PUT /events/1", d.event(nine, 120))
	d.expectCuts("21:00-23:00")
}

func TestALevelThatTheControlRoomBringsBackIsShown(t *testing.T) {
	d := newDispatcher(t)
	d.expect(201, "POST /events", d.event(eight, 60))
	d.expect(200, "PUT /events/1", d.part(`"intervals": [{"id": 0, "payloads": [{"type": "SIMPLE", "values": [2, 1]}]}]`))
	d.expect(200, "PUT /events/1", d.part(`"intervalPeriod": {"duration": "PT30M"}`, `"intervals": [{"id": 0, "payloads": [{"type": "SIMPLE", "values": [2]}]}]`))
	d.do(&control.Revise{Event: 2, ByMin: 30})
	if shown := d.expect(200, "GET /events/1", ""); len(shown.Intervals) != 2 {
		t.Errorf("it shows %+v", shown.Intervals)
	}
}

func TestANewStartKeepsWhatOnlyTheControlRoomChanged(t *testing.T) {
	d := newDispatcher(t)
	d.expect(201, "POST /events", d.event(evening, 270))
	d.do(&control.Amend{Event: 1, To: schema.Amendment{AskKWPerHome: 1}})
	d.do(&control.Revise{Event: 2, ByMin: -60})
	d.expect(409, "PUT /events/1", d.event(nine, 60))
	d.expectCuts("17:30-21:00")
	for range 2 {
		shown := d.expect(200, "PUT /events/1", d.part(`"intervalPeriod": {"start": "`+eight+`", "duration": "PT2H"}`))
		if level := shown.Intervals[0].Payloads[0].Values[0]; level != 2.0 {
			t.Errorf("the level is back at %v", level)
		}
		d.expectCuts("20:00-21:00")
	}
}

func TestAStartAloneMovesTheEventAsItStands(t *testing.T) {
	for _, shortened := range []int{120, 150} { // the second brings it to the end that was sent
		d := newDispatcher(t)
		d.expect(201, "POST /events", d.event(evening, 60+shortened))
		d.do(&control.Revise{Event: 1, ByMin: protocol.Minute(-shortened)})
		for range 2 {
			d.expect(200, "PUT /events/1", d.part(`"intervalPeriod": {"start": "`+eight+`"}`))
			d.expectCuts("20:00-21:00")
		}
	}
}

package openadr

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

func TestTheSameBodyMakesANewCallAfterRetentionDropsItsOldestEvent(t *testing.T) {
	d := newDispatcher(t)
	d.do(&control.SetSettings{Settings: schema.Settings{RetentionDays: 1}})
	for i := range 5 {
		if id := d.expect(201, "POST /events", d.event(atOnce, 60)).ID; id != fmt.Sprint(i+1) {
			t.Fatalf("call %d gave event %s", i+1, id)
		}
		d.now = d.now.Add(72 * time.Hour)
		d.do(&control.Sweep{})
		d.do(&control.Sweep{})
		if shelf := d.state.Shelf(d.instant()); len(shelf.Events) != 0 || len(shelf.Documents) != 1 {
			t.Fatalf("%d events and %d documents are left, where only the program should be", len(shelf.Events), len(shelf.Documents))
		}
	}
}

func TestARepeatedCreateReturnsItsEventAndChangesNothing(t *testing.T) {
	d := newDispatcher(t)
	first, update := d.event(evening, 5, `"priority": 1`), d.event(evening, 120, `"priority": 5`)
	d.meanwhile = func() { d.expect(201, "POST /events", first) }
	d.expect(201, "POST /events", first)
	d.expect(200, "PUT /events/1", update)
	d.now = halfPastFive.Add(10 * time.Minute)
	for _, body := range []string{first, update} {
		if e := d.expect(201, "POST /events", body); e.ID != "1" || *e.Priority != 5 {
			t.Errorf("got event %s, of priority %d", e.ID, *e.Priority)
		}
	}
	d.do(&control.Revise{Event: 1, ByMin: -90})
	d.expect(200, "PUT /events/1", update)
	d.expectCut(1, 30)
}

func TestALateRequestUndoesNoLaterOne(t *testing.T) {
	d := newDispatcher(t)
	hour, program := d.event(evening, 60), "/programs/"+d.program
	d.expect(201, "POST /events", hour)
	d.late(409, "PUT /events/1", d.event(evening, 120), func() { d.expect(200, "PUT /events/1", hour) })
	d.late(409, "PUT /events/1", d.event(evening, 120), func() { d.do(&control.Revise{Event: 1, ByMin: -10}) })
	d.late(409, "PUT /events/1", d.part(`"eventName": "old"`), func() { d.expect(200, "PUT /events/1", d.part(`"eventName": "new"`)) })
	d.expectCut(1, 50)
	d.late(200, "PUT /events/1", d.event(evening, 90), func() { d.expect(200, "PUT /events/1", d.event(evening, 90)) })
	d.expectCut(1, 90)
	d.late(409, "POST /events", hour, func() { d.do(&control.Revise{Event: 1, Cancel: true}) })
	d.meanwhile = func() { d.expect(200, "DELETE /events/1", "") }
	d.expect(404, "PUT /events/1", d.part(`"eventName": "back"`))

	d.late(409, "PUT "+program, `{"programName": "all"}`, func() { d.expect(200, "PUT "+program, `{"programName": "few", "targets": ["oak"]}`) })
	d.meanwhile = func() { d.expect(200, "DELETE "+program, "") }
	d.expect(404, "PUT "+program, `{"programName": "back"}`)
	if left := d.count("/events") + d.count("/programs"); left != 0 {
		t.Errorf("%d objects came back", left)
	}
}

func TestTheRulesOfProgramsHoldForRequestsAtOnce(t *testing.T) {
	d := newDispatcher(t)
	d.meanwhile = func() { d.expect(201, "POST /events", d.event(evening, 60)) }
	d.expect(409, "DELETE /programs/"+d.program, "")
	d.expect(200, "DELETE /events/1", "")
	d.meanwhile = func() { d.expect(200, "DELETE /programs/"+d.program, "") }
	d.expect(400, "POST /events", d.event(evening, 60))

	create := func(status, n int) { d.expect(status, "POST /programs", fmt.Sprintf(`{"programName": "p%d"}`, n)) }
	d.meanwhile = func() { create(201, 1) }
	create(409, 1)
	for n := 2; n < maxPrograms; n++ {
		create(201, n)
	}
	d.meanwhile = func() { create(201, maxPrograms) }
	create(409, 0)
}

func TestAChangeAndItsDocumentAreMadeTogetherOrNotAtAll(t *testing.T) {
	d := newDispatcher(t)
	d.expect(201, "POST /events", d.event(evening, 60))
	d.do(&control.SetFreeze{Freeze: schema.Freeze{Frozen: true}})
	d.expect(409, "PUT /events/1", d.event(evening, 120, `"eventName": "longer"`))
	d.do(&control.SetFreeze{})
	if name := d.expect(200, "GET /events/1", "").Name; name != "" {
		t.Errorf("a refused update left the name %q", name)
	}
	before := d.state.Index()
	d.expect(200, "PUT /events/1", d.event(evening, 120, `"reportDescriptors": [{"payloadType": "DEMAND", "note": "`+strings.Repeat("<", 12_000)+`"}]`))
	if d.expectCut(1, 120); d.state.Index() != before+1 {
		t.Errorf("the update took %d commands", d.state.Index()-before)
	}
	grows := `"intervals": [{"id": 0, ` + levelOne + `}, {"id": 1, "intervalPeriod": {"duration": "PT0S"}, "payloads": [{"type": "X", "values": [` + strings.Repeat("1e20,", 4000) + `0]}]}]`
	d.expect(413, "PUT /events/1", d.part(`"intervalPeriod": {"duration": "PT3H"}`, grows))
	d.expectCut(1, 120)
}

func TestAnEventIsFollowedThroughARestore(t *testing.T) {
	d := newDispatcher(t)
	body := d.event(evening, 120, `"priority": 1`)
	d.expect(201, "POST /events", body)
	d.state.Restore(7, d.instant())
	d.state.Suspend(d.instant(), d.instant())
	d.expect(409, "POST /events", body)
	d.expect(409, "POST /events", d.event(evening, 30, `"priority": 0`))
	if d.count("/events?active=true") != 0 {
		t.Error("an event that cuts nobody is active")
	}

	d.now = halfPastFive.Add(9 * time.Minute)
	live := d.do(&control.Confirm{Event: 1}).ID
	if e := d.expect(201, "POST /events", body); e.ID != "1" || e.Period.Duration != "PT110M" || d.expect(200, fmt.Sprint("GET /events/", live), "").ID != "1" {
		t.Errorf("it is shown as event %s, for %s", e.ID, e.Period.Duration)
	}
	if d.expect(200, "GET /reports/1", ""); d.reportedOn != live {
		t.Errorf("the report is of event %d", d.reportedOn)
	}
	d.expect(409, "POST /events", d.event("2027-01-18T18:00:00Z", 30, `"priority": 0`))
	d.expect(200, "PUT /events/1", d.event(evening, 60, `"priority": 1`))
	d.expectCut(live, 50)

	d.now = halfPastFive.Add(70 * time.Minute)
	if d.count("/events?active=true") != 0 || d.expect(201, "POST /events", body).ID == "1" {
		t.Error("it is still open after its cut")
	}
}

func TestAStartThatIsUnsetOrOnlyRoundedMovesNoEvent(t *testing.T) {
	d := newDispatcher(t)
	d.expect(201, "POST /events", d.event("2027-01-18T17:30:17Z", 60))
	d.expect(409, "PUT /events/1", d.event(atOnce, 60))
	d.expect(200, "PUT /events/1", d.part(`"intervalPeriod": {"start": "2027-01-18T17:31:00Z", "duration": "PT1H"}`,
		`"intervals": [{"id": 0, "intervalPeriod": {"start": "`+atOnce+`", "duration": "PT0S"}, `+levelOne+`}]`))
	d.expectCut(1, 60)
}

func TestIntervalsMayComeInAnyOrder(t *testing.T) {
	d := newDispatcher(t)
	hours := func(starts ...string) string {
		for i, start := range starts {
			starts[i] = fmt.Sprintf(`{"id": %d, "intervalPeriod": {"start": "2027-01-18T%s:00Z", "duration": "PT1H"}, %s}`, i, start, levelOne)
		}
		return d.part(`"intervals": [` + strings.Join(starts, ", ") + `]`)
	}
	d.expect(201, "POST /events", hours("17:00", "19:00", "18:00"))
	d.expectCut(1, 180)
	d.expect(200, "PUT /events/1", hours("18:00", "17:00"))
	d.expect(400, "PUT /events/1", hours("17:00", "17:00"))
	d.expect(400, "PUT /events/1", hours("19:00", "17:00"))
	d.expectCut(1, 120)
}

func TestAPartOfAnEventIsReadInTheShapeThatItCameFrom(t *testing.T) {
	intervals := func(n int) string {
		return `"intervals": [` + strings.Join(strings.Split(strings.Repeat(`{"id": 0, `+levelOne+`}|`, n), "|")[:n], ", ") + `]`
	}
	for part, want := range map[string][2]int{
		`"intervalPeriod": {"start": "2027-01-18T14:33:00Z", "duration": "PT1H30M"}`: {200, 90},
		`"intervalPeriod": {"duration": "PT30M"}`:                                    {200, 90},
		`"intervalPeriod": {"duration": "PT100M"}`:                                   {400, 90},
		`"intervalPeriod": {"duration": "PT0S"}`:                                     {200, 0},
		intervals(1):                                                                 {200, 90},
		intervals(3):                                                                 {200, 90},
		intervals(4):                                                                 {200, 120},
	} {
		d := newDispatcher(t)
		d.expect(201, "POST /events", d.part(`"intervalPeriod": {"start": "`+atOnce+`", "duration": "PT30M"}`, intervals(3)))
		d.expect(want[0], "PUT /events/1", d.part(part))
		d.expectCut(1, want[1])
	}
}

func TestAnEventHasTheTargetsOfItsProgram(t *testing.T) {
	d := newDispatcher(t)
	d.expect(200, "PUT /programs/"+d.program, `{"programName": "both", "targets": ["oak", "elm"]}`)
	d.expect(201, "POST /events", d.event(evening, 120))
	if d.count("/events?targets=oak") != 1 {
		t.Error("it is not found by its target")
	}
	d.expect(200, "PUT /events/1", d.event(evening, 90, `"targets": ["elm", "oak", "elm"]`))
	d.expect(200, "PUT /events/1", d.event(evening, 60, `"targets": []`))
	d.expect(409, "PUT /events/1", d.event(evening, 30, `"targets": ["elm"]`))
	d.expectCut(1, 60)
}

func TestASetpointIsMetOrRefused(t *testing.T) {
	d := newDispatcher(t)
	setpoint := func(kW string) string {
		return strings.Replace(d.event(evening, 60, `"payloadDescriptors": [{"payloadType": "DISPATCH_SETPOINT_RELATIVE", "units": "KW"}]`),
			`"SIMPLE", "values": [1]`, `"DISPATCH_SETPOINT_RELATIVE", "values": [`+kW+`]`, 1)
	}
	d.offer = 1800 // 3 W of the 3.48 W a home
	d.expect(409, "POST /events", setpoint("2.09"))
	d.expect(400, "POST /events", setpoint("1e300"))
	d.offer = 2400
	d.expect(201, "POST /events", setpoint("2.09"))
	if e, _ := d.state.Event(2, d.instant()); e.AdmittedKW != 2.09 {
		t.Errorf("%g kW were admitted", e.AdmittedKW)
	}
}

func TestAnEditMovesTheModificationTime(t *testing.T) {
	d := newDispatcher(t)
	d.expect(201, "POST /events", d.event(evening, 60))
	edited := d.now.Add(time.Minute)
	for range 2 {
		d.now = d.now.Add(time.Minute)
		if put, got := d.expect(200, "PUT /events/1", d.part(`"eventName": "renamed"`)), d.expect(200, "GET /events/1", ""); !put.Modified.Equal(edited) || !got.Modified.Equal(edited) {
			t.Errorf("it was modified at %v and %v, want %v", put.Modified, got.Modified, edited)
		}
	}
}

func TestWhatIsNotUnderstoodChangesNothing(t *testing.T) {
	d := newDispatcher(t)
	d.expect(201, "POST /events", d.event(evening, 60))
	before := d.state.Index()
	for _, part := range []string{
		`"intervalPeriod": {"start": "soon"}`, `"intervalPeriod": {"duration": "long"}`, `"programDescriptions": [7]`, `"programDescriptions": [{}]`,
		"\"programDescriptions\": [{\"URL\": \"cr\xe9dit\"}]", `"payloadDescriptors": [{"payloadType": "PRICE", "units": 1}]`,
		`"attributes": [{"type": "A", "values": [[1]]}]`, `"attributes": [{"type": "A"}]`, `"targets": ["oak"], "Targets": []`,
	} {
		d.expect(400, "POST /programs", `{"programName": "odd", `+part+`}`)
	}
	d.expect(400, "PUT /events/1", d.part(`"intervalPeriod": {"randomizeStart": "a bit"}`))
	d.expect(400, "PUT /events/1", d.event(evening, 30, `"eventName": 7`))
	d.expect(400, "DELETE /events/1?dry_run=true", "")
	d.expect(400, "GET /events?program=none", "")
	if d.state.Index() != before {
		t.Error("something was changed")
	}
}

func TestASetpointIsShownOnlyForMinutesThatItsPlansCanReach(t *testing.T) {
	for _, notice := range []time.Duration{0, time.Minute, 2 * time.Minute, 3 * time.Minute} {
		d := newDispatcher(t)
		d.now = halfPastFive.Add(-notice)
		body := d.part(`"payloadDescriptors": [{"payloadType": "DISPATCH_SETPOINT_RELATIVE", "units": "KW"}], "intervalPeriod": {"start": "` + evening + `", "duration": "PT30M"},
			"intervals": [{"id": 0, "payloads": [{"type": "DISPATCH_SETPOINT_RELATIVE", "values": [100]}]}]`)
		if shown, want := d.expect(201, "POST /events", body).Period.Start, d.now.Add(3*time.Minute).Format(time.RFC3339); shown != want {
			t.Errorf("with %v of notice it starts at %s, want %s", notice, shown, want)
		}
		d.expect(200, "PUT /events/1", strings.Replace(body, "PT30M", "PT40M", 1))
		d.expectCut(1, 37+int(notice.Minutes()))
	}
}

func TestBadBytesThatAnEarlierReleaseStoredSpoilNoList(t *testing.T) {
	d := newDispatcher(t)
	stored := "{\"id\": \"old\", \"programName\": \"old\", \"programDescriptions\": [{\"URL\": \"cr\xe9dit\"}]}"
	if _, err := d.apply(&control.Command{Change: new(control.OnlyDocument), Document: &control.DocumentWrite{Key: programPrefix + "old", Value: []byte(stored)}}); err != nil {
		t.Fatal(err)
	}
	if list := d.send("GET /programs", "").Body.String(); !strings.Contains(list, "cr\uFFFDdit") {
		t.Errorf("the list is %q", list)
	}
}

func TestEveryDescriptorThatIsServedFitsTheStandard(t *testing.T) {
	d := newDispatcher(t)
	long := strings.Repeat("u", maxNameLength+1)
	for _, bad := range []string{`{}`, `{"payloadType": "SIMPLE", "objectType": "EVENT"}`, `{"payloadType": "SIMPLE", "units": "` + long + `"}`} {
		d.expect(400, "POST /events", d.event(evening, 60, `"payloadDescriptors": [`+bad+`]`))
		d.expect(400, "POST /programs", `{"programName": "odd", "payloadDescriptors": [`+bad+`]}`)
	}
	d.expect(400, "POST /programs", `{"programName": "odd", "payloadDescriptors": [{"payloadType": "USAGE", "confidence": 101}]}`)
	const untyped = `"payloadDescriptors": [ {"payloadType": "SIMPLE"}]`
	d.expect(201, "POST /events", d.event(evening, 60, untyped))
	if again := d.send("POST /events", d.send("GET /events/1", "").Body.String()); !strings.Contains(again.Body.String(), `"id":"1"`) {
		t.Errorf("posting the event as it is shown gives %s", again.Body)
	}
	d.expect(201, "POST /programs", `{"programName": "untyped", `+untyped+`}`)
	for _, route := range []string{"GET /events", "GET /programs"} {
		if got := d.send(route, "").Body.String(); !strings.Contains(got, `"objectType":"EVENT_PAYLOAD_DESCRIPTOR"`) {
			t.Errorf("%s gives %s", route, got)
		}
	}
}

func TestWritingBackAnEndThatWasMovedToAMinuteUndoesNoShortening(t *testing.T) {
	d := newDispatcher(t)
	const start = "2027-01-18T17:29:20Z"
	d.expect(201, "POST /events", d.event(start, 120))
	d.do(&control.Revise{Event: 1, ByMin: -60})
	for _, start := range []string{"2027-01-18T17:30:00Z", start} {
		d.expect(200, "PUT /events/1", d.event(start, 120, `"eventName": "renamed"`))
		d.expectCut(1, 60)
	}
}

func TestADurationAloneNeverMovesTheEndTheOtherWayThanItSeemsTo(t *testing.T) {
	for minutes, want := range map[int][2]int{60: {200, 27}, 87: {200, 87}, 100: {400, 87}, 120: {200, 87}, 150: {200, 117}} {
		d := newDispatcher(t)
		d.now = halfPastFive.Add(30 * time.Minute)
		d.expect(201, "POST /events", d.event(evening, 120))
		d.expectCut(1, 87)
		d.expect(want[0], "PUT /events/1", d.part(fmt.Sprintf(`"intervalPeriod": {"duration": "PT%dM"}`, minutes)))
		d.expectCut(1, want[1])
	}
}

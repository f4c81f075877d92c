package openadr

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

func startAt(start string) string { return `"intervalPeriod": {"start": "` + start + `"}` }

// readAndMoved returns the event as it is shown, with another start in its own period.
func (d *dispatcher) readAndMoved(start string) string {
	shown := d.expect(200, "GET /events/1", "")
	shown.Period.Start = start
	return string(encode(shown))
}

func TestANewStartMovesIntervalsThatHaveTheirOwn(t *testing.T) {
	const own = `{"id": %d, "intervalPeriod": {"start": "2027-01-18T%d:30:00Z", "duration": "PT1H"}, "payloads": [{"type": "SIMPLE", "values": [%[1]d]}]}`
	for _, shortened := range []bool{false, true} {
		d, want := newDispatcher(t), "20:00-22:00"
		if shortened {
			d.expect(201, "POST /events", d.hourly(evening, "1, 2"))
			d.do(&control.Revise{Event: 1, ByMin: -30})
			d.expect(400, "PUT /events/1", d.readAndMoved(eight))
			want = "20:00-21:30"
		} else {
			d.expect(201, "POST /events", d.part(`"intervals": [`+fmt.Sprintf(own, 1, 17)+", "+fmt.Sprintf(own, 2, 18)+"]"))
		}
		for range 2 {
			d.expect(200, "PUT /events/1", d.part(startAt(eight)))
			d.expectCuts(want)
		}
	}
}

func TestAnUpdateWithNoNewEndUndoesNoShortening(t *testing.T) {
	const levelTwo = `"intervals": [{"id": 0, "payloads": [{"type": "SIMPLE", "values": [2]}]}]`
	for _, c := range []struct{ movedTo, period, want string }{
		{eight, startAt(eight), "20:00-21:00"},
		{eight, startAt(nine), "21:00-22:00"},
		{"", startAt(nine), "21:00-22:00"},
		{"2027-01-18T18:00:00Z", `"intervalPeriod": {"start": "2027-01-18T17:45:00Z", "duration": "PT165M"}`, "17:45-19:00"},
	} {
		d := newDispatcher(t)
		d.expect(201, "POST /events", d.event(evening, 180))
		shorten := &control.Revise{Event: 1, ByMin: -120}
		if c.movedTo != "" {
			d.moveTo(1, c.movedTo)
			shorten.Event = 2
		}
		d.do(shorten)
		for range 2 {
			d.expect(200, "PUT /events/1", d.part(c.period, levelTwo))
			d.expectCuts(c.want)
		}
	}
}

func TestAnEventThatIsReadAndMovedKeepsItsLength(t *testing.T) {
	for _, c := range []struct {
		change      control.Revise
		start, want string
	}{
		{control.Revise{Event: 1, ByMin: 60}, "2027-01-18T16:30:00Z", "16:30-19:30"},
		{control.Revise{Event: 1, ByMin: -30}, "2027-01-18T18:00:00Z", "18:00-19:30"},
	} {
		d := newDispatcher(t)
		d.expect(201, "POST /events", d.event(evening, 120))
		d.now = d.now.Add(time.Minute)
		d.do(&c.change)
		body := d.readAndMoved(c.start)
		for range 2 {
			d.now = d.now.Add(time.Minute)
			d.expect(200, "PUT /events/1", body)
			d.expectCuts(c.want)
		}
	}
}

func TestAnOldReadingOfAnEventUndoesNoShortening(t *testing.T) {
	d := newDispatcher(t)
	d.expect(201, "POST /events", d.event(evening, 120))
	body := strings.Replace(d.readAndMoved("2027-01-18T18:00:00Z"), "PT120M", "PT90M", 1)
	d.now = d.now.Add(time.Minute)
	d.do(&control.Revise{Event: 1, ByMin: -30})
	d.expect(200, "PUT /events/1", body)
	d.expectCuts("18:00-19:00")
}

func TestAMoveAddsNoMinimum(t *testing.T) {
	d := newDispatcher(t)
	d.offer = 400_000
	d.expect(201, "POST /events", d.event(evening, 60))
	d.do(&control.Amend{Event: 1, To: schema.Amendment{AskKWPerHome: 1.4}})
	for _, c := range [][2]string{{eight, "20:00-21:00"}, {nine, "21:00-22:00"}} {
		start, want := c[0], c[1]
		d.expect(200, "PUT /events/1", d.part(startAt(start)))
		d.expectCuts(want)
	}
}

func TestACancelStandsWhileTheClocksAreAhead(t *testing.T) {
	d := newDispatcher(t)
	d.expect(201, "POST /events", d.event(evening, 60))
	d.expect(201, "POST /events", d.event(eight, 60))
	d.unwitnessed = 12 * time.Hour
	d.now = d.now.Add(d.unwitnessed)
	d.expect(200, "DELETE /events/1", "")
	d.expect(200, "PUT /events/2", d.part(`"intervals": []`))
	for _, e := range d.state.Events(d.instant()) {
		if !e.Cancelled {
			t.Errorf("event %d is not cancelled", e.ID)
		}
	}
}

func TestAContradictedStartIsRefusedWithAnyLevelsButHoldsUpNoCancel(t *testing.T) {
	for _, cancel := range []*strings.Replacer{strings.NewReplacer(eight, atOnce, "PT90M", "PT0S"), strings.NewReplacer("[1]", "[0]", "[2]", "[0]")} {
		d := newDispatcher(t)
		d.expect(201, "POST /events", d.hourly(evening, "1, 2"))
		d.do(&control.Revise{Event: 1, ByMin: -30})
		body := d.readAndMoved(eight)
		d.expect(400, "PUT /events/1", strings.Replace(body, "[1]", "[3]", 1))
		d.expect(200, "PUT /events/1", cancel.Replace(body))
		d.expectCuts("")
	}
}

func TestNoStartThatTheIntervalsOverruleIsConfirmed(t *testing.T) {
	for _, echoed := range []bool{false, true} {
		for _, start := range []string{evening, atOnce, nine} {
			t.Run(fmt.Sprint(echoed, start), func(t *testing.T) {
				d := newDispatcher(t)
				d.expect(201, "POST /events", d.hourly(evening, "1, 2"))
				d.moveTo(1, eight)
				if echoed {
					d.expect(200, "PUT /events/1", d.readAndMoved(eight))
				}
				d.expect(400, "PUT /events/1", strings.Replace(d.readAndMoved(start), "[1]", "[3]", 1))
				d.expect(400, "PUT /events/1", d.readAndMoved(start))
				d.expectCuts("20:00-22:00")
			})
		}
	}
}

func TestShownIntervalsMayKeepAStartThatMeantNow(t *testing.T) {
	d := newDispatcher(t)
	d.expect(201, "POST /events", d.hourly(atOnce, "1, 2"))
	for range 2 {
		d.expect(200, "PUT /events/1", d.readAndMoved(atOnce))
	}
}

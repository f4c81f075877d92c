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

func TestAPeriodIsComparedWithWhereItsIntervalsBegin(t *testing.T) {
	const seven, six = "2027-01-18T19:00:00Z", "2027-01-18T18:00:00Z"
	for name, c := range map[string]struct{ start, hours, newStart, newHours, want string }{
		"an earlier one is appended": {seven, "19=1", six, "19=1 18=1", "18:00-20:00"},
		"the earliest is dropped":    {seven, "21=1 20=1 19=1", eight, "21=1 20=1", "20:00-22:00"},
		"the first is zeroed":        {seven, "19=1 20=1", eight, "19=0 20=1", "20:00-21:00"},
		"a zero is filled":           {eight, "20=1 19=0", seven, "20=1 19=1", "19:00-21:00"},
		"the second zero is filled":  {eight, "18=0 19=0 20=1", seven, "18=0 19=1 20=1", "19:00-21:00"},
		"an earlier zero is added":   {seven, "19=1", six, "19=1 18=0", "19:00-20:00"},
		"shortened, start unset":     {seven, "19=1 20=1", atOnce, "19=1", "19:00-20:00"},
		"the period is left out":     {seven, "20=1 19=1", "", "20=1 19=1 21=1", "19:00-22:00"},
		"only the period is moved":   {seven, "20=1 19=1", eight, "20=1 19=1", ""},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDispatcher(t)
			body := func(start, hours string) string {
				var list []string
				for field := range strings.FieldsSeq(hours) {
					hour, level, _ := strings.Cut(field, "=")
					list = append(list, fmt.Sprintf(`{"id": %s, "intervalPeriod": {"start": "2027-01-18T%[1]s:00:00Z", "duration": "PT1H"}, "payloads": [{"type": "SIMPLE", "values": [%s]}]}`, hour, level))
				}
				fields := []string{`"intervals": [` + strings.Join(list, ",") + `]`}
				if start != "" {
					fields = append(fields, startAt(start))
				}
				return d.part(fields...)
			}
			d.expect(201, "POST /events", body(c.start, c.hours))
			if c.want == "" {
				d.expect(400, "PUT /events/1", body(c.newStart, c.newHours))
				return
			}
			for range 2 {
				d.expect(200, "PUT /events/1", body(c.newStart, c.newHours))
				d.expectCuts(c.want)
			}
		})
	}
}

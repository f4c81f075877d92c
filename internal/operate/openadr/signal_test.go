package openadr

import (
	"encoding/json"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

var halfPastFive = time.Date(2027, 1, 18, 17, 30, 0, 0, time.UTC)

// body returns an event with an interval for each SIMPLE level, and more properties.
func body(t *testing.T, start, each string, levels []float64, more string) (e eventRequest) {
	t.Helper()
	for i, level := range levels {
		e.Intervals = append(e.Intervals, interval{ID: int32(i), Payloads: []valuesMap{payloadOf(payloadSimple, level)}})
	}
	e.Period = &period{Start: start, Duration: each}
	if err := json.Unmarshal([]byte("{"+more+"}"), &e); err != nil {
		t.Fatal(err)
	}
	return e
}

func link(sent eventRequest, actual schema.Event) linked {
	return linked{sent: sent, line: []control.ScopedEvent{{Event: actual}}}
}

func TestWhatCanBeHonoured(t *testing.T) {
	const start = "2027-01-18T17:30:00Z"
	const setpoint = `"intervals": [{"id": 0, "payloads": [{"type": "DISPATCH_SETPOINT_RELATIVE", "values": [500]}]}]`
	const unset = `{"intervalPeriod": {"start": "0001-01-01T00:00:00Z"}}`
	for _, c := range []struct {
		start, each string
		levels      []float64
		more, want  string
	}{
		{start, "PT3H", []float64{2}, "", "2 from 17:30 to 20:30"},
		{start, "P0Y0M0DT0H30M0S", []float64{0, 1, 1, 0}, `"duration": "PT2H"`, "1 from 18:00 to 19:00"},
		{"0001-01-01", "PT3600S", []float64{3}, `"duration": "PT0S"`, "3 from 17:00 to 18:00"},
		{start, "PT1H", nil, setpoint + `, "payloadDescriptors": [{"payloadType": "DISPATCH_SETPOINT_RELATIVE", "units": "KW"}]`, "500 from 17:30 to 18:30"},
		{start, "PT1H", []float64{1, 1}, `"intervals": [` + unset + `, ` + unset + `]`, "1 from 17:30 to 19:30"},
		{start, "PT1H", []float64{1}, `"intervals": [` + unset + `]`, "1 from 17:30 to 18:30"},
		{"", "PT1H", []float64{1}, `"intervals": [` + unset + `]`, "1 from 17:00 to 18:00"},
		{start, "PT1H", nil, setpoint, "with the units KW"},
		{start, "PT1H", []float64{1, 2}, "", "1 from 17:30 to 19:30"},
		{start, "PT1H", []float64{1, 0, 1}, "", "unbroken"},
		{start, "PT1H", []float64{1.5}, "", "0, 1, 2 or 3"},
		{start, "PT1H", []float64{1}, `"duration": "P9999Y"`, "12 hours at most"},
		{start, "PT1H", []float64{1, 1, 1}, `"duration": "PT2H"`, "1 from 17:30 to 19:30"},
		{start, "PT1H", []float64{1, 2}, `"duration": "PT45M"`, "1 from 17:30 to 18:15"},
		{start, "PT20M", []float64{1}, `"duration": "PT3H"`, "1 from 17:30 to 20:30"},
		{start, "PT1H", []float64{1, 0}, `"duration": "PT3H"`, "unbroken"},
		{start, "PT3H", nil, `"intervals": [{"id": 0, "payloads": [{"type": "SIMPLE", "values": [0, 2, 2]}]}]`, "2 from 18:30 to 20:30"},
		{"2027-01-18T17:30:17Z", "PT1H", []float64{1}, "", "1 from 17:31 to 18:31"},
		{"2027-01-18T02:00:00Z", "PT16H", []float64{1}, "", "1 from 17:00 to 18:00"},
		{start, "P9999Y", []float64{1}, "", "12 hours at most"},
		{start, "P1M", []float64{1}, "", "12 hours at most"},
		{start, "PT90S", []float64{1}, "", "1 from 17:30 to 17:32"},
		{"2027-01-18T17:30:00", "PT1H", []float64{1}, "", "start must be"},
	} {
		now := halfPastFive.Add(-30 * time.Minute)
		asked, err := signalOf(body(t, c.start, c.each, c.levels, c.more), now)
		if err == nil {
			asked, err = asked.cut(now)
		}
		got := fmt.Sprintf("%g from %s to %s", asked.value, asked.start.Format("15:04"), asked.end.Format("15:04"))
		if err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, c.want) {
			t.Errorf("%+v: got %s", c, got)
		}
	}
}

func TestAnUpdateIsMeasuredFromTheEventAsItStands(t *testing.T) {
	const start = "2027-01-18T17:30:00Z"
	// The control room has extended it from two hours to two and a half.
	current := link(body(t, start, "PT2H", []float64{2}, ""), schema.Event{Call: schema.Call{Start: halfPastFive, AskKWPerHome: 1}, End: halfPastFive.Add(150 * time.Minute)})
	if change, _, err := current.changeTo(current.view().eventRequest, eventRequest{Intervals: []interval{}}, nil, halfPastFive); err != nil || change != (schema.ChangeRequest{}) {
		t.Errorf("writing back what was read gave %+v, %v", change, err)
	}
	amend := schema.ChangeRequest{Amend: new(schema.Amendment)}
	for name, c := range map[string]struct {
		sent eventRequest
		want schema.ChangeRequest
		code schema.Code
	}{
		"longer":          {sent: body(t, start, "PT3H", []float64{2}, ""), want: schema.ChangeRequest{ByMin: 30}},
		"as first sent":   {sent: current.sent},
		"only a name":     {sent: eventRequest{Name: "renamed"}},
		"only a duration": {sent: eventRequest{Duration: "PT1H"}, want: schema.ChangeRequest{ByMin: -90}},
		"no intervals":    {sent: eventRequest{Intervals: []interval{}}, want: schema.ChangeRequest{Cancel: true}},
		"other start":     {sent: body(t, "2027-01-18T17:20:00Z", "PT2H", []float64{2}, ""), want: amend},
		"zeroed tail":     {sent: body(t, start, "PT1H", []float64{2, 0}, ""), want: schema.ChangeRequest{ByMin: -90}},
		"zero level":      {sent: body(t, start, "PT2H", []float64{0}, ""), want: schema.ChangeRequest{Cancel: true}},
		"zero period":     {sent: body(t, "0001-01-01", "PT0S", []float64{2}, ""), want: schema.ChangeRequest{Cancel: true}},
		"zero duration":   {sent: body(t, start, "PT2H", []float64{2}, `"duration": "PT0S"`), want: schema.ChangeRequest{Cancel: true}},
		"other level":     {sent: body(t, start, "PT2H", []float64{3}, ""), want: amend},
		"other targets":   {sent: body(t, start, "PT2H", []float64{2}, `"targets": ["east"]`), code: schema.Conflict},
	} {
		if change, _, err := current.changeTo(current.sent.updatedBy(c.sent), eventRequest{Intervals: []interval{}}, nil, halfPastFive); !reflect.DeepEqual(change, c.want) || schema.CodeOf(err) != c.code {
			t.Errorf("%s: got %+v, %v", name, change, err)
		}
	}
}

func TestAnUpdateKeepsWhatNowMeantAndAStartThatHadPassed(t *testing.T) {
	actual := schema.Event{CalledAt: halfPastFive.Add(-immediateNotice), Call: schema.Call{Start: halfPastFive, AskKWPerHome: 0.5}, End: halfPastFive.Add(time.Hour)}
	for start, levels := range map[string][]float64{"0001-01-01T00:00:00Z": {0, 1, 1}, "2027-01-18T17:00:00Z": {1, 1, 1}} {
		current := link(body(t, start, "PT30M", levels, ""), actual)
		for byMin, sent := range map[int]eventRequest{0: current.sent, -30: body(t, start, "PT30M", levels[:2], ""), 30: body(t, start, "PT30M", append(levels, 1), "")} {
			if change, _, err := current.changeTo(sent, eventRequest{Intervals: []interval{}}, nil, halfPastFive); err != nil || change != (schema.ChangeRequest{ByMin: byMin}) {
				t.Errorf("from %s: got %+v, %v; want %d minutes", start, change, err, byMin)
			}
		}
		if change, _, err := current.changeTo(current.view().eventRequest, eventRequest{Intervals: []interval{}}, nil, halfPastFive); err != nil || change != (schema.ChangeRequest{}) {
			t.Errorf("from %s: writing back what was read gave %+v, %v", start, change, err)
		}
	}
}

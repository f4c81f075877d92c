package openadr

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

func TestAReportIsAsItsDescriptorsAskOrTheEventIsRefused(t *testing.T) {
	for more, want := range map[string]string{
		`"frequency": 1, "repeat": -1, "numIntervals": 1, "startInterval": 0`: "AGGREGATED_REPORT 5;",
		`"targets": ["elm"], "aggregate": true`:                               "AGGREGATED_REPORT 2;",
		`"targets": ["north", "oak"], "aggregate": true`:                      "AGGREGATED_REPORT 5;",
		`"Targets": ["oak", "north"]`:                                         "oak 3;north 5;",
		`"units": "kW"`:                                                       "AGGREGATED_REPORT 5;",
		`"targets": ["elm"]}, {"payloadType": "DEMAND"`:                       "elm 2;AGGREGATED_REPORT 5;",
		`"targets": ["elm"], "aggregate": true}, {"payloadType": "DEMAND"`:    "one sum",
		`"targets": [""]`:                                                     "is not a region or feeder",
		`"units": ""`:                                                         "no other can be asked for",
		`"units": "KW"}, {"payloadType": "STORAGE_CHARGE_LEVEL"`:              "no other can be asked for",
		`"readingType": "PEAK"`:                                               "is ESTIMATED",
		`"historical": false`:                                                 "no forecast",
		`"numIntervals": 1`:                                                   "covers every interval",
		`"startInterval": 1`:                                                  "covers every interval",
		`"reportIntervals": "HOURS"`:                                          "reportIntervals must be",
	} {
		d := newDispatcher(t)
		body := d.part(`"reportDescriptors": [{"payloadType": "BASELINE", `+more+`}]`,
			fmt.Sprintf(`"intervalPeriod": {"start": %q, "duration": "PT1H"}, "intervals": [{"id": 0, %[2]s}, {"id": 1, %[2]s}, {"id": 2, %[2]s}]`, evening, levelOne))
		answer := d.send("POST /events", body)
		got := answer.Body.String()
		if answer.Code == 201 {
			var r report
			_ = json.Unmarshal(d.send("GET /reports/1", "").Body.Bytes(), &r)
			got = ""
			for _, resource := range r.Resources {
				got += fmt.Sprint(resource.Name, " ", resource.Intervals[0].Payloads[0].Values[0], ";")
			}
		}
		if answer.Code == 201 && got != want || !strings.Contains(got, want) {
			t.Errorf("%s: got %s, want %s", more, got, want)
		}
	}
}

func TestAnUpdateCannotAskForAReportOfOtherHomes(t *testing.T) {
	d := newDispatcher(t)
	d.expect(201, "POST /events", d.event(evening, 60, `"targets": ["elm"]`))
	d.expect(400, "PUT /events/1", d.part(`"reportDescriptors": [{"payloadType": "DEMAND", "targets": ["oak"]}]`))
}

func TestWhatTheStandardAllowsIsKeptAndTheRestRefused(t *testing.T) {
	d, name := newDispatcher(t), strings.Repeat("é", 140)
	d.expect(201, "POST /events", d.event(evening, 60, `"eventName": "`+name+`", "event_name": "ours", "payloadDescriptors": [{"payloadType": "SIMPLE", "currency": "CAD"}]`))
	if e := d.expect(200, "GET /events/1", ""); e.Name != name || e.PayloadDescriptors[0].Currency != "CAD" {
		t.Errorf("it is served as %+v", e)
	}
	if e := d.expect(200, "PUT /events/1", d.part(`"eventName": "`+name+`s"`)); e.Name != name+"s" {
		t.Errorf("it is renamed as %q", e.Name)
	}
	d.expect(400, "POST /programs", `{"programName": "a", "programDescriptions": [{"URL": "not a link"}]}`)
	d.expect(400, "POST /programs", `{"programName": "a", "payloadDescriptors": [{"payloadType": "SIMPLE", "units": ""}]}`)
	d.expect(201, "POST /programs", `{"programName": "a", "programDescriptions": [{"URL": "https://utility.example/winter"}]}`)
}

func TestAReportOnTheEventsOwnSubstationOutlastsASwitching(t *testing.T) {
	d := newDispatcher(t)
	put := func(feeder, substation string) {
		d.do(control.RateOf(schema.Ratings{Feeders: []schema.FeederRating{{Name: feeder, Substation: &substation}}}))
	}
	put("elm", "mill")
	put("oak", "mill")
	d.expect(201, "POST /events", d.event(evening, 60, `"targets": ["mill"], "reportDescriptors": [{"payloadType": "BASELINE", "targets": ["mill"]}]`))
	put("oak", "dock")
	var r report
	if err := json.Unmarshal(d.send("GET /reports/1", "").Body.Bytes(), &r); err != nil || r.Resources[0].Intervals[0].Payloads[0].Values[0] != 5.0 {
		t.Errorf("the report is %+v: %v", r, err)
	}
}

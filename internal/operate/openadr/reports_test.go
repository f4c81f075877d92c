package openadr

import (
	"context"
	"encoding/json"
	"testing"

	"northmere.example/rebound/internal/operate/callers"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

type longRecovery struct{ *dispatcher }

func (longRecovery) Reduction(context.Context, protocol.EventID, schema.ReductionQuery) (schema.Reduction, error) {
	return schema.Reduction{Points: make([]schema.ReductionPoint, 600)}, nil
}

func TestReportsAreChargedAsTheyAreBuilt(t *testing.T) {
	d := newDispatcher(t)
	d.expect(201, "POST /events", d.event(evening, 60))
	s, ctx := &server{backend: longRecovery{d}}, callers.NewBudget(1<<20).Open("vera", 0).Within(t.Context())
	l, _ := s.event(ctx, "1")
	for i, want := range []schema.Code{"", schema.TooLarge} {
		if _, err := s.reportOn(ctx, l); schema.CodeOf(err) != want {
			t.Errorf("report %d got %v", i+1, err)
		}
	}
}

func TestAReportOnPartOfAnEventOutlastsASwitching(t *testing.T) {
	d := newDispatcher(t)
	put := func(feeder, substation string) {
		d.do(control.RateOf(schema.Ratings{Feeders: []schema.FeederRating{{Name: feeder, Substation: &substation}}}))
	}
	put("elm", "mill")
	put("oak", "dock")
	const descriptors = `"reportDescriptors": [{"payloadType": "BASELINE", "targets": ["mill", "dock"]}, {"payloadType": "DEMAND", "targets": ["mill"], "aggregate": true}]`
	d.expect(201, "POST /events", d.event(evening, 60, descriptors))
	read := func() string {
		var r report
		if err := json.Unmarshal(d.send("GET /reports/1", "").Body.Bytes(), &r); err != nil || len(r.Resources) != 3 {
			t.Fatalf("the report is %+v: %v", r, err)
		}
		return string(encode(r.Resources))
	}
	before := read()
	put("oak", "mill")
	put("elm", "dock")
	for _, update := range []string{d.event(evening, 60, descriptors), d.event(evening, 90, descriptors), d.event("2027-01-18T18:00:00Z", 90, descriptors)} {
		d.expect(200, "PUT /events/1", update)
		if after := read(); after != before {
			t.Errorf("the report was %s and is %s", before, after)
		}
	}
}

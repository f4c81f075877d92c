package openadr

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"northmere.example/rebound/schema"
)

// reporter is the client that the dispatcher's reports come from.
const reporter = "rebound"

// reported describes the payloads of each interval of a report.
var reported = []descriptor{
	{"REPORT_PAYLOAD_DESCRIPTOR", "BASELINE", "ESTIMATED", "KW"},
	{"REPORT_PAYLOAD_DESCRIPTOR", "DEMAND", "MEAN", "KW"},
	{"REPORT_PAYLOAD_DESCRIPTOR", "DELTA_USAGE", "ESTIMATED", "KWH"},
}

func (s *server) searchReports(ctx context.Context, r request) ([]report, error) {
	events, err := s.events(ctx)
	if err != nil {
		return nil, err
	}
	events, err = page(r, slices.DeleteFunc(events, func(e linked) bool {
		return !r.matches("programID", e.sent.ProgramID) || !r.matches("eventID", fmt.Sprint(e.actual.ID)) || !r.matches("clientName", reporter)
	}))
	reports := make([]report, len(events))
	for i := 0; i < len(events) && err == nil; i++ {
		reports[i], err = s.reportOn(ctx, events[i].actual)
	}
	return reports, err
}

// readReport finds a report by its id, which is its event's.
func (s *server) readReport(ctx context.Context, r request) (report, error) {
	found, err := s.event(ctx, r.PathValue("id"))
	if err != nil {
		return report{}, err
	}
	return s.reportOn(ctx, found.actual)
}

func (s *server) reportOn(ctx context.Context, e schema.Event) (report, error) {
	reduction, err := s.backend.Reduction(ctx, e.ID, schema.ReductionQuery{})
	if err != nil {
		return report{}, err
	}
	if reduction.MissingShards > 0 {
		// The standard cannot mark a report as partial.
		return report{}, schema.Errorf(schema.Unavailable, "part of the fleet did not answer; ask again")
	}
	intervals := make([]interval, len(reduction.Points))
	for i, point := range reduction.Points {
		length := time.Duration(point.Minutes) * time.Minute
		intervals[i] = interval{ID: int32(i), Period: periodOf(point.At, length), Payloads: []valuesMap{
			payloadOf("BASELINE", point.BaselineKW),
			payloadOf("DEMAND", max(point.ActualKW, 0)), // the standard has no demand below zero
			payloadOf("DELTA_USAGE", -point.ReductionKW*length.Hours()),
		}}
	}
	id := fmt.Sprint(e.ID)
	return report{
		metadata: metadata{id, e.CalledAt, cmp.Or(reduction.AsOf, e.CalledAt), "REPORT"},
		EventID:  id, ClientID: reporter, ClientName: reporter, Name: "reduction",
		PayloadDescriptors: reported,
		Resources:          []resource{{"AGGREGATED_REPORT", intervals}},
	}, nil
}

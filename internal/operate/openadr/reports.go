package openadr

import (
	"cmp"
	"context"
	"slices"
	"time"

	"northmere.example/rebound/schema"
)

// reporter is the client that the dispatcher's reports come from.
const reporter = "rebound"

// reported describes the payloads of each interval of a report.
var reported = []descriptor{
	{reportDescriptor, "BASELINE", "ESTIMATED", "KW"},
	{reportDescriptor, "DEMAND", "MEAN", "KW"},
	{reportDescriptor, "DELTA_USAGE", "ESTIMATED", "KWH"},
}

func (s *server) searchReports(ctx context.Context, r request) ([]report, error) {
	st, err := s.read(ctx)
	if err != nil {
		return nil, err
	}
	events, err := page(r, slices.DeleteFunc(st.events, func(e linked) bool {
		return !r.matches("programID", e.sent.ProgramID) || !r.matches("eventID", e.ids()...) || !r.matches("clientName", reporter)
	}))
	reports := make([]report, len(events))
	for i := 0; i < len(events) && err == nil; i++ {
		reports[i], err = s.reportOn(ctx, events[i])
	}
	return reports, err
}

// readReport finds a report by its id, which is its event's.
func (s *server) readReport(ctx context.Context, r request) (report, error) {
	found, err := s.event(ctx, r.PathValue("id"))
	if err != nil {
		return report{}, err
	}
	return s.reportOn(ctx, found)
}

// reduction returns what an event has given. One that was confirmed after a restore goes on in its successor.
func (s *server) reduction(ctx context.Context, l linked) (whole schema.Reduction, _ error) {
	for _, e := range l.line {
		part, err := s.backend.Reduction(ctx, e.ID, schema.ReductionQuery{})
		if err != nil {
			return whole, err
		}
		if part.MissingShards > 0 {
			// The standard cannot mark a report as partial.
			return whole, schema.Errorf(schema.Unavailable, "part of the fleet did not answer; ask again")
		}
		whole.Points = slices.DeleteFunc(whole.Points, func(p schema.ReductionPoint) bool {
			return len(part.Points) > 0 && p.At.Add(time.Duration(p.Minutes)*time.Minute).After(part.Points[0].At)
		})
		whole.Points, whole.AsOf = append(whole.Points, part.Points...), cmp.Or(part.AsOf, whole.AsOf)
	}
	return whole, nil
}

func (s *server) reportOn(ctx context.Context, l linked) (report, error) {
	reduction, err := s.reduction(ctx, l)
	if err != nil {
		return report{}, err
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
	id, called := l.id(), l.first().CalledAt
	return report{
		metadata: metadata{id, called, cmp.Or(reduction.AsOf, called), "REPORT"},
		EventID:  id, ClientID: reporter, ClientName: reporter, Name: "reduction",
		PayloadDescriptors: reported,
		Resources:          []resource{{"AGGREGATED_REPORT", intervals}},
	}, nil
}

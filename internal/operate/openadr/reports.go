package openadr

import (
	"cmp"
	"context"
	"slices"
	"time"

	"northmere.example/rebound/internal/operate/callers"
	"northmere.example/rebound/schema"
)

// reporter is the client that the dispatcher's reports come from.
const reporter = "rebound"

// reported describes the payloads of each interval of a report.
var reported = []descriptor{
	{ObjectType: reportDescriptor, PayloadType: "BASELINE", ReadingType: "ESTIMATED", Units: "KW"},
	{ObjectType: reportDescriptor, PayloadType: "DEMAND", ReadingType: "MEAN", Units: "KW"},
	{ObjectType: reportDescriptor, PayloadType: "DELTA_USAGE", ReadingType: "ESTIMATED", Units: "KWH"},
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

// reduction returns what an event has given, on one feeder or on all. One that was confirmed after a restore goes on in its successor.
func (s *server) reduction(ctx context.Context, l linked, feeder string) (whole schema.Reduction, _ error) {
	for _, e := range l.line {
		part, err := s.backend.Reduction(ctx, e.ID, schema.ReductionQuery{Feeder: feeder})
		if err != nil {
			return whole, err
		}
		whole.Points = slices.DeleteFunc(whole.Points, func(p schema.ReductionPoint) bool {
			return len(part.Points) > 0 && p.At.Add(time.Duration(p.Minutes)*time.Minute).After(part.Points[0].At)
		})
		whole.Points, whole.AsOf = append(whole.Points, part.Points...), cmp.Or(part.AsOf, whole.AsOf)
	}
	return whole, nil
}

// sumOver adds up, minute by minute, what an event has given on the feeders that some targets name.
func (s *server) sumOver(ctx context.Context, l linked, targets schema.Scope) (sum schema.Reduction, _ error) {
	if scope := l.first().Call.Scope; len(targets) == 0 || len(scope) > 0 && !slices.ContainsFunc(scope, func(name string) bool { return !slices.Contains(targets, name) }) {
		return s.reduction(ctx, l, "")
	}
	fleet, err := s.backend.Fleet(ctx)
	if err != nil {
		return sum, err
	}
	for _, feeder := range l.feedersOf(targets, fleet) {
		own, err := s.reduction(ctx, l, feeder)
		if code := schema.CodeOf(err); (code == schema.Invalid || code == schema.NotFound) && !slices.Contains(feedersIn(fleet, nil), feeder) {
			continue // it gave nothing, and has since left the fleet
		} else if err != nil {
			return sum, err
		}
		sum.AsOf = earlier(cmp.Or(sum.AsOf, own.AsOf), own.AsOf)
		for _, p := range own.Points {
			at, found := slices.BinarySearchFunc(sum.Points, p.At, func(q schema.ReductionPoint, at time.Time) int { return q.At.Compare(at) })
			if !found {
				sum.Points = slices.Insert(sum.Points, at, schema.ReductionPoint{At: p.At, Minutes: p.Minutes})
			}
			q := &sum.Points[at]
			q.BaselineKW, q.ActualKW, q.ReductionKW = q.BaselineKW+p.BaselineKW, q.ActualKW+p.ActualKW, q.ReductionKW+p.ReductionKW
		}
	}
	return sum, nil
}

// feedersOf returns the feeders that some targets of its report had. A document of format 6 does not say, so today's stand in.
func (l linked) feedersOf(targets schema.Scope, fleet schema.Fleet) (feeders []string) {
	for _, target := range targets {
		had, known := l.reportFeeders[target]
		if !known {
			had = feedersIn(fleet, schema.Scope{target})
		}
		feeders = append(feeders, had...)
	}
	return slices.Compact(slices.Sorted(slices.Values(feeders)))
}

func (s *server) reportOn(ctx context.Context, l linked) (report, error) {
	var resources []resource
	var asOf time.Time
	for _, part := range partsOfReport(l.sent) {
		if slices.ContainsFunc(resources, func(r resource) bool { return r.Name == part.name }) {
			continue
		}
		reduction, err := s.sumOver(ctx, l, part.targets)
		if err = cmp.Or(err, reserve(ctx, len(reduction.Points))); err != nil {
			return report{}, err
		}
		resources, asOf = append(resources, resource{part.name, intervalsOf(reduction.Points)}), cmp.Or(asOf, reduction.AsOf)
	}
	id, called := l.id(), l.first().CalledAt
	return report{
		metadata: metadata{id, called, cmp.Or(asOf, called), "REPORT"},
		EventID:  id, ClientID: reporter, ClientName: reporter, Name: "reduction",
		PayloadDescriptors: reported, Resources: resources,
	}, nil
}

// reserve takes the memory of so many intervals of a report.
func reserve(ctx context.Context, intervals int) error {
	const intervalBytes = 1 << 10 // its values, and its text in a buffer that doubles
	err := callers.Reserve(ctx, intervalBytes*callers.Bytes(intervals))
	if schema.CodeOf(err) == schema.TooLarge {
		return schema.Errorf(schema.TooLarge, "these reports are too large for one answer; search with a lower limit, or give the event's report descriptors fewer targets")
	}
	return err
}

func intervalsOf(points []schema.ReductionPoint) []interval {
	intervals := make([]interval, len(points))
	for i, point := range points {
		length := time.Duration(point.Minutes) * time.Minute
		intervals[i] = interval{ID: int32(i), Period: periodOf(point.At, length), Payloads: []valuesMap{
			payloadOf("BASELINE", point.BaselineKW),
			payloadOf("DEMAND", max(point.ActualKW, 0)), // the standard has no demand below zero
			payloadOf("DELTA_USAGE", -point.ReductionKW*length.Hours()),
		}}
	}
	return intervals
}

package openadr

import (
	"context"
	"slices"
	"time"

	"northmere.example/rebound/schema"
)

// checkPriority refuses an event that would share homes and minutes with an open one of another
// priority. Its sender expects one to displace the other, and the dispatcher would add them up.
func (s *server) checkPriority(ctx context.Context, sent eventRequest, call schema.Call, end time.Time) error {
	events, err := s.events(ctx)
	if err != nil {
		return err
	}
	fleet, err := s.backend.Fleet(ctx)
	if err != nil {
		return err
	}
	for _, other := range events {
		if other.actual.Call.RequestID == call.RequestID || samePriority(sent, other.sent) || !s.isOpen(other.actual) {
			continue
		}
		if call.Start.Before(other.actual.End) && other.actual.Call.Start.Before(end) && shareHomes(fleet, call.Scope, other.actual.Call.Scope) {
			return schema.Errorf(schema.Conflict,
				"the event overlaps event %d, which has another priority, and no event displaces another here; "+
					"shorten or delete that one, or give both the same priority to have their asks added up", other.actual.ID)
		}
	}
	return nil
}

func samePriority(a, b eventRequest) bool {
	if a.Priority == nil || b.Priority == nil {
		return a.Priority == b.Priority
	}
	return *a.Priority == *b.Priority
}

func shareHomes(fleet schema.Fleet, a, b schema.Scope) bool {
	return slices.ContainsFunc(fleet.Feeders, func(feeder schema.Feeder) bool {
		one := schema.Fleet{Feeders: []schema.Feeder{feeder}}
		return one.HomesIn(a) > 0 && one.HomesIn(b) > 0
	})
}

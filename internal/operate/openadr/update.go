package openadr

import (
	"cmp"
	"slices"

	"northmere.example/rebound/schema"
)

// updatedBy fills in what an update leaves absent or null, and without which it would say nothing of the cut.
func (e eventRequest) updatedBy(update eventRequest) eventRequest {
	if update.Targets == nil {
		update.Targets = e.Targets
	}
	if update.PayloadDescriptors == nil {
		update.PayloadDescriptors = e.PayloadDescriptors
	}
	if len(update.Intervals) == 0 || update.Intervals[0].Period == nil {
		own, stored := *cmp.Or(update.Period, &period{}), *cmp.Or(e.Period, &period{})
		if own.Start, own.Duration = cmp.Or(own.Start, stored.Start), cmp.Or(own.Duration, stored.Duration); own != (period{}) {
			update.Period = &own
		}
	}
	if update.Intervals == nil {
		update.Intervals, update.Duration, update.Priority = e.Intervals, cmp.Or(update.Duration, e.Duration), cmp.Or(update.Priority, e.Priority)
	}
	return update
}

// changeTo returns the change that turns the event into sent, which may be none.
func (l linked) changeTo(sent eventRequest) (none schema.ChangeRequest, err error) {
	origin, start := cmp.Or(l.origin(l.sent), l.origin(sent)), l.actual.Call.Start
	was, _ := signalOf(l.sent, origin) // checked before it was stored
	asked, err := signalOf(sent, origin)
	// An event that had begun when it was posted may be said to start at any time before its cut did.
	sameStart := asked.start.Equal(was.start) || schema.NextMinute(asked.start).Equal(start) || was.start.Before(start) && asked.start.Before(start)
	switch {
	case sent.ProgramID != l.sent.ProgramID:
		return none, invalid("programID must stay %s", l.sent.ProgramID)
	case l.sent.zeroedBy(sent) || err == nil && asked.value == 0:
		return schema.ChangeRequest{Cancel: true}, nil
	case err != nil:
		return none, err
	case asked.payload != was.payload || asked.value != was.value || !sameStart || !slices.Equal(sent.Targets, l.sent.Targets):
		return none, schema.Errorf(schema.Conflict, "only an event's end can change; delete it and create another")
	case asked.end.Equal(was.end):
		return none, nil // so a client that repeats itself undoes nothing that the control room has done
	}
	asked, err = asked.cut(start)
	return schema.ChangeRequest{ByMin: int(asked.end.Sub(l.actual.End).Minutes())}, err
}

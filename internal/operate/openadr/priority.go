package openadr

import (
	"cmp"
	"slices"
	"time"

	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

// checkPriority refuses an event that would share homes and minutes with an open one of another priority.
// Its sender expects one to displace the other, and the dispatcher would add them up.
func (st stored) checkPriority(priority *uint, own control.ScopedEvent, fleet schema.Fleet, now time.Time) error {
	for _, l := range slices.Concat(st.events, st.amending) {
		other := *l.live()
		switch {
		case other.ID == own.ID || own.ID != 0 && other.Replaces == own.ID || samePriority(priority, l.sent.Priority) || !l.isOpen(now) || !overlap(own, other, fleet):
		case other.Decision == schema.Pending:
			return schema.Errorf(schema.Unavailable, "an overlapping event of another priority is being decided at this moment; try again")
		default:
			return schema.Errorf(schema.Conflict,
				"the event overlaps event %s, which has another priority, and no event displaces another here; "+
					"shorten or delete that one, or give both the same priority to have their asks added up", l.id())
		}
	}
	return nil
}

func samePriority(a, b *uint) bool {
	if a == nil || b == nil {
		return a == b
	}
	return *a == *b
}

// overlap counts a suspended event for the minutes that confirming it would cut.
func overlap(a, b control.ScopedEvent, fleet schema.Fleet) bool {
	covers := func(e control.ScopedEvent, feeder string) bool {
		return len(e.Feeders) == 0 || slices.Contains(e.Feeders, feeder)
	}
	shared := func(f schema.Feeder) bool { return f.Homes > 0 && covers(a, f.Name) && covers(b, f.Name) }
	return a.Call.Start.Before(cmp.Or(b.UnconfirmedEnd, b.End)) && b.Call.Start.Before(cmp.Or(a.UnconfirmedEnd, a.End)) && slices.ContainsFunc(fleet.Feeders, shared)
}

// foreseen returns the homes and minutes that a call would take.
func foreseen(call schema.Call, fleet schema.Fleet) control.ScopedEvent {
	end := call.Start.Add(time.Duration(call.DurationMin) * time.Minute)
	return control.ScopedEvent{Event: schema.Event{Call: call, End: end}, Feeders: feedersIn(fleet, call.Scope)}
}

package openadr

import (
	"fmt"
	"slices"
	"time"

	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

// linked is what a client last sent, and what came of it in the dispatcher.
type linked struct {
	sent     eventRequest
	modified time.Time
	// reportFeeders is as in eventDocument.
	reportFeeders map[string][]string
	// line is the event that was called, and then each that was made of it by amending it, or confirming it after a restore.
	line []control.ScopedEvent
	// documented is the position in line of the event that sent is stored with.
	documented int
	// read is whether the update in hand shows that its sender has read the event as it now stands.
	read bool
}

// eventDocument is what is stored of an event.
type eventDocument struct {
	eventRequest
	// ReportFeeders has the event's feeders in each target of its report, as of when that was named. A substation or a region may later have others.
	ReportFeeders map[string][]string `json:"reboundReportFeeders,omitempty"`
}

// first gives the event its identity, and live its cut.
func (l linked) first() *control.ScopedEvent { return &l.line[0] }
func (l linked) live() *control.ScopedEvent  { return &l.line[len(l.line)-1] }

// sinceAmended returns the end of the line, from the last event that has a document of its own. An amendment from the control room has none.
func (l linked) sinceAmended() []control.ScopedEvent { return l.line[l.documented:] }
func (l linked) called() *control.ScopedEvent        { return &l.line[l.documented] }

func (l linked) key() string { return control.EventDocuments + l.called().Call.RequestID }
func (l linked) id() string  { return fmt.Sprint(l.first().ID) }

// ids returns every number under which the console shows the event.
func (l linked) ids() (ids []string) {
	for _, e := range l.line {
		ids = append(ids, fmt.Sprint(e.ID))
	}
	return ids
}

// cuts reports whether some of the event's cut is still to come.
func (l linked) cuts(now time.Time) bool {
	e := l.live()
	return !e.Cancelled && e.End.After(now) && e.End.After(e.Call.Start)
}

// isOpen reports whether the event cuts, or will if the control room confirms it.
func (l linked) isOpen(now time.Time) bool { return l.cuts(now) || l.live().Unconfirmed }

// origin returns what "now" would have to mean in a body, for it to start when this event did. It is zero if the body gives its start.
func (l linked) origin(sent eventRequest) time.Time {
	epoch := time.Unix(0, 0)
	asked, _ := signalOf(sent, epoch)
	if wait := asked.start.Sub(epoch); wait >= 0 && wait < 365*24*time.Hour { // no event that gives its start is then
		return l.called().Call.Start.Add(-wait)
	}
	return time.Time{}
}

// view is the event as sent, with its span put right if it started "now" or has been changed elsewhere.
func (l linked) view() event {
	times := []time.Time{l.modified}
	for _, e := range l.line {
		times = append(times, e.CalledAt)
		for _, change := range e.Changes {
			times = append(times, change.At)
		}
	}
	view := event{metadata{l.id(), l.first().CalledAt, slices.MaxFunc(times, time.Time.Compare), "EVENT"}, l.sent}
	// Release 83ba994 stored any.
	view.PayloadDescriptors = slices.DeleteFunc(slices.Clone(view.PayloadDescriptors), func(d descriptor) bool { return !d.sound(eventDescriptor) })
	asked, _ := signalOf(l.sent, time.Unix(0, 0)) // no event starts then
	amended := slices.ContainsFunc(l.sinceAmended()[1:], func(e control.ScopedEvent) bool { return e.Replaces != 0 }) || l.retargetedElsewhere()
	if start, end := l.live().Call.Start, l.live().End; asked.value > 0 && (amended || !asked.start.Equal(start) || !asked.end.Equal(end)) {
		if !isZero(view.Duration) {
			view.Duration = ""
		}
		view.Period = periodOf(start, max(end.Sub(start), 0))
		if amended || len(asked.levels)+len(l.live().Call.Shape) > 0 {
			asked = signalFrom(l.live().Event, asked.payload)
		}
		view.Intervals = asked.within(start, end).intervals()
		if asked.payload == payloadRelative && check(view.eventRequest, asked) != nil {
			view.PayloadDescriptors = append(view.PayloadDescriptors, descriptor{ObjectType: eventDescriptor, PayloadType: payloadRelative, Units: "KW"})
		}
	}
	return view
}

func (st stored) event(id string) (linked, error) {
	if i := slices.IndexFunc(st.events, func(e linked) bool { return slices.Contains(e.ids(), id) }); i >= 0 {
		return st.events[i], nil
	}
	return linked{}, schema.Errorf(schema.NotFound, "there is no event %.130q", id)
}

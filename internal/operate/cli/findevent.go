package cli

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	// byNumber, before a number, says that it is not a name.
	byNumber = "id:"
	// listPatience is how long a number waits to be compared with the names. A flood of reads must not hold up a cancel.
	listPatience = 3 * time.Second
)

// findEvent returns the event with a number, or the newest with a name. An empty name gives zero.
func (s *session) findEvent(name string) (protocol.EventID, error) {
	digits, marked := strings.CutPrefix(name, byNumber)
	parsed, err := strconv.ParseUint(digits, 10, 32)
	number := protocol.EventID(parsed)
	if err != nil {
		number = 0
	}
	if name == "" || marked && number > 0 {
		return number, nil
	}
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	if number > 0 {
		defer time.AfterFunc(listPatience, cancel).Stop()
	}
	events, err := s.Events(ctx)
	if err != nil && (number == 0 || s.ctx.Err() != nil) {
		return 0, err
	}
	named, repeated := s.newestNamed(events, name)
	switch numbered := fmt.Sprint(number) == name && slices.ContainsFunc(events, func(e schema.Event) bool { return e.ID == number }); {
	case named == 0 && number == 0:
		return 0, fmt.Errorf("there is no event %q; 'rebound event list' shows them", name)
	case named == 0:
		return number, nil
	case numbered && named != number && !repeated:
		return 0, fmt.Errorf("%s is the number of one event, and the name of event %d; write %s%d or %[3]s%[2]d", name, named, byNumber, number)
	}
	return named, nil
}

// newestNamed returns the event that a name stands for, or zero, and whether the command has changed it already.
// A refused event never stands for one that was admitted, or a cancel by name would miss the cut.
func (s *session) newestNamed(all []schema.Event, name string) (_ protocol.EventID, repeated bool) {
	events := slices.DeleteFunc(slices.Clone(all), func(event schema.Event) bool { return name != "latest" && name != event.Call.Name })
	confirmed := func(event schema.Event) bool {
		return s.requestID != "" && slices.ContainsFunc(all, func(e schema.Event) bool { return e.ID == event.ContinuedAs && e.Call.RequestID == s.requestID })
	}
	// A repeat means the same event, even if the name has passed to a newer.
	if i := slices.IndexFunc(events, func(event schema.Event) bool { return s.changed(event) || event.ContinuedAs != 0 && confirmed(event) }); i >= 0 {
		return events[i].ID, true
	}
	if i := slices.IndexFunc(events, func(event schema.Event) bool { return event.Decision != schema.Refused }); i >= 0 && (name != "latest" || s.requestID != "") {
		return events[i].ID, false
	}
	if len(events) > 0 {
		return events[0].ID, false
	}
	return 0, false
}

package openadr

import (
	"context"
	"encoding/json"
	"testing"
	"time"

	"northmere.example/rebound/schema"
)

// oneEvent is a backend with an event of priority 1 on feeder elm, for an hour from half past five.
type oneEvent struct{ pastEvents }

func (*oneEvent) Documents(context.Context, string) (map[string][]byte, error) {
	sent, err := json.Marshal(eventRequest{Priority: new(uint(1))})
	return map[string][]byte{eventPrefix + "first": sent}, err
}

func (*oneEvent) Fleet(context.Context) (schema.Fleet, error) {
	return schema.Fleet{Feeders: []schema.Feeder{{Name: "elm", Region: "north", Homes: 1}, {Name: "oak", Region: "north", Homes: 1}}}, nil
}

func TestEventsOfDifferentPrioritiesAreNeverAddedUp(t *testing.T) {
	end := halfPastFive.Add(time.Hour)
	first := schema.Event{ID: 1, Call: schema.Call{RequestID: "first", Scope: schema.Scope{"elm"}, Start: halfPastFive}, End: end}
	s := &server{backend: &oneEvent{pastEvents{events: []schema.Event{first}}}}
	for name, c := range map[string]struct {
		priority *uint
		call     schema.Call
		refused  bool
	}{
		"higher, on its region": {new(uint(0)), schema.Call{Scope: schema.Scope{"north"}, Start: halfPastFive}, true},
		"none, on the fleet":    {nil, schema.Call{Start: end.Add(-time.Minute)}, true},
		"the same":              {new(uint(1)), schema.Call{Start: halfPastFive}, false},
		"on another feeder":     {new(uint(0)), schema.Call{Scope: schema.Scope{"oak"}, Start: halfPastFive}, false},
		"straight after":        {new(uint(0)), schema.Call{Start: end}, false},
		"its own update":        {new(uint(0)), first.Call, false},
	} {
		err := s.checkPriority(t.Context(), eventRequest{Priority: c.priority}, c.call, c.call.Start.Add(time.Hour))
		if (err != nil) != c.refused || c.refused && schema.CodeOf(err) != schema.Conflict {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

package openadr

import (
	"context"
	"encoding/json"
	"maps"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/schema"
)

// twoFeeders is a backend with feeders elm and oak, which keeps documents.
type twoFeeders struct {
	pastEvents
	documents map[string][]byte
	elapsed   time.Duration
}

func (b *twoFeeders) Now() time.Time { return halfPastFive.Add(b.elapsed) }

func (b *twoFeeders) Documents(_ context.Context, prefix string) (map[string][]byte, error) {
	found := maps.Clone(b.documents)
	maps.DeleteFunc(found, func(key string, _ []byte) bool { return !strings.HasPrefix(key, prefix) })
	return found, nil
}

func (b *twoFeeders) PutDocument(_ context.Context, _, key string, value []byte) error {
	if b.documents[key] = value; value == nil {
		delete(b.documents, key)
	}
	return nil
}

func (*twoFeeders) Fleet(context.Context) (schema.Fleet, error) {
	return schema.Fleet{Feeders: []schema.Feeder{{Name: "elm", Region: "north", Homes: 1}, {Name: "oak", Region: "north", Homes: 1}}}, nil
}

// anHour is an event of the given priority.
func anHour(priority *uint, call schema.Call) linked {
	return linked{eventRequest{Priority: priority}, schema.Event{Call: call, End: call.Start.Add(time.Hour)}}
}

func succeed() error { return nil }

func TestEventsOfDifferentPrioritiesAreNeverAddedUp(t *testing.T) {
	first := anHour(new(uint(1)), schema.Call{RequestID: "first", Scope: schema.Scope{"elm"}, Start: halfPastFive})
	sent, _ := json.Marshal(first.sent)
	backend := &twoFeeders{pastEvents: pastEvents{events: []schema.Event{first.actual}}, documents: map[string][]byte{first.key(): sent}}
	s, end := &server{backend: backend}, first.actual.End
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
		"its own update":        {new(uint(0)), first.actual.Call, false},
	} {
		err := s.unlessClashing(t.Context(), "ana", anHour(c.priority, c.call), succeed)
		if (err != nil) != c.refused || c.refused && schema.CodeOf(err) != schema.Conflict || len(backend.documents) != 1 {
			t.Errorf("%s: got %v, and left %d documents", name, err, len(backend.documents))
		}
	}
}

func TestAWriteUnderWayHoldsOffOneOfAnotherPriority(t *testing.T) {
	backend := &twoFeeders{documents: map[string][]byte{}}
	post := func(id string, priority uint, write func() error) error {
		return (&server{backend: backend}).unlessClashing(t.Context(), "ana", anHour(&priority, schema.Call{RequestID: id, Start: halfPastFive}), write)
	}
	_ = post("first", 1, func() error {
		if err := post("second", 0, succeed); schema.CodeOf(err) != schema.Unavailable {
			t.Errorf("another priority at the same moment got %v", err)
		}
		if err := post("third", 1, succeed); err != nil {
			t.Errorf("the same priority got %v", err)
		}
		return schema.Errorf(schema.Unavailable, "no answer")
	})
	if post("second", 0, succeed) == nil {
		t.Error("a write whose outcome is unknown held nothing off")
	}
	backend.elapsed = claimLife
	if err := post("second", 0, succeed); err != nil || len(backend.documents) > 0 {
		t.Errorf("after the claim expired: got %v, and left %d documents", err, len(backend.documents))
	}
}

package openadr

import (
	"context"
	"testing"
	"time"

	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// pastEvents is a backend whose events, newest first, are all over.
type pastEvents struct {
	Backend
	events []schema.Event
}

func (p *pastEvents) Now() time.Time                                 { return halfPastFive }
func (p *pastEvents) Events(context.Context) ([]schema.Event, error) { return p.events, nil }

func TestTheSameBodyMakesANewCallAfterRetentionDropsItsOldestEvent(t *testing.T) {
	backend, used := new(pastEvents), map[string]bool{}
	for id := range protocol.EventID(5) {
		call, err := (&server{backend: backend}).identify(t.Context(), schema.Call{}, body(t, "0001-01-01", "PT1H", []float64{1}, ""))
		if err != nil || used[call.RequestID] {
			t.Fatalf("call %d got the request id %s, and the error %v", id+1, call.RequestID, err)
		}
		used[call.RequestID] = true
		backend.events = append([]schema.Event{{ID: id + 1, Call: call}}, backend.events[:min(id, 1)]...)
	}
}

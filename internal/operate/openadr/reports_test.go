package openadr

import (
	"context"
	"testing"

	"northmere.example/rebound/internal/operate/callers"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

type longRecovery struct{ *dispatcher }

func (longRecovery) Reduction(context.Context, protocol.EventID, schema.ReductionQuery) (schema.Reduction, error) {
	return schema.Reduction{Points: make([]schema.ReductionPoint, 600)}, nil
}

func TestReportsAreChargedAsTheyAreBuilt(t *testing.T) {
	d := newDispatcher(t)
	d.expect(201, "POST /events", d.event(evening, 60))
	s, ctx := &server{backend: longRecovery{d}}, callers.NewBudget(1<<20).Open("vera", 0).Within(t.Context())
	l, _ := s.event(ctx, "1")
	for i, want := range []schema.Code{"", schema.TooLarge} {
		if _, err := s.reportOn(ctx, l); schema.CodeOf(err) != want {
			t.Errorf("report %d got %v", i+1, err)
		}
	}
}

package console_test

import (
	"testing"
	"time"

	"northmere.example/rebound/internal/operate/api/apitest"
	"northmere.example/rebound/schema"
)

func TestAnEventSaysWhatOthersTakeOfItsReduction(t *testing.T) {
	t.Parallel()
	town, b := atTheConsole(t)
	first := newestEvent(t, town)
	awaitTime(t, town, first.Call.Start.Add(time.Minute))
	transformers, err := town.Admin.Transformers(t.Context(), schema.TransformerQuery{Event: first.ID, Limit: 1})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := town.Admin.Shed(t.Context(), transformers[0].ID, schema.Shed{DurationMin: 60}); err != nil {
		t.Fatal(err)
	}
	var shared float64
	apitest.Eventually(t, "the shed is measured", func() bool {
		r, err := town.Admin.Reduction(t.Context(), 2, schema.ReductionQuery{})
		if err == nil && len(r.Points) > 2 {
			shared = r.Points[0].OtherEventsKW
		}
		return shared != 0
	})
	b.visit("/events/2")
	b.await(".sharing", "for the others")
	b.await("#proof", "These figures are modelled")
	says(t, town, "event reduction 2", "OTHER EVENTS")
	says(t, town, "event reduction 2", "modelled, since")
}

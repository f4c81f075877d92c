package settle

import (
	"testing"

	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/schema"
)

func TestEachMinuteIsSharedByWhatWasPromisedForIt(t *testing.T) {
	h := newHomes()
	// The first event was extended over the second, and got nothing for those minutes.
	h.book.SetEvent(Event{ID: 1, Feeder: "F", Start: start, End: end, Admitted: 3000, Promised: commitment.Flat(commitment.Span{From: start, Until: start + 30}, 3000)})
	h.book.SetEvent(Event{ID: 2, Feeder: "F", Start: start + 30, End: end, Admitted: 1500, Only: []string{"T1"}})
	h.runUntil(end + 120)
	near(t, "the second event's kW", h.report(2).MeanKW, 2)
	near(t, "kWh cut by both", h.report(1).CutKWh+h.report(2).CutKWh, 4)
}

func TestAFeedersReportFollowsItsTransformers(t *testing.T) {
	for _, moved := range []map[string]string{{"T0": "G", "T1": "G"}, {"T1": "G"}} {
		h := newHomes()
		h.runUntil(start + 30)
		h.feeders = moved
		for _, until := range []int{20, 14 * 60} {
			for range until {
				h.runUntil(h.now + 1)
			}
			r, _ := h.book.Reduction(1, schema.ReductionQuery{Feeder: "G"}, h.held)
			near(t, "homes", float64(r.Homes), float64(2*len(moved)))
			near(t, "firm kW", r.FirmKW, float64(2*len(moved)))
			near(t, "mean kW", r.MeanKW, float64(2*len(moved)))
			if parts := h.report(1).Parts; len(parts) != 3-len(moved) || parts[len(parts)-1].Name != "G" {
				t.Errorf("the whole report has the parts %+v", parts)
			}
		}
	}
}

func TestATransformersFirmPowerReachesTheEndOfTheCut(t *testing.T) {
	h := newHomes()
	h.book.SetEvent(Event{ID: 1, Feeder: "F", Start: end - 12, End: end, Admitted: 3000})
	h.runUntil(end + 30)
	r, _ := h.book.Reduction(1, schema.ReductionQuery{Transformer: "T0"}, h.held)
	near(t, "firm kW", r.FirmKW, 2)
}

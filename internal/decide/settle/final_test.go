package settle

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/decide/forecast"
)

func TestFinalRowsKeepTheFeederThatTheyWereSettledUnder(t *testing.T) {
	h := newHomes()
	h.runUntil(end + 30)
	h.feeders = map[string]string{"T1": "G"}
	h.runUntil(end + Recovery + 1)
	h.feeders = map[string]string{"T0": "H", "T1": "H"}
	var feeders []string
	for _, row := range h.settlements() {
		feeders = append(feeders, row.Feeder)
	}
	if !slices.Equal(feeders, []string{"F", "F", "G", "G"}) {
		t.Errorf("the rows are %+v", h.settlements())
	}
}

// renamed is homes whose first has gone to another feeder, once that has a name.
type renamed struct {
	*homes
	to string
}

func (r *renamed) Samples(feeder string, visit func(*forecast.Sample)) {
	r.homes.Samples(feeder, func(s *forecast.Sample) {
		if moved := r.to != "" && s.Slot == 0; moved && feeder == r.to || !moved && feeder == "F" {
			visit(s)
		}
	})
}

func TestAHomeThatWasSettledOnAnEstimateIsNotBookedAgainAfterARename(t *testing.T) {
	h := &renamed{homes: newHomes()}
	event := Event{ID: 1, Feeder: "F", Start: start, End: end, Admitted: 3000}
	h.book = New(h, h)
	h.book.SetEvent(event)
	h.runUntil(start + 10)
	h.silent = true
	h.runUntil(end + Recovery + Patience)
	before := h.settlements()[0]

	h.to, event.Feeder = "G", "G"
	h.book.SetEvent(event)
	h.runUntil(h.now + 2)
	h.silent = false
	h.runUntil(h.now + 10)
	rows, parts := h.book.Settlements(1, h.held)
	if after := append(Join(parts), rows...)[0]; !before.Final || after != before {
		t.Errorf("the row %+v became %+v", before, after)
	}
}

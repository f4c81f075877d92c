package settle

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/decide/forecast"
)

// byTransformer makes a section of each transformer.
type byTransformer struct{ *homes }

func (h byTransformer) Samples(feeder string, visit func(*forecast.Sample)) {
	h.homes.Samples(feeder, func(sample *forecast.Sample) {
		if sample.Transformer == feeder {
			visit(sample)
		}
	})
}

func TestEachHomeHasOneRowThoughTheIDsOfTwoSectionsAlternate(t *testing.T) {
	h := newHomes()
	h.book = New(byTransformer{h}, h)
	h.samples[1].Transformer, h.samples[2].Transformer = "T1", "T0"
	for _, feeder := range []string{"T0", "T1"} {
		h.book.SetEvent(Event{ID: 1, Feeder: feeder, Start: start, End: end, Admitted: 1500})
	}
	h.runUntil(end)
	var got []string
	for _, row := range h.settlements() {
		got = append(got, row.Home)
	}
	if !slices.Equal(got, []string{"H0", "H1", "H2", "H3"}) {
		t.Errorf("the rows are of %v", got)
	}
}

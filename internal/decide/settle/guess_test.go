package settle

import (
	"math"
	"slices"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

func TestWhatAStandInBookedIsMendedOnceTheModelsReturn(t *testing.T) {
	for name, test := range map[string]struct {
		from, until  protocol.Minute
		scale        float32
		moves, quiet bool
	}{
		"in the cut":                   {from: start + 5, until: start + 47, scale: 1},
		"from before it until after":   {from: start - 10, until: end + 100, scale: 1},
		"past the end of the recovery": {from: start + 20, until: end + Recovery + 30, scale: 1},
		"with watts that are scaled":   {from: start + 5, until: end + 30, scale: 0.8},
		"while a home moves":           {from: start + 5, until: start + 47, scale: 1, moves: true},
		"while homes are silent":       {from: start + 5, until: start + 47, scale: 1, quiet: true},
	} {
		figures := func(standsIn bool) (kWh []float64) {
			h := newHomes()
			takeOver := func(cautious bool) {
				saved := h.book.Save("F")
				if h.book = New(h, h); h.book.Restore(saved) != nil {
					t.Fatal("the totals cannot be read")
				}
				h.book.SetEvent(Event{ID: 1, Feeder: "F", Start: start, End: end, Admitted: 3000, StandsIn: cautious})
				for i := range h.samples {
					s := &h.samples[i]
					if s.Kind, s.Normal, s.Scale = grid.HeatPump, 1000, test.scale; cautious {
						s.Normal, s.Scale = 600, 1
					}
				}
			}
			takeOver(false)
			h.runUntil(test.from)
			takeOver(standsIn)
			h.runUntil(test.from + 20)
			takeOver(standsIn)
			if h.silent = test.quiet; test.moves {
				h.samples[0].Transformer = "T1"
			}
			h.runUntil(test.until)
			takeOver(false)
			h.silent = false
			h.runUntil(max(h.now, end+Recovery) + 5)
			rows, moved := h.book.Settlements(1, h.held)
			for _, row := range slices.Concat(rows, Join(moved)) {
				kWh = append(kWh, row.BaselineKWh, row.ReductionKWh, row.ReboundKWh)
			}
			report, _, _ := h.book.Compared(1, h.held)
			return append(kWh, report.CutKWh/4, report.ReboundKWh/4)
		}
		if sound, mended := figures(false), figures(true); len(sound) != 14 || !slices.EqualFunc(sound, mended, func(a, b float64) bool { return math.Abs(a-b) < 0.02 }) {
			t.Errorf("%s: the figures are %.2f, and %.2f by a sound owner", name, mended, sound)
		}
	}
}

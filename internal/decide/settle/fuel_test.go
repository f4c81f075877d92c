package settle

import (
	"fmt"
	"testing"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/schema"
)

// newRelays has twelve heaters, each of which gives 1 kWh by its own figures.
func newRelays() *homes {
	h := newHomes()
	h.book.SetEvent(Event{ID: 1, Feeder: "F", Start: start, End: end, Admitted: 9000, Holds: true, Stores: true})
	sample := h.samples[0]
	h.samples, h.drawn = nil, make([]float64, 12)
	for i := range h.drawn {
		sample.Slot, sample.Home, sample.Kind = grid.Slot(i), fmt.Sprintf("H%02d", i), grid.HeatPump
		h.samples = append(h.samples, sample)
	}
	return h
}

// wantHeldForFuel requires the first homes, and no others, to be held in the final rows and in the report.
func (h *homes) wantHeldForFuel(t *testing.T, homes int, paid float64) {
	t.Helper()
	h.runUntil(end + Recovery + 5)
	for i, row := range h.settlements() {
		if held := row.HeldFor == schema.DoubtDualFuel; held != (i < homes) || held && (row.ReductionKWh > 0.01 || row.HeldKWh < 0.9) || !row.Final {
			t.Errorf("%+v", row)
		}
	}
	near(t, "the report's kWh", h.report(1).CutKWh, paid)
	near(t, "what it holds", h.report(1).HeldKWh, float64(homes))
	var exported float64
	for _, home := range h.book.Intervals(1, h.held) {
		exported += home.Apart.HeldKWh
	}
	near(t, "what the export holds", exported, float64(homes))
}

func TestARowThatIsHeldForItsFuelStaysHeldWhenItsHeaterDrawsAgain(t *testing.T) {
	h := newRelays()
	h.runUntil(end + 60)
	h.samples[0].MayBurnGas, h.samples[1].MayBurnGas = true, true
	for i := 7; i < 12; i++ {
		h.samples[i].Figures = forecast.Undrawn
	}
	h.runUntil(end + 90)
	for i := range h.samples {
		h.samples[i].MayBurnGas, h.samples[i].Figures, h.samples[i].BorneOutAt = false, forecast.Measured, h.now
	}
	h.wantHeldForFuel(t, 2, 5)
}

func TestAFewRelaysThatNoTransformerCarriesHoldUpNoStatement(t *testing.T) {
	h := newRelays()
	h.runUntil(end + 60)
	h.samples[0].Figures, h.samples[1].Figures = forecast.Undrawn, forecast.Undrawn
	h.wantHeldForFuel(t, 0, 12)
}

func TestAHeaterThatMayHaveComeBackFromGasIsHeld(t *testing.T) {
	h := newRelays()
	h.runUntil(restart + 10)
	h.samples[0].StoppedAt, h.samples[1].StoppedAt = start-30, start-30
	h.runUntil(restart + 20)
	for i := range 2 {
		s := &h.samples[i]
		s.StoppedAt, s.Lagged, s.Cleared, s.Figures = 0, true, true, forecast.Unmeasured
	}
	h.runUntil(restart + 200)
	h.samples[1].StandIn = forecast.Unmeasured // its figures turn out to be late
	h.wantHeldForFuel(t, 1, 11)
}

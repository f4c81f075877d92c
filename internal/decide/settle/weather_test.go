package settle

import (
	"testing"

	"northmere.example/rebound/internal/decide/forecast"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

func TestAThawAfterTheRecoveryChangesNoSilentHomesPay(t *testing.T) {
	h, models := newHomes(), forecast.New()
	const over = end + Recovery
	models.SetWeather(grid.Weather{Zone: "z", Points: []grid.Temperature{{At: start - 60, Outdoor: -1500}, {At: over, Outdoor: -1500}, {At: over + Patience, Outdoor: -300}}})
	models.SetTransformer(grid.Transformer{ID: "T0", Feeder: "F", WeatherZone: "z", Limit: 50_000})
	models.SetDevice(0, "T0", grid.Device{ID: "D0", Home: "H0", Kind: grid.Resistance, Rated: 3000})
	h.book = New(models, h)
	h.book.SetEvent(Event{ID: 1, Feeder: "F", Start: start, End: end, Admitted: 1000})
	models.Observe(0, h.now.Start(), &protocol.Report{Sequence: 1, At: h.now.Start(), Indoor: 2000, Setpoint: 2000})
	var credit float64
	for ; h.now <= over+Patience; h.now++ {
		models.Tick(h.now.Start(), h.held)
		if h.book.Tick(h.now.Start(), h.held); h.now == over {
			credit = h.settlements()[0].ReductionKWh
		}
	}
	near(t, "its final credit over that before the thaw", h.settlements()[0].ReductionKWh/credit, 1)
}

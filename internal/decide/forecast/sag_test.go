package forecast

import (
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

func TestAHouseThatFellBehindInTheNightOwesNothingByDay(t *testing.T) {
	t.Parallel()
	s := newStreet(10)
	for i := range s.homes {
		s.homes[i].wattsPerC = 100
	}
	s.learn(s.history())
	live := func(outdoor float64, minutes int) {
		s.outdoor = outdoor
		s.SetWeather(grid.Weather{Zone: "z", Points: []grid.Temperature{{At: s.now.Minute(), Outdoor: protocol.CentiC(100 * outdoor)}}})
		s.run(minutes)
	}
	live(-28, 16*60)
	live(-21, 60)
	for _, h := range s.view().Heaters {
		if below := celsius(h.Setpoint - h.Indoor); below < 1 || h.Sag < below-0.5 || h.Sag > below+0.05 {
			t.Errorf("home %d is %.2f °C under its setpoint with no plan, and %.2f of that is put down to its heater", h.Slot, below, h.Sag)
		}
	}
}

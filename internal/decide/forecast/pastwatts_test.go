package forecast

import (
	"fmt"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

func TestAHistoryShowsWhetherWattsOrNameplatesAreRight(t *testing.T) {
	for _, wrong := range []string{"watts", "nameplates"} {
		s := newStreet(40)
		s.reading = func(protocol.Watts) (protocol.Watts, bool) { return 0, false }
		times := func(home int) float64 { return 0.9 + 0.1*float64(home%5) }
		h := s.history()
		for i, d := range h.Devices {
			if wrong == "nameplates" {
				s.SetDevice(grid.Slot(i), "T", grid.Device{ID: d.Device, Home: fmt.Sprint("H", i), Kind: grid.Resistance, Rated: protocol.Watts(heaterWatts / times(i))})
				continue
			}
			for hour, watts := range d.Power {
				d.Power[hour] = protocol.Watts(times(i) * float64(watts))
			}
			s.flaw = func(home int, r *protocol.Report) {
				r.Power, r.Drawn = protocol.Watts(times(home)*float64(r.Power)), protocol.WattHours(times(home)*float64(r.Drawn))
			}
		}
		s.learn(h)
		s.run(100)
		var running float64
		for _, heater := range s.view().Heaters {
			running += float64(heater.Running(s.now.Minute())) / 40
			if limit := heater.Cap(s.now.Minute()); wrong == "watts" && times(int(heater.Slot)) < 1.15 && limit != heaterWatts || limit < heaterWatts && heater.Power > 0 {
				t.Errorf("with wrong %s, a heater has a cap of %d W", wrong, limit)
			}
		}
		near(t, "with wrong "+wrong+", a heater's draw", running, heaterWatts, 0.02*heaterWatts)
	}
}

package forecast

import (
	"fmt"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

func TestATurnCoversADrawThatIsALittleAboveTheNameplate(t *testing.T) {
	for _, pct := range []protocol.Watts{99, 93} {
		s := settledStreet()
		for i := range s.homes {
			s.SetDevice(grid.Slot(i), "T", grid.Device{ID: fmt.Sprint("D", i), Home: fmt.Sprint("H", i), Kind: grid.Resistance, Rated: heaterWatts * pct / 100})
		}
		s.run(6 * 60)
		for _, heater := range s.view().Heaters {
			if turn := heater.Cap(s.now.Minute()); turn < heaterWatts || turn > heaterWatts*11/10 {
				t.Fatalf("a heater of %d W that is enrolled at %d%% of that gets turns of %d W", heaterWatts, pct, turn)
			}
		}
	}
}

func TestAScaleForUnderstatedWattsIsNotAppliedToTheNameplate(t *testing.T) {
	s := newStreet(1)
	s.SetDevice(0, "T", grid.Device{ID: "D0", Home: "H0", Kind: grid.HeatPump, Rated: 3000})
	s.reading = func(protocol.Watts) (protocol.Watts, bool) { return 0, false }
	s.devices[0].transformer.section.calibration.errors[byNameplate] = 1
	var drawn float64
	s.flaw = func(_ int, r *protocol.Report) {
		drawn += 2250.0 / 60
		r.Power, r.Drawn = 2250, protocol.WattHours(drawn)
	}
	s.run(20)
	h, now := s.view().Heaters[0], s.now.Minute()
	near(t, "running draw", float64(h.Running(now)), 3000, 100)
	near(t, "cap", float64(h.Cap(now)), 3000, 100)
}

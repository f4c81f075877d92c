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

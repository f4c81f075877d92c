package forecast

import (
	"fmt"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

func TestTheTransformerTellsTwoMetersFromOne(t *testing.T) {
	for _, c := range []struct{ history, shared bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		s := newStreet(8)
		s.homes[1] = s.homes[0]
		for i := range 2 {
			s.SetDevice(grid.Slot(i), "T", grid.Device{ID: fmt.Sprint("D", i), Home: "H0", Kind: grid.HeatPump, Rated: heaterWatts + 100})
		}
		if read := s.reading; c.shared {
			s.reading = func(load protocol.Watts) (protocol.Watts, bool) {
				if s.homes[1].on {
					load -= heaterWatts
				}
				return read(load)
			}
		}
		minutes := 24 * 60
		if c.history {
			h := s.history()
			for hour := range h.Load {
				if c.shared {
					h.Load[hour] -= h.Devices[1].Power[hour]
				}
			}
			s.learn(h)
			minutes = 30
		}
		if s.run(minutes); s.devices[1].inferred() != c.shared {
			t.Errorf("%+v: taken to share a meter: %v", c, !c.shared)
		}
	}
}

package forecast

import (
	"fmt"
	"testing"

	"northmere.example/rebound/internal/verify/short"
)

// needed returns the mean of the other load that is forecast for the next six hours, and the most of that with its reserve.
func (s *street) needed() (load, reserved float64) {
	const blocks, sigmas = 24, 2.5
	view := s.view()
	for block := range blocks {
		load, reserved = load+float64(view.Other[block])/blocks, max(reserved, float64(view.Other[block])+sigmas*float64(view.Error[block]))
	}
	return load, reserved
}

func TestAMetersHistoryWithoutAllOfItsDevicesIsNoWorseThanNone(t *testing.T) {
	short.Skip(t)
	for _, homes := range []int{5, 8, 20} {
		for _, recorded := range []int{0, homes / 2, homes - 1} {
			none, s := newStreet(homes), newStreet(homes)
			none.history()
			h := s.history()
			h.Devices = h.Devices[:recorded]
			s.learn(h)
			for _, minutes := range []int{30, 3 * 60, 24 * 60} {
				none.run(minutes)
				s.run(minutes)
				s.handOver(t)
				_, want := none.needed()
				load, got := s.needed()
				what := fmt.Sprintf("with %d of %d devices, %d minutes on, other load", recorded, homes, s.now.Minute()-dawn)
				if near(t, what, load, s.other, 0.2*s.other); got > 1.02*want {
					t.Errorf("%s and its reserve come to %.0f W, and with no history %.0f W", what, got, want)
				}
			}
		}
	}
}

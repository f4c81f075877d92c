package owner_test

import (
	"fmt"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

// runAtLeast gives every compressor a shortest run.
func (r *rig) runAtLeast(run protocol.Millis) {
	var fleet grid.Fleet
	for _, h := range r.homes {
		calling := h.heater.Thermostat.Calling
		h.minRun = run
		r.boot(h)
		h.heater.Thermostat.Calling = calling
		fleet.Devices = append(fleet.Devices, grid.Device{ID: h.device, Home: h.id, Kind: grid.HeatPump, Rated: pump, MinRun: run})
	}
	r.change(&shard.Enrol{Fleet: fleet})
}

// The cut runs from minute 15 to minute 135, and the street's normal load is 47 kW.
func TestAfterADeepDeratingHomesNeitherChillNorComeBackInStep(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	const coldestAllowed = 19
	quiet := newRig(t, 1, 20)
	quiet.metered(8*60, usualOther)
	usual := quiet.metered(15*60, usualOther).peak
	for _, run := range []protocol.Millis{0, 30 * protocol.OneMinute} {
		for _, limit := range []protocol.Watts{35_000, 45_000} {
			for _, after := range []int{30, 70, 110, 170, 260} {
				t.Run(fmt.Sprintf("to %d W after %d minutes, with runs of %d", limit, after, run/protocol.OneMinute), func(t *testing.T) {
					t.Parallel()
					r := newRig(t, 1, 20)
					if r.setLimit(90_000); run > 0 {
						r.runAtLeast(run)
					}
					r.metered(8*60, usualOther)
					r.admit(1, 15, 120, 1500)
					r.metered(after, usualOther)
					r.setLimit(limit)
					if n := r.metered(18*60-after, usualOther); n.peak > usual+pump || n.coldest < coldestAllowed {
						t.Errorf("the load reached %d W, against %d W with no event, and a home fell to %.2f °C", n.peak, usual, n.coldest)
					}
				})
			}
		}
	}
}

package owner_test

import (
	"slices"
	"testing"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
)

func TestAMeterThatOnlyOneUnitReportsIsPaidOnceForAnEarlyCut(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for n := range 8 {
		minutes, plate := []int{2, 15, 45, 120}[n%4], []protocol.Watts{2 * pump, pump}[n/4] // its outdoor unit's nameplate, or its own
		r := newSilentRig(t, 1, 20, func(fleet *grid.Fleet) {
			for i := range oddDevices {
				fleet.Devices[i].Home, fleet.Devices[i].Rated = fleet.Homes[i&^1].ID, plate
			}
		})
		r.setLimit(72_000)
		inPairs(func(i int) bool { return i%2 == 0 })(r)
		r.run(minutes)
		r.admit(1, 10, 120, 1500)
		r.run(70)
		r.failOver()
		for _, wait := range []int{180, 240, 355} {
			r.run(wait)
			var paired, single float64
			for _, row := range r.view(owner.Query{Settlement: 1}).Settlement {
				if slices.ContainsFunc(r.homes[:oddDevices], func(h *home) bool { return h.id == row.Home }) {
					paired += row.BaselineKWh / oddDevices
				} else {
					single += row.BaselineKWh / (20 - oddDevices)
				}
			}
			if paired > 1.1*single || paired < 0.9*single {
				t.Errorf("with nameplates of %d W and a cut after %d minutes, rooms that share a meter have baselines of %.1f kWh, and the others %.1f", plate, minutes, paired, single)
			}
		}
	}
}

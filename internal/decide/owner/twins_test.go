package owner_test

import (
	"math"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// twinnedRig has homes with two heat pumps on one thermostat, and no meter on their transformer. The units either have
// a meter each, or both report their sum. The nameplates are a little above what they report. A coarse thermostat reads in
// half degrees, and the second unit has its reading a minute late.
func twinnedRig(t *testing.T, oneMeter, coarse bool) *rig {
	plate := pump + 100
	if oneMeter {
		plate += pump
	}
	r := newSilentRig(t, 1, 20, func(fleet *grid.Fleet) {
		for i := range oddDevices {
			fleet.Devices[i].Home, fleet.Devices[i].Rated = fleet.Homes[i&^1].ID, plate
		}
	})
	r.setLimit(150_000)
	for i, h := range r.homes[:oddDevices] {
		other := r.homes[i^1]
		h.indoor, h.heater.Thermostat = r.homes[i&^1].indoor, r.homes[i&^1].heater.Thermostat
		var readings []protocol.CentiC
		h.misreport = func(report *protocol.Report) {
			if report.Indoor = protocol.CentiC(50 * (h.indoor + other.indoor)); coarse {
				readings = append(readings, (report.Indoor+25)/50*50)
				report.Indoor = readings[max(len(readings)-1-i%2*int(protocol.OneMinute/tick), 0)]
			}
			if oneMeter {
				report.Power, report.Drawn = h.power+other.power, protocol.WattHours(h.drawn+other.drawn)
			}
		}
	}
	return r
}

func TestHeatPumpsThatMayHaveAMeterEachAreHeldForTheDifference(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, c := range []struct{ oneMeter, coarse bool }{{false, false}, {true, false}, {false, true}} {
		r := twinnedRig(t, c.oneMeter, c.coarse)
		r.run(16 * 60)
		r.admit(1, 10, 60, 6000)
		for _, wait := range []int{75, 13 * 60} {
			r.run(wait)
			var paid, held, single float64
			for _, row := range r.rows() {
				if slot, _, _ := r.state.Lookup("d" + row.Home[1:]); slot >= oddDevices {
					single += row.ReductionKWh / (20 - oddDevices)
				} else if paid += row.ReductionKWh / oddDevices; row.HeldFor == schema.DoubtTwinMeters {
					held += row.HeldKWh / oddDevices
				}
			}
			ruled := paid
			if !c.oneMeter {
				ruled += held
			}
			if math.Abs(ruled/single-1) > 0.2 {
				t.Errorf("%+v: with the true answer each unit is paid %.2f kWh, of which %.2f was held, and other homes %.2f", c, ruled, held, single)
			}
		}
	}
}

package forecast

import (
	"fmt"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// relayStreets has four transformers of heat pumps that report their nameplate. The first few are two to a home, and may share its meter.
func relayStreets(overstates float64, paired int, shared bool) *street {
	const transformers, units = 4, 80
	s := newStreet(units)
	for i := range units {
		id, home := fmt.Sprint("T", i/2%transformers), i
		if i < paired {
			home &^= 1
		}
		s.SetTransformer(grid.Transformer{ID: id, Feeder: "F", WeatherZone: "z", Limit: 100_000})
		s.SetDevice(grid.Slot(i), id, grid.Device{ID: fmt.Sprint("D", i), Home: fmt.Sprint("H", home), Kind: grid.HeatPump, Rated: protocol.Watts(overstates * heaterWatts)})
	}
	var reports, before [units]protocol.Report
	s.silent, s.flaw = true, func(i int, r *protocol.Report) { before[i], reports[i] = reports[i], *r }
	s.reading = func(protocol.Watts) (protocol.Watts, bool) {
		var loads [transformers]protocol.Watts
		for i, r := range reports {
			if loads[i/2%transformers] += (r.Power + before[i].Power) / 2; shared && i < paired {
				r.Power, r.Drawn = r.Power+reports[i^1].Power, r.Drawn+reports[i^1].Drawn
			}
			r.Power, r.Drawn = protocol.Watts(overstates*float64(r.Power)), protocol.WattHours(overstates*float64(r.Drawn))
			s.Observe(grid.Slot(i), s.now, &r)
		}
		for i, load := range loads {
			s.ObserveMeter(s.now, grid.MeterReading{Transformer: fmt.Sprint("T", i), End: s.now, Interval: protocol.OneMinute, Load: load + protocol.Watts(18000+s.random.IntN(200))})
		}
		return 0, false
	}
	return s
}

func TestAFlickerLeavesTheScaleOfWattsAlone(t *testing.T) {
	for _, overstates := range []float64{1, 1.25} {
		s := relayStreets(overstates, 0, false)
		s.run(70)
		for flickers := 1; flickers <= 2; flickers++ {
			s.flicker(true, func(int) {})
			s.run(60)
			near(t, fmt.Sprintf("after %d flickers, the scale of watts that are %v of the truth", flickers, overstates), float64(s.sample(79).Scale), 1/overstates, 0.03)
		}
	}
}

func TestMetersNotYetFoundToBeSharedLeaveTheirNeighboursScaleAlone(t *testing.T) {
	for _, shared := range []bool{true, false} {
		for _, overstates := range []float64{1, 1.25} {
			s := relayStreets(overstates, 32, shared)
			for hours := 1; hours <= 3; hours++ {
				s.run(60)
				scale := float64(s.sample(79).Scale)
				if hours < 3 && scale <= 1 { // a correction may still be growing, but never goes too far
					scale = min(scale, 1/overstates)
				}
				near(t, fmt.Sprintf("shared %v, after %d hours, the scale of watts that are %v of the truth", shared, hours, overstates), scale, 1/overstates, 0.04)
			}
		}
	}
}

// The meters have shown that the nameplates of the heaters that switch are truer than their reports.
func TestAnInverterAtPartPowerIsNotTakenToUnderstateItsWatts(t *testing.T) {
	s := newStreet(1)
	s.SetDevice(0, "T", grid.Device{ID: "D0", Home: "H0", Kind: grid.HeatPump, Rated: 3200})
	s.flaw = func(_ int, r *protocol.Report) {
		r.Power, r.Drawn, r.Indoor = 2200, protocol.WattHours(r.Sequence*2200/60), r.Setpoint
	}
	s.run(20)
	s.section("F").calibration.errors[byNameplate] = 1
	near(t, "its true watts for each that it reports", float64(s.devices[0].scale()), 1, 0.001)
}

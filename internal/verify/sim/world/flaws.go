package world

import (
	"math"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/verify/sim/chance"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/protocol"
)

// flaws are the ways in which one heater's reports, or its conduct, depart from the truth. The zero value has none.
type flaws struct {
	temperatureStepC, energyStepWh float64
	powerError                     float64 // as a share
	stuck, ignoresPlans            bool
	// stuckAt is the first temperature, which a stuck sensor reports for ever.
	stuckAt protocol.CentiC
}

// flawsOf returns nil if the scenario's devices are all sound.
func (w *World) flawsOf(t *traits, room int, zone *climate) *flaws {
	spec, s := &w.Devices, t.chance.Named("flaws").For(room)
	if *spec == (scenario.Devices{}) {
		return nil
	}
	f := drawFlaws(spec, &s)
	start := w.conditions(zone, w.Start.Minute())
	f.stuckAt = centiC(t.startRoom(room, 0, &start).air)
	return f
}

func drawFlaws(spec *scenario.Devices, s *chance.Stream) *flaws {
	return &flaws{
		temperatureStepC: spec.TemperatureStepC.Draw(s), energyStepWh: spec.EnergyStepWh.Draw(s), powerError: spec.PowerErrorPct.Draw(s) / 100,
		stuck: s.Percent(spec.StuckPct), ignoresPlans: s.Percent(spec.IgnorePct),
	}
}

func (f *flaws) temperature(indoor protocol.CentiC) protocol.CentiC {
	if f == nil {
		return indoor
	}
	if f.stuck {
		indoor = f.stuckAt
	}
	if step := f.temperatureStepC; step > 0 {
		return centiC(math.Round(indoor.C()/step) * step)
	}
	return indoor
}

func (f *flaws) power(known protocol.Watts) protocol.Watts {
	if f == nil {
		return known
	}
	return protocol.Watts(math.Round(float64(known) * (1 + f.powerError)))
}

// energy returns what the counter shows for a total in watt-milliseconds.
func (f *flaws) energy(total int64) protocol.WattHours {
	if f == nil {
		return protocol.WattHours(total / int64(protocol.Hour))
	}
	step := max(f.energyStepWh, 1)
	return protocol.WattHours(math.Floor(float64(total)*(1+f.powerError)/float64(protocol.Hour)/step) * step)
}

// known returns the draw that a thermostat knows of. A relay knows only which contacts it has closed.
func (p *physics) known(stages device.Stages, draw protocol.Watts) protocol.Watts {
	if p.heatPump != nil && p.heatPump.relay {
		return p.spec.Draw(stages)
	}
	return draw
}

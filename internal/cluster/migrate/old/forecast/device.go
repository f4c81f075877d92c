package forecast

import (
	"northmere.example/rebound/internal/cluster/migrate/old/codec"
	"northmere.example/rebound/internal/cluster/migrate/old/grid"
	"northmere.example/rebound/protocol"
)

// Device is what was learned of one device.
type Device struct {
	Slot  grid.Slot
	Plant struct {
		Kind          grid.Kind
		Rated, Strips float32
	}
	Heard, Disturbed protocol.Instant
	Boots            uint32
	Mode             protocol.Mode
	Power            protocol.Watts
	Drift            float32
	Habit            *Week

	// These are a battery's.
	Stored, Reserve, Resting protocol.WattHours
	Lately, Household        Mean

	// These are a heater's.
	Twin             *Twin
	WatchedAt        protocol.Instant
	WatchedMode      protocol.Mode
	Indoor, Setpoint protocol.CentiC
	Evidence         struct {
		HeatHeat, HeatLift, LiftLift float64
		HeatGap, LiftGap, GapGap     float64
		HeatRise, LiftRise, GapRise  float64
	}
	Walls   struct{ Temperature, IfSlower float32 }
	Inertia struct{ On, Warmth float32 }
	Shadow  struct {
		Offset, Slip float32
		On, Known    bool
	}
}

// Week is a device's habit, by half hour.
type Week [7 * 48]uint8

// Twin follows a house as it would have been with no event.
type Twin struct {
	At, SettledAt, DarkUntil protocol.Minute
	Setpoint                 float32
	Phases                   [5]Phase
}

// Phase is the twin at one point of its thermostat's cycle.
type Phase struct {
	Indoor, Walls float32
	On            bool
}

// Code implements codec.Coder.
func (d *Device) Code(c *codec.Codec) {
	codec.Int(c, &d.Slot)
	codec.Int(c, &d.Plant.Kind)
	floats(c, &d.Plant.Rated, &d.Plant.Strips)
	codec.Int(c, &d.Heard)
	codec.Int(c, &d.Boots)
	codec.Int(c, &d.Disturbed)
	codec.Int(c, &d.Mode)
	codec.Int(c, &d.Power)
	codec.Float32(c, &d.Drift)
	if c.Since(formatHabits) {
		codec.Optional(c, &d.Habit)
	}
	if d.Plant.Kind < grid.Battery {
		d.codeHeater(c)
		return
	}
	if d.Habit != nil {
		d.Lately.code(c)
	}
	codec.Int(c, &d.Stored)
	codec.Int(c, &d.Reserve)
	codec.Int(c, &d.Resting)
	d.Household.code(c)
}

func (d *Device) codeHeater(c *codec.Codec) {
	if c.Since(formatHabits) {
		codec.Optional(c, &d.Twin)
	}
	codec.Int(c, &d.WatchedAt)
	codec.Int(c, &d.WatchedMode)
	codec.Int(c, &d.Indoor)
	codec.Int(c, &d.Setpoint)
	e := &d.Evidence
	for _, sum := range [...]*float64{&e.HeatHeat, &e.HeatLift, &e.LiftLift, &e.HeatGap, &e.LiftGap, &e.GapGap, &e.HeatRise, &e.LiftRise, &e.GapRise} {
		codec.Float64(c, sum)
	}
	floats(c, &d.Walls.Temperature, &d.Walls.IfSlower, &d.Inertia.On, &d.Inertia.Warmth, &d.Shadow.Offset, &d.Shadow.Slip)
	codec.Bool(c, &d.Shadow.On)
	codec.Bool(c, &d.Shadow.Known)
}

// Code implements codec.Coder. Each run of one level is kept as its length.
func (w *Week) Code(c *codec.Codec) {
	for at := 0; at < len(w); {
		var level uint8
		var length int
		codec.Int(c, &level)
		if codec.Int(c, &length); length < 1 || length > len(w)-at {
			c.Fail(codec.ErrCorrupt)
			return
		}
		for ; length > 0; at, length = at+1, length-1 {
			w[at] = level
		}
	}
}

// Code implements codec.Coder.
func (t *Twin) Code(c *codec.Codec) {
	codec.Int(c, &t.At)
	codec.Int(c, &t.SettledAt)
	codec.Int(c, &t.DarkUntil)
	codec.Float32(c, &t.Setpoint)
	for i := range t.Phases {
		p := &t.Phases[i]
		floats(c, &p.Indoor, &p.Walls)
		codec.Bool(c, &p.On)
	}
}

// Package forecast reads the learned models that the owners of formats 1 and 2 saved for a section.
package forecast

import (
	"northmere.example/rebound/internal/cluster/migrate/old/codec"
	"northmere.example/rebound/internal/cluster/migrate/old/grid"
	"northmere.example/rebound/protocol"
)

// formatHabits added twins, weekly habits and weekdays.
const formatHabits = 2

// Saved is one section's models.
type Saved struct {
	Feeder    string
	SweptAt   protocol.Instant
	PerHome   float32
	Overrides struct{ Count, Hours float64 }
	Passed    DayOfLoad
	// Households is the load of the homes that have batteries.
	Households   Profile
	Weekdays     struct{ Hours [7 * 24]WeekHour }
	Zones        []Zone
	Transformers []Transformer
}

// WeekHour is how one hour of the last week differed from the usual.
type WeekHour struct {
	Start         protocol.Minute
	Excess, Usual float32
}

// Mean is a running mean.
type Mean struct{ Value, Count float32 }

// DayOfLoad is the last day's load, by quarter of an hour.
type DayOfLoad [97]Block

// Block is one quarter of an hour of it.
type Block struct {
	Start protocol.Minute
	Load  Mean
}

// Profile relates a value to the outdoor temperature, for each hour of the day.
type Profile [24]ProfileHour

// ProfileHour is one hour of it.
type ProfileHour struct {
	Weight, Outdoor, Value                            float32
	OutdoorOutdoor, OutdoorValue, ValueValue, Freedom float32
}

// Zone is what was learned of a section's homes in one weather zone.
type Zone struct {
	Name                   string
	Colder, ColderVariance float32
	Walls                  struct{ Slower, Variance float32 }
	Surveys                int32
	UsualColder, Switches  Mean
	Gains                  Profile
	Typical                [grid.Battery]struct{ Warming, Loss, Exchange float32 }
}

// Transformer is what was learned of one transformer's other load.
type Transformer struct {
	ID            string
	Other         Profile
	Swing         Mean
	ImportedUntil protocol.Minute
	Hour          struct {
		Start         protocol.Minute
		Minutes, Load float32
	}
	Anchor struct {
		Minute         protocol.Minute
		Outdoor, Usual float32
	}
	Quick, Slow, Departed float32
	Meter                 struct {
		End, TrustedAt protocol.Instant
		Interval       protocol.Millis
		Load, Trusted  protocol.Watts
		Repeats        int32
		Day            DayOfLoad
	}
	Devices []Device
}

// Code implements codec.Coder. It only reads.
func (s *Saved) Code(c *codec.Codec) {
	// Format 1 begins with the feeder's name, so format 2 begins with an empty one.
	if codec.String(c, &s.Feeder); s.Feeder == "" {
		codec.Format(c, new(int), formatHabits)
		codec.String(c, &s.Feeder)
	}
	codec.Int(c, &s.SweptAt)
	codec.Float32(c, &s.PerHome)
	codec.Float64(c, &s.Overrides.Count)
	codec.Float64(c, &s.Overrides.Hours)
	s.Passed.code(c)
	s.Households.code(c)
	if c.Since(formatHabits) {
		for i := range s.Weekdays.Hours {
			h := &s.Weekdays.Hours[i]
			codec.Int(c, &h.Start)
			floats(c, &h.Excess, &h.Usual)
		}
	}
	codec.Structs(c, &s.Zones)
	codec.Structs(c, &s.Transformers)
}

// Code implements codec.Coder.
func (z *Zone) Code(c *codec.Codec) {
	codec.String(c, &z.Name)
	floats(c, &z.Colder, &z.ColderVariance, &z.Walls.Slower, &z.Walls.Variance)
	codec.Int(c, &z.Surveys)
	z.UsualColder.code(c)
	z.Switches.code(c)
	z.Gains.code(c)
	for i := range z.Typical {
		floats(c, &z.Typical[i].Warming, &z.Typical[i].Loss, &z.Typical[i].Exchange)
	}
}

// Code implements codec.Coder.
func (t *Transformer) Code(c *codec.Codec) {
	codec.String(c, &t.ID)
	t.Other.code(c)
	t.Swing.code(c)
	codec.Int(c, &t.ImportedUntil)
	codec.Int(c, &t.Hour.Start)
	codec.Int(c, &t.Anchor.Minute)
	floats(c, &t.Hour.Minutes, &t.Hour.Load, &t.Anchor.Outdoor, &t.Anchor.Usual, &t.Quick, &t.Slow, &t.Departed)
	m := &t.Meter
	codec.Int(c, &m.End)
	codec.Int(c, &m.Interval)
	codec.Int(c, &m.Load)
	codec.Int(c, &m.Repeats)
	codec.Int(c, &m.TrustedAt)
	codec.Int(c, &m.Trusted)
	m.Day.code(c)
	codec.Structs(c, &t.Devices)
}

// code reads whole watts, and each block's start as a step from the last.
func (d *DayOfLoad) code(c *codec.Codec) {
	var last protocol.Minute
	for i := range d {
		var step protocol.Minute
		var load, count int64
		codec.Int(c, &step)
		codec.Int(c, &load)
		codec.Int(c, &count)
		last += step
		d[i].Start, d[i].Load = last, Mean{Value: float32(load), Count: float32(count)}
	}
}

func (p *Profile) code(c *codec.Codec) {
	for i := range p {
		h := &p[i]
		floats(c, &h.Weight, &h.Outdoor, &h.Value, &h.OutdoorOutdoor, &h.OutdoorValue, &h.ValueValue, &h.Freedom)
	}
}

func (m *Mean) code(c *codec.Codec) { floats(c, &m.Value, &m.Count) }

func floats(c *codec.Codec, values ...*float32) {
	for _, value := range values {
		codec.Float32(c, value)
	}
}

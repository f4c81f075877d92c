package forecast

import (
	"fmt"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// Formats of saved models. They are numbered as those of the shard's log are, which holds them.
const (
	// formatHabits has twins, weekly habits and weekdays.
	formatHabits = 2
	newestFormat = formatHabits
)

// AsOf returns when a section last learned, or zero. After Restore, that is the age of what was saved.
func (m *Models) AsOf(feeder string) protocol.Instant {
	if s := m.section(feeder); s != nil {
		return s.sweptAt
	}
	return 0
}

// Save encodes what has been learned about a feeder's section, or returns nil
// if there is none. It leaves out what the given format of the log cannot hold.
func (m *Models) Save(feeder string, format int) []byte {
	s := m.section(feeder)
	if s == nil {
		return nil
	}
	s.outages = 0
	return wire.Append(nil, &saved{models: m, feeder: feeder, format: min(format, newestFormat)})
}

// Restore takes back what Save gave, once the fleet has been set. It skips
// whatever has since left the fleet, and leaves newcomers as they are.
func (m *Models) Restore(encoded []byte) error {
	if len(encoded) == 0 {
		return nil
	}
	if err := wire.Decode(encoded, &saved{models: m}); err != nil {
		return fmt.Errorf("restore learned models: %w", err)
	}
	return nil
}

// saved is the layout of one section's models. Each part is written under its
// name, and read straight into the part of that name, or into a spare if there is none.
type saved struct {
	models *Models
	feeder string
	format int
}

// codeHeading codes the format and the feeder. The first format has only the name, so later ones begin with an empty one.
func (v *saved) codeHeading(c *wire.Codec) {
	var name string
	if v.format < formatHabits {
		name = v.feeder
	}
	if wire.String(c, &name); name != "" {
		v.feeder = name
		return
	}
	wire.Format(c, &v.format, newestFormat)
	wire.String(c, &v.feeder)
}

func (v *saved) Code(c *wire.Codec) {
	m := v.models
	v.codeHeading(c)
	s := m.section(v.feeder)
	if s == nil {
		s = &section{models: m}
	}
	s.code(c)
	zones, transformers := s.zones, s.transformers
	wire.Slice(c, &zones, func(c *wire.Codec, z **zone) {
		var name string
		if !c.Reading() {
			name = (*z).weather.Zone
		}
		wire.String(c, &name)
		s.zone(name).code(c)
	})
	wire.Slice(c, &transformers, func(c *wire.Codec, written **transformer) {
		var id string
		var slots []grid.Slot
		if !c.Reading() {
			id, slots = (*written).id, (*written).slots
		}
		wire.String(c, &id)
		t := m.transformers[id]
		if t == nil {
			t = new(transformer)
		}
		t.code(c)
		wire.Slice(c, &slots, m.codeDevice)
	})
	if c.Reading() {
		s.prepared = false
	}
}

func (m *Models) codeDevice(c *wire.Codec, slot *grid.Slot) {
	wire.Int(c, slot)
	var p plant
	if !c.Reading() {
		p = m.devices[*slot].plant
	}
	wire.Int(c, &p.kind)
	floats(c, &p.rated, &p.strips)
	if int(*slot) < len(m.devices) && m.devices[*slot].plant == p {
		m.devices[*slot].code(c)
	} else {
		(&device{plant: p}).code(c)
	}
}

func floats(c *wire.Codec, values ...*float32) {
	for _, value := range values {
		wire.Float32(c, value)
	}
}

func (s *section) code(c *wire.Codec) {
	wire.Int(c, &s.sweptAt)
	wire.Float32(c, &s.perHome)
	wire.Float64(c, &s.overrides.count)
	wire.Float64(c, &s.overrides.hours)
	s.passed.code(c)
	s.households.code(c)
	if c.Since(formatHabits) {
		for i := range s.weekdays.hours {
			h := &s.weekdays.hours[i]
			wire.Int(c, &h.start)
			floats(c, &h.excess, &h.usual)
		}
	}
}

// code keeps whole watts and minutes, and each block's start as a step from the last, to stay small.
func (d *dayOfLoad) code(c *wire.Codec) {
	var last protocol.Minute
	for i := range d {
		step, load, count := d[i].start-last, int64(d[i].load.value), int8(d[i].load.count)
		wire.Int(c, &step)
		wire.Int(c, &load)
		wire.Int(c, &count)
		if last += step; c.Reading() {
			d[i].start, d[i].load = last, mean{value: float32(load), count: float32(count)}
		}
	}
}

func (z *zone) code(c *wire.Codec) {
	floats(c, &z.colder, &z.colderVariance, &z.walls.slower, &z.walls.variance)
	wire.Int(c, &z.surveys)
	z.usualColder.code(c)
	z.switches.code(c)
	z.gains.code(c)
	for i := range z.typical {
		floats(c, &z.typical[i].warming, &z.typical[i].loss, &z.typical[i].exchange)
	}
}

func (t *transformer) code(c *wire.Codec) {
	t.other.code(c)
	t.swing.code(c)
	wire.Int(c, &t.importedUntil)
	wire.Int(c, &t.hour.start)
	wire.Int(c, &t.anchor.minute)
	floats(c, &t.hour.minutes, &t.hour.load, &t.anchor.outdoor, &t.anchor.usual, &t.quick, &t.slow, &t.departed)
	m := &t.meter
	wire.Int(c, &m.end)
	wire.Int(c, &m.interval)
	wire.Int(c, &m.load)
	wire.Int(c, &m.repeats)
	wire.Int(c, &m.trustedAt)
	wire.Int(c, &m.trusted)
	m.day.code(c)
}

func (d *device) code(c *wire.Codec) {
	wire.Int(c, &d.heard)
	wire.Int(c, &d.boots)
	wire.Int(c, &d.disturbed)
	wire.Int(c, &d.Mode)
	wire.Int(c, &d.Power)
	wire.Float32(c, &d.drift)
	if c.Since(formatHabits) {
		d.codeHabits(c)
	}
	if !d.plant.heats() {
		wire.Int(c, &d.stored)
		wire.Int(c, &d.reserve)
		wire.Int(c, &d.resting)
		d.household.code(c)
		return
	}
	wire.Int(c, &d.watchedAt)
	wire.Int(c, &d.watchedMode)
	wire.Int(c, &d.indoor)
	wire.Int(c, &d.setpoint)
	for _, sum := range d.evidence.sums() {
		wire.Float64(c, sum)
	}
	floats(c, &d.walls.temperature, &d.walls.ifSlower, &d.inertia.on, &d.inertia.warmth)
	d.shadow.code(c)
	if c.Reading() && d.heard != 0 {
		d.sweptSetpoint = d.setpoint
	}
	if c.Reading() && d.twin != nil {
		d.poweredSince = d.twin.darkUntil
	}
}

func (d *device) codeHabits(c *wire.Codec) {
	wire.Optional(c, &d.habit)
	if d.plant.heats() {
		wire.Optional(c, &d.twin)
	} else if d.habit != nil {
		d.lately.code(c)
	}
}

// Code implements wire.Coder. It keeps each run of one level as its length.
func (w *week) Code(c *wire.Codec) {
	for at := 0; at < len(w); {
		level, length := w[at], 1
		for at+length < len(w) && w[at+length] == level {
			length++
		}
		wire.Int(c, &level)
		if wire.Int(c, &length); length < 1 || length > len(w)-at {
			c.Fail(wire.ErrCorrupt)
			return
		}
		for ; length > 0; at, length = at+1, length-1 {
			if c.Reading() {
				w[at] = level
			}
		}
	}
}

// Code implements wire.Coder.
func (t *twin) Code(c *wire.Codec) {
	wire.Int(c, &t.at)
	wire.Int(c, &t.settledAt)
	wire.Int(c, &t.darkUntil)
	wire.Float32(c, &t.setpoint)
	for i := range t.phases {
		p := &t.phases[i]
		floats(c, &p.indoor, &p.walls)
		wire.Bool(c, &p.on)
	}
}

func (s *shadow) code(c *wire.Codec) {
	floats(c, &s.offset, &s.slip)
	wire.Bool(c, &s.on)
	wire.Bool(c, &s.known)
}

func (p *profile) code(c *wire.Codec) {
	for i := range p {
		h := &p[i]
		floats(c, &h.weight, &h.outdoor, &h.value, &h.outdoorOutdoor, &h.outdoorValue, &h.valueValue, &h.freedom)
	}
}

func (m *mean) code(c *wire.Codec) { floats(c, &m.value, &m.count) }

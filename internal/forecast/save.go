package forecast

import (
	"fmt"

	"northmere.example/rebound/internal/grid"
	"northmere.example/rebound/internal/wire"
	"northmere.example/rebound/protocol"
)

// AsOf returns when a section last learned, or zero. After Restore, that is the age of what was saved.
func (m *Models) AsOf(feeder string) protocol.Instant {
	if s := m.section(feeder); s != nil {
		return s.sweptAt
	}
	return 0
}

// Save encodes what has been learned about a feeder's section, or returns nil if there is none.
func (m *Models) Save(feeder string) []byte {
	if m.section(feeder) == nil {
		return nil
	}
	return wire.Append(nil, &saved{models: m, feeder: feeder})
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
}

func (v *saved) Code(c *wire.Codec) {
	m := v.models
	wire.String(c, &v.feeder)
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

package forecast

import (
	"cmp"
	"fmt"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// AsOf returns when a section last learned, or zero. After Restore, that is the age of what was saved.
func (m *Models) AsOf(feeder string) protocol.Instant {
	if s := m.section(feeder); s != nil {
		return s.sweptAt
	}
	return 0
}

// Saved is what one owner leaves the next of a section's models.
type Saved struct {
	_ wire.Stamp `wire:"1"`
	// Being one field, it cannot be cut short unnoticed.
	savedSection `wire:"2"`
}

type savedSection struct {
	Feeder        string `wire:"1"`
	sectionMemory `wire:"2"`
	Zones         []savedZone        `wire:"3"`
	Transformers  []savedTransformer `wire:"4"`
	// Clocks are those by which its hours are kept. Releases up to 83ba994 went by UTC, and saved none.
	Clocks []clockChange `wire:"625,columns,delta"`
}

type savedZone struct {
	Name       string `wire:"1"`
	zoneMemory `wire:"2"`
}

type savedTransformer struct {
	ID                string `wire:"1"`
	transformerMemory `wire:"2"`
	Devices           []savedDevice `wire:"3"`
}

type savedDevice struct {
	Slot         grid.Slot      `wire:"1"`
	Mode         protocol.Mode  `wire:"2"`
	Power        protocol.Watts `wire:"3"`
	deviceMemory `wire:"4"`
	// Normal is nil in the saves of earlier releases.
	Normal *float32 `wire:"220"`
	// Clocks are those of its habit, if it is saved alone.
	Clocks []clockChange `wire:"626,columns,delta"`
}

// Save encodes what has been learned about a feeder's section, or returns nil if there is none.
func (m *Models) Save(feeder string) []byte {
	if s := m.section(feeder); s != nil {
		s.unsaved = unsaved{}
		for _, z := range s.zones {
			s.eachHeater(z, func(d *device) { d.setpointUnsaved = false })
		}
	}
	return m.Lend(feeder)
}

// Lend is Save for a copy that may not last.
func (m *Models) Lend(feeder string) []byte {
	s := m.section(feeder)
	if s == nil {
		return nil
	}
	saved := s.memory()
	saved.Clocks = m.clocks
	saved.Transformers = make([]savedTransformer, len(s.transformers))
	for i, t := range s.transformers {
		devices := make([]savedDevice, len(t.slots))
		for j, slot := range t.slots {
			d := &m.devices[slot]
			devices[j] = savedDevice{Slot: slot, Mode: d.Mode, Power: d.Power, deviceMemory: d.memory(), Normal: &d.normal}
		}
		saved.Transformers[i] = savedTransformer{t.id, t.transformerMemory, devices}
	}
	return wire.Append(nil, &Saved{savedSection: *saved})
}

// memory leaves out a change of setpoint that no sweep has taken in, so that the next owner sees it as one.
func (d *device) memory() deviceMemory {
	memory := d.deviceMemory
	memory.setpoint = cmp.Or(d.sweptSetpoint, d.setpoint)
	return memory
}

// Restore takes back what Save gave, once the fleet has been set. What has since
// left the fleet becomes other load, and newcomers stay as they are.
func (m *Models) Restore(encoded []byte) error {
	saved, err := Decode(encoded)
	m.RestoreSaved(saved)
	return err
}

// Decode is the slow half of Restore, and needs no Models. It returns nil if there is nothing to restore.
func Decode(encoded []byte) (*Saved, error) {
	if len(encoded) == 0 {
		return nil, nil
	}
	saved := new(Saved)
	if err := wire.Decode(encoded, saved); err != nil {
		return nil, fmt.Errorf("restore learned models: %w", err)
	}
	return saved, nil
}

// takeAfter starts a new section from what another has learned. The checks of past events stay with that one.
func (s *section) takeAfter(other *savedSection) {
	checks, rosters := s.checks, s.rosters
	s.restore(duplicate(other))
	s.checks, s.rosters = checks, rosters
}

// RestoreSaved is the other half. It keeps parts of saved.
func (m *Models) RestoreSaved(saved *Saved) {
	if saved == nil {
		return
	}
	r := m.rezoningFrom(saved.Clocks)
	r.section(&saved.sectionMemory)
	if s := m.section(saved.Feeder); s != nil {
		s.restore(&saved.savedSection)
	} else if len(saved.checks) > 0 { // its transformers have all gone to other feeders
		s = m.addSection(saved.Feeder)
		s.checks, s.rosters = saved.checks, saved.rosters
	}
	for i := range saved.Transformers {
		from := &saved.Transformers[i]
		for j := range from.Devices {
			r.device(&from.Devices[j].deviceMemory, cmp.Or(from.importedUntil, saved.sweptAt.Minute()))
		}
		t := m.transformers[from.ID]
		if t != nil {
			// One that has changed feeder may be in the saves of both, or only in that of the old one.
			if t.savedAt > saved.sweptAt {
				continue
			}
			if t.transformerMemory, t.savedAt = from.transformerMemory, saved.sweptAt; t.section.sweptAt == 0 && t.section.feeder != saved.Feeder {
				t.section.takeAfter(&saved.savedSection)
			}
			r.transformer(t)
			m.detachLeavers(t, from.Devices)
		}
		for j := range from.Devices {
			from.Devices[j].typicalWatts = 0 // the same homes, at another time of day
			m.restoreDevice(&from.Devices[j])
		}
		if t != nil {
			t.welcomeUnsaved(from.Devices)
		}
	}
}

// detachLeavers does what detach did for each saved device that has left its transformer since.
func (m *Models) detachLeavers(t *transformer, saved []savedDevice) {
	for i := range saved {
		d := &saved[i]
		if int(d.Slot) < len(m.devices) && m.devices[d.Slot].transformer == t {
			continue
		}
		if int(d.Slot) < len(m.devices) && d.carried == nil {
			d.carried = t.toCarry(&device{id: m.devices[d.Slot].id})
		}
		rated := cmp.Or(d.nameplate, d.plant).Rated
		if d.Normal != nil {
			t.raise(*d, *d.Normal, rated)
		} else if d.plant.Heats() {
			t.raise(*d, rated/2, rated)
		}
	}
}

// SaveDevice encodes what has been learned about one device, for another shard.
func (m *Models) SaveDevice(slot grid.Slot) []byte {
	d := &m.devices[slot]
	saved := savedDevice{Mode: d.Mode, Power: d.Power, deviceMemory: d.memory()}
	if d.habit != nil {
		saved.Clocks = m.clocks
	}
	if d.transformer != nil {
		saved.carried = d.transformer.toCarry(d)
	}
	return wire.Append(nil, &saved)
}

// RestoreDevice takes what SaveDevice gave, once the device has been set.
func (m *Models) RestoreDevice(slot grid.Slot, encoded []byte) error {
	var saved savedDevice
	if err := wire.Decode(encoded, &saved); err != nil {
		return fmt.Errorf("restore a moved device's model: %w", err)
	}
	saved.Slot = slot
	m.rezoningFrom(saved.Clocks).device(&saved.deviceMemory, m.swept)
	m.restoreDevice(&saved)
	if int(slot) < len(m.devices) && m.devices[slot].transformer != nil {
		s := m.devices[slot].transformer.section
		s.prepared, s.regrouped = false, true
	}
	return nil
}

func (m *Models) restoreDevice(from *savedDevice) {
	from.nameplate = cmp.Or(from.nameplate, from.plant)
	if int(from.Slot) >= len(m.devices) || m.devices[from.Slot].nameplate.Kind != from.nameplate.Kind {
		return
	}
	d := &m.devices[from.Slot]
	nameplate := d.nameplate
	d.deviceMemory, d.Mode, d.Power = from.deviceMemory, from.Mode, from.Power
	d.setNameplate(nameplate)
	if from.Normal != nil {
		d.normal = *from.Normal
	}
	if d.heard != 0 {
		d.sweptSetpoint = d.setpoint
	}
	if d.plant.Heats() && !d.off(float32(d.Power)) {
		d.ranIn = d.heard.Minute()
	}
	if d.twin != nil {
		d.poweredSince = d.twin.darkUntil
	}
}

// AppendBinary writes each run of one level as two bytes: the level, and its length less one.
func (w *week) AppendBinary(b []byte) ([]byte, error) {
	for rest := w[:]; len(rest) > 0; {
		length := 1
		for length < min(len(rest), 256) && rest[length] == rest[0] {
			length++
		}
		b, rest = append(b, rest[0], byte(length-1)), rest[length:]
	}
	return b, nil
}

// UnmarshalBinary reads what AppendBinary wrote.
func (w *week) UnmarshalBinary(b []byte) error {
	rest := w[:]
	for ; len(b) >= 2 && int(b[1]) < len(rest); b = b[2:] {
		for range int(b[1]) + 1 {
			rest[0], rest = b[0], rest[1:]
		}
	}
	if len(b) > 0 || len(rest) > 0 {
		return wire.ErrCorrupt
	}
	return nil
}

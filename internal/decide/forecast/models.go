package forecast

import (
	"slices"
	"time"

	"northmere.example/rebound/internal/decide/forecast/thermal"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// Models holds everything learned about one shard. Within a shard, a feeder's name identifies a section.
type Models struct {
	devices      []device // by slot
	sections     []*section
	transformers map[string]*transformer
	weather      map[string]*grid.Weather
	swept        protocol.Minute // when Tick last did its work
	// clockInDoubt says that the dispatcher's own time may be wrong.
	clockInDoubt bool
	// supposed is nil but in OutlookAt.
	supposed *protocol.CentiC
	// fearing is false but in ColderSurvey.
	fearing  bool
	timeZone *time.Location
	clocks   clocks
	// pastOverrides is the programme's own count, and cuts are in order of their starts.
	pastOverrides overrides
	cuts          []Span
}

// Held returns the last plan that a device acknowledged, or nil.
type Held func(grid.Slot) *protocol.Plan

// New returns models that know nothing.
func New() *Models {
	return &Models{transformers: map[string]*transformer{}, weather: map[string]*grid.Weather{}}
}

// SetWeather replaces a zone's past and forecast temperatures, and keeps the points.
func (m *Models) SetWeather(w grid.Weather) {
	*m.weatherOf(w.Zone) = w
	for _, s := range m.sections {
		s.prepared = false
		s.airNewZones()
	}
}

func (m *Models) weatherOf(zone string) *grid.Weather {
	if m.weather[zone] == nil {
		m.weather[zone] = &grid.Weather{Zone: zone}
	}
	return m.weather[zone]
}

func (m *Models) section(feeder string) *section {
	for _, s := range m.sections {
		if s.feeder == feeder {
			return s
		}
	}
	return nil
}

func (m *Models) addSection(feeder string) *section {
	s := &section{feeder: feeder, models: m, sectionMemory: sectionMemory{overrides: guessedOverrides}}
	m.sections = append(m.sections, s)
	return s
}

// SetTransformer adds a transformer, or changes one and keeps what was learned about it. It reports whether it has changed feeder.
func (m *Models) SetTransformer(row grid.Transformer) (moved bool) {
	s := m.section(row.Feeder)
	if s == nil {
		s = m.addSection(row.Feeder)
	}
	t := m.transformers[row.ID]
	if t == nil {
		t = &transformer{id: row.ID}
		m.transformers[row.ID] = t
	}
	if moved = t.section != s && t.section != nil; moved {
		s.inherit(t)
	}
	if t.section != s {
		t.leaveSection()
		t.section, s.transformers = s, append(s.transformers, t)
	}
	t.limit, t.otherHomes, t.zone = row.Limit, row.OtherHomes, s.zone(row.WeatherZone)
	t.site.Rating, s.prepared, s.sited = float32(max(row.Nameplate, row.Limit)), false, false
	s.airNewZones()
	return moved
}

// Expect makes room for so many slots in all. Growing by steps would be half the cost of taking over a shard.
func (m *Models) Expect(slots int) { m.devices = slices.Grow(m.devices, max(0, slots-len(m.devices))) }

// SetDevice enrols a device on a transformer that was set earlier. For a device
// already enrolled it changes the nameplate or the transformer, and keeps the
// model unless it has become another kind of device.
func (m *Models) SetDevice(slot grid.Slot, transformerID string, row grid.Device) {
	t := m.transformers[transformerID]
	if t == nil {
		return
	}
	m.reach(slot)
	d := &m.devices[slot]
	plant := thermal.Plant{Kind: row.Kind, Rated: max(float32(row.Rated), 1), Strips: float32(row.Strips)}
	arrives := d.transformer != t
	if d.retired = 0; arrives {
		m.detach(slot)
		t.slots = append(t.slots, slot)
	}
	if d.nameplate.Kind != plant.Kind {
		*d = device{deviceMemory: deviceMemory{plant: plant, nameplate: plant, indoor: usualSetpoint, setpoint: usualSetpoint, appliance: newAppliance(row.Kind)}}
	}
	d.id, d.home, d.transformer = row.ID, row.Home, t
	d.rest, d.run, d.capacity, d.mayExport = 60*hours(row.MinRest), 60*hours(row.MinRun), row.Capacity, row.MayExport
	d.setNameplate(plant)
	t.section.prepared, t.section.sited = false, false
	if arrives {
		d.joined = m.swept
		t.welcome(slot)
		t.findSuccessors()
	}
}

func (m *Models) reach(slot grid.Slot) {
	for int(slot) >= len(m.devices) {
		m.devices = append(m.devices, device{})
	}
}

// RemoveDevice forgets a device. A heater stays in its house, so its normal draw becomes other load.
func (m *Models) RemoveDevice(slot grid.Slot) {
	if int(slot) >= len(m.devices) {
		return
	}
	m.detach(slot)
	m.devices[slot] = device{home: m.devices[slot].home, retired: m.devices[slot].retired}
}

// detach takes a device off its transformer, whose other load rises by the device's normal
// draw. Either the heater is still there unenrolled, or it never was and was wrongly subtracted.
func (m *Models) detach(slot grid.Slot) {
	if t := m.devices[slot].transformer; t != nil {
		m.devices[slot].carried = t.toCarry(&m.devices[slot])
		d := &m.devices[slot]
		t.raise(savedDevice{Slot: slot, Mode: d.Mode, Power: d.Power, deviceMemory: d.deviceMemory}, d.normal, d.nameplate.Rated)
		t.slots = slices.DeleteFunc(t.slots, func(s grid.Slot) bool { return s == slot })
		t.findSuccessors()
		t.section.prepared, t.section.sited = false, false
	}
}

// Tick learns from what has been observed. It works once a minute, and may be called more often.
func (m *Models) Tick(now protocol.Instant, held Held) {
	last := m.swept
	if now.Minute() <= last {
		return
	}
	m.swept = now.Minute()
	for _, s := range m.sections {
		s.sweep(now, held)
		if m.swept/lessonMinutes != last/lessonMinutes {
			s.learn(now)
			s.calibrate()
			s.fitAppliances()
		}
		if s.scheduled {
			s.prepare(now)
			s.foresee(m.swept)
		}
	}
}

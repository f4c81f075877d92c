package forecast

import (
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// Latest is the newest that is known of one device.
type Latest struct {
	// Heard is when its newest report arrived, or zero. It survives Save and Restore; the Reading's time and totals do not.
	Heard protocol.Instant
	Reading
	Indoor, Setpoint protocol.CentiC
	Stored, Reserve  protocol.WattHours
	HomeLoad         protocol.Watts
	// Car is a charger's. Its Needs is zero if the car does not tell.
	Car protocol.Car
	// Abilities survive Save and Restore.
	Abilities protocol.Abilities
	// HeldUnheard says that its hub may have set it back since.
	HeldUnheard bool
}

// Latest returns a device's newest report.
func (m *Models) Latest(slot grid.Slot) Latest {
	if int(slot) >= len(m.devices) || m.devices[slot].heard == 0 {
		return Latest{}
	}
	d := &m.devices[slot]
	latest := Latest{Heard: d.heard, Reading: d.Reading, Stored: d.stored, Reserve: d.reserve, HomeLoad: d.homeLoad, Abilities: d.abilities, HeldUnheard: d.heldUnheard}
	if a := d.appliance; a != nil && a.car != nil {
		latest.Car = protocol.Car{State: a.car.state, Needs: a.car.needs, Due: a.routine.due}
	}
	if d.plant.Heats() {
		if latest.Indoor, latest.Setpoint = d.indoor, d.setpoint; d.thermometer.Blind() {
			latest.Indoor = d.cautiousIndoor()
		}
		latest.Indoor, latest.Setpoint = latest.Indoor-max(d.aimsHigh(), 0), latest.Setpoint-d.aimsHigh()
	}
	return latest
}

// ResetDevice prepares for a device whose sequence and totals start again. Its house is the same, so the model stays.
func (m *Models) ResetDevice(slot grid.Slot) {
	if int(slot) < len(m.devices) {
		m.devices[slot].sequence, m.devices[slot].lesson = 0, checkpoint{}
	}
}

// Meter returns a transformer's newest reading, believed or not, and the state of its meter.
func (m *Models) Meter(id string, now protocol.Instant) (grid.MeterReading, MeterState) {
	t := m.transformers[id]
	if t == nil {
		return grid.MeterReading{Transformer: id}, MeterMissing
	}
	return grid.MeterReading{Transformer: id, End: t.meter.end, Interval: t.meter.interval, Load: t.meter.load}, t.meter.state(now)
}

// Metered returns what a transformer's meter read in a minute of the last hour, if this owner had that reading.
func (m *Models) Metered(id string, minute protocol.Minute) (protocol.Watts, bool) {
	t := m.transformers[id]
	if t == nil || minute < 0 {
		return 0, false
	}
	reading := t.meter.minutes[minute%drawMinutes]
	return reading.load, reading.minute == minute
}

// MeteredQuarter returns a meter's mean over a quarter hour of the last day, if it has one, and whether that lacks a few minutes.
func (m *Models) MeteredQuarter(id string, start protocol.Minute) (load protocol.Watts, partial, read bool) {
	t := m.transformers[id]
	if t == nil || start < 0 {
		return 0, false, false
	}
	load, read = t.meter.day.at(start)
	return load, t.meter.day[int(start/BlockMinutes)%len(t.meter.day)].load.count < float32(BlockMinutes), read
}

func (m *meter) at(minute protocol.Minute) (protocol.Watts, bool) {
	if reading := m.minutes[minute%drawMinutes]; reading.minute == minute {
		return reading.load, true
	}
	return m.day.at(minute)
}

// Day is a transformer's recent load and weather.
type Day struct {
	// Blocks runs without a break from the oldest reading of the last 24 hours to the newest.
	Blocks []PastBlock
	// Warmest is the highest temperature from 24 hours ago to 24 hours ahead, if WeatherKnown.
	Warmest      protocol.CentiC
	WeatherKnown bool
}

// PastBlock is one quarter hour's means. Where the meter missed one, the load before it is repeated.
type PastBlock struct {
	Start   protocol.Minute
	Load    protocol.Watts
	Outdoor protocol.CentiC
	// Unread marks a load that is repeated, and NoWeather a temperature that is only a default.
	Unread, NoWeather bool
	// Protected says that an order covered it. OverIfFree is then the chance that it would have passed its limit with no plans.
	Protected  bool
	OverIfFree float32
}

// Day returns what a transformer has carried in the last 24 hours.
func (m *Models) Day(id string, now protocol.Instant) (day Day) {
	t := m.transformers[id]
	if t == nil {
		return day
	}
	present, read := now.Minute()-now.Minute()%BlockMinutes, 0
	day.Blocks = make([]PastBlock, 0, 2*protocol.Horizon/BlockMinutes+1)
	day.Warmest, _ = t.zone.weather.At(present)
	day.WeatherKnown = t.zone.weather.Covers(present-protocol.Horizon, present+protocol.Horizon)
	for start := present - protocol.Horizon; start <= present+protocol.Horizon; start += BlockMinutes {
		outdoor := protocol.CentiC(100 * t.zone.forecastAt(start+BlockMinutes/2))
		day.Warmest = max(day.Warmest, outdoor)
		_, hasWeather := t.zone.checks.At(t.zone.weather, start+BlockMinutes/2)
		if load, known := t.meter.day.at(start); known {
			day.Blocks = append(day.Blocks, t.protected.spared.describe(PastBlock{Start: start, Load: load, Outdoor: outdoor, NoWeather: !hasWeather}))
			read = len(day.Blocks)
		} else if read > 0 {
			day.Blocks = append(day.Blocks, PastBlock{Start: start, Load: day.Blocks[read-1].Load, Outdoor: outdoor, Unread: true, NoWeather: !hasWeather})
		}
	}
	day.Blocks = day.Blocks[:read]
	return day
}

// dayOfLoad remembers a load's mean in each block of the last 24 hours.
type dayOfLoad [BlockCount]blockOfLoad

type blockOfLoad struct {
	start protocol.Minute `wire:"1"`
	load  mean            `wire:"2"`
}

func (d *dayOfLoad) add(m protocol.Minute, watts float32) {
	block := &d[int(max(m, 0)/BlockMinutes)%len(d)]
	if start := m - m%BlockMinutes; block.start != start {
		block.start, block.load = start, mean{}
	}
	block.load.add(watts, float32(BlockMinutes))
}

// set replaces the block that begins at start, unless a later one has taken its place.
func (d *dayOfLoad) set(start protocol.Minute, load mean) {
	if block := &d[int(max(start, 0)/BlockMinutes)%len(d)]; block.start <= start {
		*block = blockOfLoad{start, load}
	}
}

// fewestInBlock is the minutes that can stand for a whole block.
const fewestInBlock = 10

// at returns the mean of the block that holds m, if enough of it was seen to stand for the whole.
func (d *dayOfLoad) at(m protocol.Minute) (protocol.Watts, bool) {
	block := d[int(max(m, 0)/BlockMinutes)%len(d)]
	if block.start != m-m%BlockMinutes || block.load.count < fewestInBlock {
		return 0, false
	}
	return protocol.Watts(block.load.value), true
}

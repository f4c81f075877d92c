package forecast

import (
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// A forecast is a list of quarter-hour blocks. It begins with the block that
// holds the present, and so takes one more than a day's worth to reach 24 hours ahead.
const (
	BlockMinutes protocol.Minute = 15
	BlockCount                   = int(protocol.Horizon/BlockMinutes) + 1
	// PassedBlocks is how many past blocks are remembered: 12 hours.
	PassedBlocks = 48
)

// Blocks holds the mean power in each block from an Outlook's Start.
type Blocks [BlockCount]protocol.Watts

// blockIndex returns the block that holds minute m, or the nearest one.
func blockIndex(start, m protocol.Minute) int {
	return min(max(int((m-start)/BlockMinutes), 0), BlockCount-1)
}

// Outlook is what one section is expected to do in the next 24 hours. It is a
// copy: later learning does not change it, and any goroutine may read it.
type Outlook struct {
	Start        protocol.Minute // of the first block; a multiple of BlockMinutes
	Transformers []Transformer   // in order of enrolment
	// Other is the sum of the transformers' Other, without those batteries that charge.
	Other Blocks
	// Load is the section's whole load had no event been called.
	Load Blocks
	// Passed is the no-event load in the blocks before Start, newest first. It is zero where unknown.
	Passed [PassedBlocks]protocol.Watts
	// OverrideRate is the share of homes expected to override in each hour of a cut.
	OverrideRate float64
	// Colder is how much colder than its weather forecast the homes show it to be.
	Colder protocol.CentiC
}

// Block returns the index of the block that holds minute m, or the nearest one.
func (o *Outlook) Block(m protocol.Minute) int { return blockIndex(o.Start, m) }

// Peak returns the highest no-event load in the blocks that hold the minutes from
// one through another, past or future. It is the default ceiling on recovery.
func (o *Outlook) Peak(from, through protocol.Minute) (peak protocol.Watts) {
	for age, load := range o.Passed {
		if end := o.Start - protocol.Minute(age)*BlockMinutes; end > from && end-BlockMinutes <= through {
			peak = max(peak, load)
		}
	}
	for block := o.Block(from); through >= o.Start && block <= o.Block(through); block++ {
		peak = max(peak, o.Load[block])
	}
	return peak
}

// MeterState says how far a transformer's meter can be trusted.
type MeterState uint8

// The states of a meter.
const (
	MeterMissing MeterState = iota // it has never been read
	MeterLive
	MeterStale       // its readings have stopped, or too many devices are silent to use them
	MeterFrozen      // it keeps repeating one value
	MeterDark        // it reads nothing and the devices are silent: a power cut
	MeterUnconfirmed // its level is odd, and the devices have yet to bear it out
	MeterFaulty      // the intake doubts what it reads
)

func (s MeterState) String() string {
	return [...]string{"missing", "live", "stale", "frozen", "dark", "unconfirmed", "faulty"}[s]
}

// Transformer is the outlook for one transformer.
type Transformer struct {
	ID    string
	Limit protocol.Watts
	Meter MeterState
	// Other is the expected load of everything but the enrolled devices, and of batteries that charge for their owners.
	Other Blocks
	// Error is one standard deviation of Other.
	Error Blocks
	// Allowance is headroom to hold back while its meter or its weather is doubted. It is no part of the expected load.
	Allowance Blocks
	// Metered is the meter's last usable reading, for the interval that ended at MeteredAt.
	Metered   protocol.Watts
	MeteredAt protocol.Instant
	Heaters   []Heater
	Batteries []Battery
}

// Heater is the model and present state of one heating device and its house.
// Energy is electric and supposes that backup strips stay off.
type Heater struct {
	Slot grid.Slot
	// Heard is when its last report arrived, or zero. With none, it is taken to be at its setpoint.
	Heard protocol.Instant
	Mode  protocol.Mode
	Power protocol.Watts
	// For a silent device, Indoor is carried forward to now by the plan that it holds.
	Indoor, Setpoint protocol.CentiC
	// Deadband is the whole swing of its thermostat, centred on Setpoint.
	Deadband protocol.CentiC
	// NormalError and CapacityError are one standard deviation of Normal and of
	// Capacity, as shares of them. Both are about 0.3 for a home that is new.
	NormalError, CapacityError float32
	Walls                      Walls

	house    house
	plant    plant
	climate  *climate
	prospect *prospect // nil if it has no schedule and has not been upset
}

// Normal returns the mean draw that holds the setpoint of minute m, over a whole
// thermostat cycle. It includes strips if the compressor cannot keep up.
func (h *Heater) Normal(m protocol.Minute) protocol.Watts {
	return protocol.Watts(h.normal(m))
}

func (h *Heater) normal(m protocol.Minute) float32 {
	return h.plant.normal(h.house, h.SetpointAt(m), h.climate.at(m))
}

// Steady reports whether NoEvent is always Normal, and the setpoint is expected to hold.
func (h *Heater) Steady() bool { return h.prospect == nil }

// SetpointAt returns the resident's setpoint in minute m, in degrees, going by their schedule.
func (h *Heater) SetpointAt(m protocol.Minute) float32 {
	if h.Steady() {
		return celsius(h.Setpoint)
	}
	return h.prospect.setpoint[blockIndex(h.climate.start, m)]
}

// NoEvent returns the mean draw in minute m with no event. It differs
// from Normal for some hours after a power cut or a change of setpoint.
func (h *Heater) NoEvent(m protocol.Minute) protocol.Watts {
	if h.Steady() {
		return h.Normal(m)
	}
	return protocol.Watts(h.prospect.draw[blockIndex(h.climate.start, m)])
}

// NormalEnergy returns the sum of Normal over the minutes from one until another.
func (h *Heater) NormalEnergy(from, until protocol.Minute) protocol.WattHours {
	var wattMinutes float32
	for from < until {
		next := min(until, (from/BlockMinutes+1)*BlockMinutes)
		wattMinutes += h.normal(from) * float32(next-from)
		from = next
	}
	return protocol.WattHours(wattMinutes / 60)
}

// Capacity returns the watt-hours above Normal that warm the house by one degree
// in minute m. Drawing P, it warms by (P - Normal) / Capacity degrees an hour.
func (h *Heater) Capacity(m protocol.Minute) float32 {
	return h.plant.rated / (h.house.warming * h.plant.output(h.climate.at(m)))
}

// Leak returns the share of a debt that is forgiven each hour, because a cooler house loses less heat.
func (h *Heater) Leak() float32 { return h.house.warming * h.house.loss }

// Debt returns the energy above Normal that would bring the house back to its
// setpoint now. It is negative for a house that is warmer.
func (h *Heater) Debt() protocol.WattHours {
	return protocol.WattHours(celsius(h.Setpoint-h.Indoor) * h.Capacity(h.climate.start))
}

// Battery is the present state of one battery.
type Battery struct {
	Slot  grid.Slot
	Heard protocol.Instant // zero if never, and then its charge is unknown and given as zero
	Mode  protocol.Mode
	Power protocol.Watts
	// Resting is the charge that it would have now with no event. Reserve is its resident's.
	// For a silent battery, Stored is carried forward to now by the plan that it holds.
	Stored, Resting, Reserve protocol.WattHours

	household float32 // as a share of the section's other load
	section   *Outlook
	supply    *Blocks // nil if it rests
}

// Supply returns what it gives its home in minute m with no event, for its owner's own ends.
func (b *Battery) Supply(m protocol.Minute) protocol.Watts {
	if b.supply == nil {
		return 0
	}
	return b.supply[b.section.Block(m)]
}

// HomeLoad returns its home's expected load in minute m, less the heating device.
func (b *Battery) HomeLoad(m protocol.Minute) protocol.Watts {
	if b.section == nil {
		return 0
	}
	return protocol.Watts(b.household * float32(b.section.Other[b.section.Block(m)]))
}

func celsius(t protocol.CentiC) float32 { return float32(t) / 100 }

// climate is one zone's air in each block of an Outlook.
type climate struct {
	start   protocol.Minute
	air     [BlockCount]air
	outdoor [BlockCount]float32
}

func (c *climate) at(m protocol.Minute) air { return c.air[blockIndex(c.start, m)] }

// Outlook forecasts a feeder's section. An unknown feeder has no transformers.
func (m *Models) Outlook(feeder string, now protocol.Instant) *Outlook {
	return m.LaterOutlook(feeder, now, now)
}

// LaterOutlook is the Outlook that would be made at a later time, if nothing were heard until then.
func (m *Models) LaterOutlook(feeder string, now, later protocol.Instant) *Outlook {
	o := m.outlookOfParts(feeder, now, later)
	m.sumLoad(o, later.Minute())
	return o
}

// Survey is an Outlook that leaves out Load, which takes half of the time.
func (m *Models) Survey(feeder string, now protocol.Instant) *Outlook {
	o := m.outlookOfParts(feeder, now, now)
	o.Load = Blocks{}
	return o
}

// outlookOfParts forecasts each transformer and device. So far, Load has only the batteries.
func (m *Models) outlookOfParts(feeder string, now, later protocol.Instant) *Outlook {
	o := &Outlook{Start: later.Minute() - later.Minute()%BlockMinutes}
	s := m.section(feeder)
	if s == nil {
		return o
	}
	s.prepare(now)
	o.OverrideRate = s.overrides.rate()
	for age := range o.Passed {
		o.Passed[age], _ = s.passed.at(o.Start - protocol.Minute(age+1)*BlockMinutes)
	}
	o.Transformers = make([]Transformer, len(s.transformers))
	climates := make([]climate, len(s.zones))
	for i, z := range s.zones {
		climates[i] = z.climate(o.Start)
		o.Colder += protocol.CentiC(100 * z.colder / float32(len(s.zones)))
	}
	for i, t := range s.transformers {
		view := &o.Transformers[i]
		t.forecast(view, later, &climates[t.zone.index])
		for block, other := range view.Other {
			o.Other[block] += other
		}
	}
	heaters, size := make([]Heater, 0, s.deviceCount()), max(s.size(), 1)
	for i, t := range s.transformers {
		view, climate, first := &o.Transformers[i], &climates[t.zone.index], len(heaters)
		for _, slot := range t.slots {
			d := &m.devices[slot]
			if d.plant.kind == grid.Battery {
				view.Batteries = append(view.Batteries, d.battery(slot, o, view, size))
				continue
			}
			heaters = append(heaters, d.heater(slot, t.zone, climate, later.Minute()))
		}
		view.Heaters = heaters[first:len(heaters):len(heaters)]
	}
	return o
}

func (m *Models) sumLoad(o *Outlook, now protocol.Minute) {
	var heating [BlockCount]float32
	for i := range o.Transformers {
		heaters := o.Transformers[i].Heaters
		for j := range heaters {
			d := &m.devices[heaters[j].Slot]
			d.addNoEventLoad(&heating, &heaters[j], d.transformer.zone.deadband(), now)
		}
	}
	for block := range o.Load {
		o.Load[block] += o.Other[block] + protocol.Watts(heating[block])
	}
}

func (d *device) heater(slot grid.Slot, z *zone, climate *climate, now protocol.Minute) Heater {
	return Heater{
		Slot: slot, Heard: d.heard, Mode: d.Mode, Power: d.lastPower(),
		Indoor: d.indoor + protocol.CentiC(100*d.drift), Setpoint: d.setpoint, Deadband: protocol.CentiC(100 * z.deadband()),
		NormalError: d.normalError, CapacityError: d.capacityError,
		house: d.deepHouse(), plant: d.plant, climate: climate,
		Walls: d.describeWalls(), prospect: d.prospect(climate, now),
	}
}

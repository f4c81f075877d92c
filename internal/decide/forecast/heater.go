package forecast

import (
	"northmere.example/rebound/internal/decide/forecast/thermal"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// Heater is the model and present state of one heating device and its house.
// Power and energy are as a meter would see them, and suppose that backup strips stay off unless they alone heat it.
type Heater struct {
	Slot grid.Slot
	// Heard is when its last report arrived, or zero. With none, it is taken to be at its setpoint.
	Heard protocol.Instant
	Mode  protocol.Mode
	Power protocol.Watts
	// For a silent or Blind device, Indoor is carried forward to now by what it has drawn.
	Indoor, Setpoint protocol.CentiC
	// Deadband is the whole swing of its thermostat, centred on Setpoint.
	Deadband protocol.CentiC
	// Crest is the degrees above its setpoint that its own thermostat may heat it to.
	Crest float32
	// NormalError is one standard deviation of Normal, as a share of it. It is about 0.3 for a home that is new.
	NormalError float32
	Walls       Walls

	// Wanted is the setpoint that it will have after the cut. It is above Setpoint if the resident has turned down for it.
	Wanted protocol.CentiC
	// Sag is the degrees by which it would now be under its setpoint with no event, because its heater cannot keep up.
	Sag float32
	// Blind means that its temperature is not known. Indoor is then a guess, on the cold side.
	Blind bool
	// Disobeys means that a plan would not change its draw: it ignores plans, or it has stopped heating.
	Disobeys bool
	// Stopped means that it draws nothing however cold its house is, as when it is off at the unit.
	Stopped bool
	// Satisfied means that the room alone has left its thermostat not calling. One that resumes its own call stays off when it is freed.
	Satisfied bool
	// Cooling means that what it draws cools the house.
	Cooling bool
	// Setback is nil unless it takes timed holds.
	Setback *Setback

	house    thermal.House
	plant    thermal.Plant
	high     float32 // the degrees by which its house and its prospect aim above Setpoint
	scale    float32 // true watts for each that it reports
	trails   bool
	caps     caps
	climate  *climate
	prospect *prospect // nil if it has no schedule and has not been upset
	// sagging is what it will report in each block, if its strips will have to help.
	sagging *[BlockCount]float32
}

// Normal returns the mean draw that holds the setpoint of minute m, over a whole
// thermostat cycle. It includes strips if the compressor cannot keep up.
func (h *Heater) Normal(m protocol.Minute) protocol.Watts {
	return protocol.Watts(h.normal(m))
}

func (h *Heater) normal(m protocol.Minute) float32 {
	if h.sagging != nil {
		return h.scale * h.sagging[blockIndex(h.climate.start, m)]
	}
	return h.plant.Normal(h.house, h.SetpointAt(m)+h.high, h.climate.at(m))
}

// Steady reports whether NoEvent is always Normal times Trailing, and the setpoint is expected to hold.
func (h *Heater) Steady() bool { return h.prospect == nil }

// SetpointAt returns the resident's setpoint in minute m, in degrees, going by their schedule.
func (h *Heater) SetpointAt(m protocol.Minute) float32 {
	if h.Steady() {
		return celsius(h.Setpoint)
	}
	return h.prospect.setpoint[blockIndex(h.climate.start, m)] - h.high
}

// NoEvent returns the mean draw in minute m with no event. It differs
// from Normal for some hours after a power cut or a change of setpoint.
func (h *Heater) NoEvent(m protocol.Minute) protocol.Watts {
	if h.Steady() {
		return protocol.Watts(h.normal(m) * h.Trailing(m))
	}
	return protocol.Watts(h.scale * h.prospect.draw[blockIndex(h.climate.start, m)])
}

// Trailing returns a steady heater's draw with no event in minute m, as a share of Normal.
// When a wind rises, houses lose more heat at once, but their thermostats take an hour to follow.
func (h *Heater) Trailing(m protocol.Minute) float32 {
	if block := blockIndex(h.climate.start, m); h.trails && block < len(h.climate.trailing) {
		return 1 + h.climate.trailing[block]
	}
	return 1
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
	return h.plant.Rated / (h.house.Warming * h.plant.Output(h.climate.at(m)))
}

// Leak returns the share of a debt that is forgiven each hour, because a cooler house loses less heat.
func (h *Heater) Leak() float32 { return h.house.Warming * h.house.Loss }

// Debt returns the energy above Normal that would bring the house back to its
// setpoint now. It is negative for a house that is warmer.
func (h *Heater) Debt() protocol.WattHours {
	return protocol.WattHours(celsius(h.Setpoint-h.Indoor) * h.Capacity(h.climate.start))
}

// caps are what a heater needs of a plan, in watts.
type caps struct {
	least, full, strips float32
	// Only strips heat it now, or will once it is colder outdoors than lockoutAt.
	stripsOnly bool
	lockoutAt  float32
}

// StripsOnly reports whether only strips may heat it in minute m, for a lockout or emergency heat.
func (h *Heater) StripsOnly(m protocol.Minute) bool {
	return h.caps.stripsOnly || h.climate.outdoor[blockIndex(h.climate.start, m)] < h.caps.lockoutAt
}

// Running returns its mean draw flat out in minute m, defrosts included.
func (h *Heater) Running(protocol.Minute) protocol.Watts { return protocol.Watts(h.plant.Rated) }

// Thaw returns the mean draw of its strips in defrosts, flat out and under no cap.
func (h *Heater) Thaw() protocol.Watts { return protocol.Watts(h.plant.Thaw) }

// Cap returns the least cap under which it is sure to run flat out in minute m.
func (h *Heater) Cap(m protocol.Minute) protocol.Watts {
	if h.StripsOnly(m) {
		return protocol.Watts(h.caps.strips)
	}
	return protocol.Watts(h.caps.full)
}

// Least returns the least cap under which a modulating unit heats in minute m. It is zero for one that is on or off.
func (h *Heater) Least(m protocol.Minute) protocol.Watts {
	if h.StripsOnly(m) {
		return 0
	}
	return protocol.Watts(h.caps.least)
}

// Bend returns how much more heat each watt would give near no load than flat out, in minute m.
func (h *Heater) Bend(m protocol.Minute) float32 {
	if h.Least(m) == 0 {
		return 0
	}
	return h.plant.Bend
}

func (d *device) heater(slot grid.Slot, z *zone, climate *climate, now protocol.Minute) Heater {
	scale, b := d.scale(), d.build()
	h := Heater{
		Slot: slot, Heard: d.heard, Mode: d.Mode, Power: protocol.Watts(scale * float32(d.lastPower())),
		Blind: d.thermometer.Blind(), Disobeys: d.disobeys(), Cooling: d.conduct.cooling, Stopped: d.conduct.stopped && !d.energy.Unmeasured(),
		Indoor: d.cautiousIndoor(), Setpoint: d.setpoint, Wanted: max(d.setpoint, d.called), Deadband: protocol.CentiC(100 * z.deadband()),
		NormalError: d.normalError, Sag: d.sag(z.now), Crest: d.highestCrest(), Satisfied: d.satisfied,
		house: b.deep(), plant: d.plant.Times(scale), scale: scale, trails: d.trails(), climate: climate,
		Walls: b.describeWalls(), Setback: d.setback(climate), prospect: d.prospect(climate, now),
		caps: caps{least: d.leastCap(), full: d.fullCap(false), strips: d.fullCap(true), stripsOnly: d.unit.stripsOnly, lockoutAt: -unlimited},
	}
	if high := d.aimsHigh(); high != 0 {
		h.high, h.Setpoint, h.Sag = celsius(high), h.Setpoint-high, h.Sag+celsius(max(-high, 0))
		h.Wanted, h.Indoor, h.Walls.Temperature = h.Wanted-high, h.Indoor-max(high, 0), h.Walls.Temperature-max(high, 0)
	}
	if d.conduct.leftAlone() {
		h.house.Loss, h.prospect, h.Sag = 0, nil, 0
	} else if h.Steady() {
		h.sagging = d.stripsAhead(b, climate)
	}
	if d.unit.locksOut {
		h.caps.lockoutAt = d.unit.lockoutAt + lockoutMargin
	}
	return h
}

// sag returns how far below its setpoint a house settles, if its heater cannot keep up.
func (d *device) sag(a thermal.Air) float32 {
	sag := celsius(d.setpoint) - a.Balance - d.plant.Output(a)/d.house.Loss
	if d.plant.Strips > 0 {
		sag = min(sag, thermal.StripsSag)
	}
	// It takes a day or more to get there, so it is no colder than it was when last left alone.
	return max(min(sag, -d.shadow.offset), 0)
}

// watchCall follows the call for heat that a thermostat keeps under a cap, where its draw does not show it.
func (d *device) watchCall(plan *protocol.Plan) {
	limit, off := d.binding(plan), d.off(float32(d.Power))
	half, offset := d.transformer.zone.deadband()/2, d.temperature()-celsius(d.setpoint)
	switch {
	case offset <= -half:
		d.satisfied = false
	case limit == protocol.Free:
		d.satisfied = off
	case offset >= half || limit > 0 && off && offset > half/2:
		d.satisfied = true
	}
}

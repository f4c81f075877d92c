package forecast

import (
	"cmp"

	"northmere.example/rebound/internal/decide/intake"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// Sample is what measurement needs to know about one device at the last Tick.
type Sample struct {
	Reading
	Slot                      grid.Slot
	Device, Home, Transformer string
	// First is true of one device in each home.
	First   bool
	Kind    grid.Kind
	Battery bool
	// Waits means that it is an appliance, which takes back just what was withheld. House has that debt.
	Waits bool
	// Rated is its compressor's, heater's or inverter's draw, and Most includes backup strips.
	Rated, Most protocol.Watts
	// Running is what a heater draws while it runs. That is less than Rated if it modulates.
	Running float32
	// Rest is how long it stays off once its power is back, and KeepsCall says that it then calls for heat if it did before.
	Rest      protocol.Minute
	KeepsCall bool
	// Normal is its present mean draw with no event, and NormalError one standard deviation of that.
	Normal, NormalError float32
	// Unmodelled means that a heater is too new to have a Normal. It has one from the next Tick.
	Unmodelled bool
	// Doubt is how far Normal and the reduction may be out.
	Doubt Doubt
	// Luck is the part of Normal that comes of where its thermostat would be in its cycle just now.
	Luck float32
	// Phase is what Normal would gain by going wholly by that cycle. Alone means that no plan has lately moved the device from it.
	Phase float32
	Alone bool
	// Mirrored means that Normal comes from a mirror.
	Mirrored bool
	NoEvent  Course
	// Swing is the watt-minutes that take a house from its setpoint to the top of its deadband, and SwingError one standard deviation, as a share of that.
	Swing, SwingError float32
	House             House
	// Exchange and WallRate are as in Walls. Swing is then of the air alone.
	Exchange, WallRate float32
	// HomeLoad is what a battery would have to supply to cover its home, less the heater.
	HomeLoad protocol.Watts
	// SupplyLimit, if not zero, is the most that its owner lets it supply.
	SupplyLimit protocol.Watts
	// Heater is the one in a battery's home. Its Rated is zero if there is none.
	Heater Partner
	// Covers means that a battery's own programme supplies all that its home draws, whenever it supplies any.
	Covers bool
	// AwaitsCar means that a battery's baseline depends on what a silent charger has yet to say.
	AwaitsCar bool
	// Scale turns its watts and its baseline into true ones. It is zero if its draw is unknown, or is not for heating.
	Scale float32
	// Echoes is how many heat pumps report the meter that it does, if its home has several, and else zero.
	Echoes uint8
	// Shared says that its meter serves other heat pumps too, whether or not they report it.
	Shared bool
	// Twinned says that it has Echoes only as far as anyone can tell: units on one thermostat, each with its own meter, would report the same.
	Twinned bool
	// Need is what its normal draw is in proportion to, if it has Echoes and its room is still being learned, and else zero.
	Need float32
	// PerNeed is its mean draw over whole cycles, for each unit of Need.
	PerNeed float32
	// Own means that no plan has altered what it drew in the last minute, so that is its baseline.
	Own bool
	// Defiant means that it ignores plans, and Raised that its setpoint has been raised since an event was called.
	Defiant, Raised bool
	// DefiedAt is when it last ignored one, if it is Defiant.
	DefiedAt protocol.Minute
	// StoppedAt is when it was first seen idle though allowed to run, if it has since been found not to heat, and else zero.
	StoppedAt protocol.Minute
	// UnprovenAt is the same for one that is overdue to start, or heats with no draw. It is zero again once it has drawn.
	UnprovenAt protocol.Minute
	// TimedSince is when a car came that has been found to wait for a timer of its own, and else zero.
	TimedSince protocol.Minute
	// Cleared means that its room has shown that it obeyed, whatever its watts said.
	Cleared bool
	// Figures is what its own are worth, and StandIn what they are worth whatever its transformer's meter shows. That last bore them out at BorneOutAt.
	Figures, StandIn Figures
	BorneOutAt       protocol.Minute
	// MayBurnGas means that it is a relay whose figures are prompt, and that meter has missed more of them than it has shown.
	MayBurnGas bool
	// Lagged means that it seemed to have stopped, and then drew. Its figures may be late, or it may have come back from gas.
	Lagged bool
	// Thaw is its last, or nil.
	Thaw *Thaw
	// HousesRead is how far its transformer's house meters have been read, or zero.
	HousesRead protocol.Minute
	// Houses has those meters, or is nil. The next import changes it.
	Houses *intake.Billing
	// Protection would have withheld these shares of what plans just did, to keep the limits of its transformer and of its feeder.
	ForTransformer, ForFeeder float32
	// Dark means that its transformer's meter shows a power cut.
	Dark bool
	// Abilities are as it last declared. Started is when it or its hub last did start, or zero if it does not say.
	Abilities protocol.Abilities
	Started   protocol.Instant
	// ClockAhead is how far its clock is ahead of the dispatcher's, or below zero behind it. It is zero unless that is by minutes.
	ClockAhead protocol.Millis
}

// House is the state of a heater's house at its last report. The zero value means that it is not known.
type House struct {
	Known   bool
	Heating bool
	// Debt is the watt-minutes that would bring it to its setpoint. If it has walls, that is of the air alone.
	Debt float32
}

// Partner is the heater whose draw a battery may cover.
type Partner struct {
	Slot   grid.Slot
	Rated  protocol.Watts
	Normal float32
}

// drawsItsOwn reports whether a device's own draw is the best baseline for it. That of a heater with a slow cycle
// is not, though it has no plan: the planner may have passed it over because it was off.
func (d *device) drawsItsOwn(now protocol.Instant) bool {
	if d.timed != nil {
		return false
	}
	return d.use.own || d.mirrored() && d.mirror.same || (d.upkeep.used && !d.mirrored() || d.ungoverned() || d.conduct.lull.overdue) && d.undisturbed(now)
}

// raised reports whether its setpoint is above what it was when an event was called.
func (d *device) raised() bool { return d.called != 0 && d.setpoint > d.called }

// partner lumps a battery's share of its home's heaters into the first of them.
func (d *device) partner() (p Partner) {
	for heater := range d.heaters {
		if !heater.plant.Heats() {
			break
		}
		p.Slot = d.housemates.heaters[0]
		p.Rated += protocol.Watts(d.share() * heater.scale() * heater.plant.Rated)
		p.Normal += d.share() * heater.scale() * heater.normal
	}
	return p
}

// baseline returns the draw that a device's reduction is measured from, and the part of it that is luck.
func (d *device) baseline(now protocol.Instant) (watts, luck float32) {
	if !d.plant.Heats() {
		return d.shadowed, 0
	}
	if d.timed != nil {
		return d.shadowed, d.shadowed - d.normal
	}
	if d.mirrored() {
		return d.mirror.watts, d.mirror.watts - d.normal
	}
	if d.normal >= d.plant.Rated && d.undisturbed(now) {
		// It has no cycle to average over, and takes hours to sag as far as its strips.
		return d.shadowed, 0
	}
	if d.flatOut.count >= latelyMinutes {
		return d.flatOut.value, d.flatOut.value - d.normal
	}
	// The mean misses the swings that a street's cycles make together. The shadow has them,
	// but also the luck of each home's phase, and of its model, so it counts for little.
	const shadowWeight = 0.2
	mean := d.normal + d.inertia.on*d.plant.Rated
	if !d.shadow.moved && !d.house.Heavy() && !d.modulates() { // theirs have no shadow
		luck = shadowWeight * (d.shadowed - mean)
	}
	return mean + luck, luck
}

// housed reports whether it is a heater whose house has been fitted. One that was only just enrolled has none.
func (d *device) housed() bool { return d.plant.Heats() && d.house.Warming > 0 }

func (d *device) swing(z *zone) float32 {
	if !d.housed() {
		return 0
	}
	rise := d.house.Warming * d.plant.Output(z.now)
	if d.mirrored() && d.house.Heavy() {
		c := d.control(z.now)
		rise = c.RiseAt(d.plant.Rated)
	}
	return 60 * z.deadband() / 2 * d.plant.Rated / rise
}

func (d *device) exchanges() (air, walls float32) {
	if !d.plant.Heats() || !d.house.Heavy() {
		return 0, 0
	}
	if d.mirrored() {
		c := d.control(d.transformer.zone.now)
		return max(c.Exchange, 0), c.WallRate
	}
	return d.house.Exchange, 1 / d.transformer.zone.walls.likelyHours()
}

func (d *device) houseState(swing float32) House {
	if d.appliance != nil {
		return House{Known: true, Debt: 60 * max(d.appliance.model().behind(d), 0)}
	}
	if d.heard == 0 || !d.housed() {
		return House{}
	}
	swings := (celsius(d.setpoint) - d.temperature()) / (d.transformer.zone.deadband() / 2)
	return House{Known: true, Heating: float32(d.Power) > idleShare*d.plant.Rated, Debt: swings * swing}
}

// Samples visits each device of a feeder's section, transformer by transformer.
// The sample is reused between calls.
func (m *Models) Samples(feeder string, visit func(*Sample)) {
	s := m.section(feeder)
	if s == nil {
		return
	}
	s.prepareSites()
	var sample Sample
	for _, t := range s.transformers {
		m.describeSite(t, &sample)
		for _, slot := range t.slots {
			m.describe(slot, &sample)
			visit(&sample)
		}
	}
}

// Sample visits one device, wherever it is, and reports whether it is enrolled.
func (m *Models) Sample(slot grid.Slot, visit func(*Sample)) bool {
	if int(slot) >= len(m.devices) || m.devices[slot].transformer == nil {
		return false
	}
	var sample Sample
	t := m.devices[slot].transformer
	t.section.prepareSites()
	m.describeSite(t, &sample)
	m.describe(slot, &sample)
	visit(&sample)
	return true
}

func (m *Models) describeSite(t *transformer, sample *Sample) {
	sample.Transformer, sample.Dark = t.id, t.meter.state(m.swept.Start()) == MeterDark
	sample.ForTransformer, sample.ForFeeder = t.protected.share, t.section.protected.share
	if sample.HousesRead, sample.Houses = 0, nil; t.billing != nil {
		sample.HousesRead, sample.Houses = t.billing.newest, &t.billing.sums
	}
}

func (m *Models) describe(slot grid.Slot, sample *Sample) {
	d := &m.devices[slot]
	t := d.transformer
	sample.Reading, sample.Slot, sample.Battery = d.Reading, slot, d.plant.Kind.Supplies()
	sample.Device, sample.Home, sample.First, sample.Waits = d.id, d.home, d.first, d.appliance != nil
	sample.Kind, sample.ClockAhead = d.nameplate.Kind, d.clockAhead()
	sample.Rated, sample.Most = protocol.Watts(d.fullCap(d.unit.stripsOnly)), protocol.Watts(d.most())
	sample.Running = min(cmp.Or(d.unit.ran, d.plant.Rated), d.plant.Rated)
	sample.Rest, sample.KeepsCall = max(protocol.Minute(d.rest+0.5), 0), d.call.keeps
	sample.Normal, sample.Luck = d.baseline(m.swept.Start())
	sample.Unmodelled = d.plant.Heats() && d.sweptAt == 0 && d.normal == 0
	if sample.Phase, sample.Alone = 0, d.undisturbed(m.swept.Start()); d.plant.Heats() {
		sample.Phase = d.shadowed - sample.Normal
	}
	sample.Mirrored = d.plant.Heats() && d.mirrored()
	tardy := d.conduct.tardyAt != 0 || d.conduct.lingered && d.bearing.odds >= beliedOdds
	if sample.Defiant, sample.DefiedAt = d.conduct.defiedAt != 0, d.conduct.defiedAt; tardy {
		sample.Defiant, sample.DefiedAt = false, 0
	}
	if sample.Scale, sample.Own = d.paidScale(), d.drawsItsOwn(m.swept.Start()); d.unmeasured() || d.conduct.leftAlone() {
		sample.Scale = 0
	}
	if sample.Abilities, sample.Started = d.abilities, 0; d.At != 0 && d.uptime > 0 {
		sample.Started = d.At.Add(-d.uptime)
	}
	sample.Raised, sample.StoppedAt, sample.Echoes = d.raised(), d.conduct.stoppedAt(), d.sameMeter
	sample.Shared, sample.Twinned = d.standIn.why == intake.DeviceSharedMeter, d.twinned
	if sample.Need, sample.PerNeed = 0, 0; d.sameMeter > 0 && d.upkeep.hours < 2*hoursPerDay && !d.unit.stripsOnly {
		sample.Need = d.house.Loss * d.plant.Rated
		sample.PerNeed = d.normal / max(sample.Need, 1)
	}
	if share := d.provenShare(); share < 1 {
		sample.Normal, sample.Luck, sample.Phase, sample.Need = share*sample.Normal, share*sample.Luck, share*sample.Phase, share*sample.Need
	}
	sample.Figures, sample.StandIn, sample.BorneOutAt, sample.Thaw = d.figures(), d.ownFigures(), d.bearing.since, d.still.thaw
	sample.MayBurnGas = d.bearing.odds > leaningOdds && !d.bearing.slow && d.ownFigures() == Measured && d.relay()
	sample.Lagged = d.conduct.laggedAt != 0 && !tardy
	sample.UnprovenAt, sample.Cleared = d.unprovenAt(), !sample.Defiant && (d.inferred() || d.energy.Late() || d.conduct.besideAt != 0 || tardy || sample.Figures == Unmeasured)
	if sample.TimedSince = 0; sample.Waits {
		sample.TimedSince = d.appliance.car.timedSince()
	}
	sample.NormalError, sample.Doubt = d.normal*d.normalError, d.doubt()
	sample.NoEvent.device, sample.Swing = d, d.swing(t.zone)
	sample.Exchange, sample.WallRate = d.exchanges()
	sample.House, sample.SwingError = d.houseState(sample.Swing), d.capacityError
	sample.AwaitsCar = sample.Battery && d.awaitsCar(m.swept.Start())
	sample.SupplyLimit, sample.Covers = d.use.allowed, sample.Battery && d.covers()
	if sample.HomeLoad, sample.Heater = 0, (Partner{}); sample.Battery {
		sample.HomeLoad, sample.Heater = protocol.Watts(d.share()*d.household.or(1)*t.section.perHome), d.partner()
	}
}

// Allowed returns as much of a supply as a battery's owner allows.
func (s *Sample) Allowed(supply protocol.Watts) protocol.Watts {
	if s.SupplyLimit > 0 {
		return min(supply, s.SupplyLimit)
	}
	return supply
}

package forecast

import (
	"northmere.example/rebound/internal/decide/forecast/thermal"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// The house of a thermostat that takes timed holds is simulated twice: under its hold, and left alone. Errors in its model then
// largely cancel. Where run time shows what was drawn, each reading corrects both alike. See journal/timed-holds.md.

const (
	// echoMinutes is how long after a hold the two are kept apart.
	echoMinutes protocol.Minute = 12 * 60
	// correctionMinutes is about the time over which a correction is passed on.
	correctionMinutes = 8
	// airLag is how far a zone's air lags the weather, since it is learned from what thermostats did. A simulated one would lag it again.
	airLag protocol.Minute = 20
	// longestPast bounds the minutes that are remembered of a silence.
	longestPast = 24 * 60
)

// Phases are states of one house, spread through its thermostat's cycle.
type Phases [twinPhases]thermal.Phase

// simulated is such a house as minute at begins.
type simulated struct {
	at    protocol.Minute           `wire:"1"`
	held  [twinPhases]thermal.Phase `wire:"2,columns"`
	alone [twinPhases]thermal.Phase `wire:"3,columns"`
	// heldAt is when a hold or a raised setpoint last set the two apart.
	heldAt protocol.Minute `wire:"4"`
	// drawn stands for its lifetime watt-hours, and owed is what readings have shown beyond that.
	drawn float64 `wire:"5"`
	owed  float32 `wire:"6"`

	// past has the minutes before at, since its last reading or its last booking.
	past []simulatedMinute `wire:"-"`
}

// simulatedMinute is in watts. Held is what was drawn, before the correction that the others have.
type simulatedMinute struct{ alone, held, drawn float32 }

func (s *simulated) minute(m protocol.Minute) (simulatedMinute, bool) {
	if i := len(s.past) - int(s.at-m); i >= 0 && i < len(s.past) {
		return s.past[i], true
	}
	return simulatedMinute{}, false
}

// correct takes the mean watts that a reading has shown between two moments.
func (s *simulated) correct(from, until protocol.Instant, watts float32) {
	for m := max(from.Minute(), s.at-protocol.Minute(len(s.past))); m.Start() < until; m++ {
		if was, known := s.minute(min(m, s.at-1)); known {
			s.owed += (watts - was.held) * hours(min((m+1).Start(), until).Sub(max(m.Start(), from)))
		}
	}
}

// Air returns the mean temperature of the room.
func (p *Phases) Air() (mean float32) {
	for i := range p {
		mean += p[i].Air / twinPhases
	}
	return mean
}

// run lets some hours pass, and returns the mean draw.
func (p *Phases) run(c *thermal.Control, hours float32) (watts float32) {
	if c.Unit.Least > 0 && p[0] == p[1] { // a unit that modulates has no cycle
		watts = c.Run(&p[0], hours) / hours
		for i := range p {
			p[i] = p[0]
		}
		return watts
	}
	for i := range p {
		watts += c.Run(&p[i], hours) / (hours * twinPhases)
	}
	return watts
}

// timedControl returns the house and its thermostat, less the weather.
func (d *device) timedControl() thermal.Control {
	z, kW := d.transformer.zone, d.plant.Rated/1000
	c := thermal.Control{
		Body: thermal.Body{Warming: d.timedWarming() / kW, Loss: d.house.Loss * kW, Exchange: d.house.Exchange, WallRate: 1 / z.walls.hours()},
		Unit: thermal.Unit{Top: d.plant.Rated, Plate: d.plant.Rated, Strips: d.plant.Strips, Pumps: d.pumps()},
		Band: max(z.deadband(), 2*d.timed.sinks), Sag: thermal.StripsSag,
	}
	if d.varies() {
		c.Unit.Least, c.Thaw = thermal.UsualLeast*d.nameplate.Rated, d.plant.Thawing(z.now)
	}
	return c
}

// timedWarming returns its house's Warming. Hours of a history hide light air, and can make it seem to store a hundred times as much.
// So until its readings have shown that, it is taken to store little.
func (d *device) timedWarming() float32 {
	const lightAir = 1500 // watt-hours a degree
	if d.varies() || d.timed.studied >= fewestChanges || d.capacityError < 2*wellKnown || d.plant.Kind == grid.Furnace {
		return d.house.Warming
	}
	return max(d.house.Warming, d.plant.Rated/lightAir)
}

// lot returns a number from 0 to 1. Steps of the golden ratio spread successive ones as evenly as can be.
func lot(n grid.Slot) float32 {
	const goldenStep = 0x9E3779B9
	return float32(uint32(n)*goldenStep>>16) / (1 << 16)
}

// startPhases begins a simulation from the room as it was last read. Each house takes another point in its cycle.
func (d *device) startPhases(c *thermal.Control, slot grid.Slot) (p Phases) {
	lot := lot(slot)
	p[0] = thermal.Phase{Air: c.Setpoint + c.Band*(lot-0.5), Walls: c.Setpoint, On: slot%2 == 0}
	if d.varies() {
		p[0] = c.Seen(min(celsius(d.indoor), c.Setpoint), min(celsius(d.indoor), c.Setpoint), d.normal, true)
		return Phases{p[0], p[0], p[0], p[0]}
	}
	c.Spread(p[:])
	for range int(lot * 60) {
		p.run(c, 1.0/60)
	}
	return p
}

// sweepTimed is sweepHeater for such a thermostat. While it is heard from, it also makes up its report.
func (d *device) sweepTimed(slot grid.Slot, now protocol.Instant, elapsed float32, plan *protocol.Plan) (alone float32) {
	z, s := d.transformer.zone, &d.timed.simulated
	if !d.silent(now) {
		d.At = now.Minute().Start()
	}
	d.followTwin()
	// Its bridge reports before the first reading, and the setpoint that was guessed until then is none that its resident has changed.
	if first := d.timed.readAt == 0; !first || len(d.timed.arrived) > 0 {
		if d.followSetpoint(now, elapsed, plan); first {
			s.at = 0
		}
	}
	d.transformer.section.scheduled = d.transformer.section.scheduled || d.habit != nil
	if d.raised() {
		d.disturbed = now
	}
	d.normal = d.plant.Normal(d.house, d.noEventSetpoint(), z.now)
	if d.followOutage(now.Minute() - 1) {
		d.transformer.section.unsaved.outages++
	}
	if d.housed() {
		d.simulate(slot, now.Minute(), plan)
	}
	d.takeReadings(now, plan)
	if !d.silent(now) {
		const kept = 2 * BlockMinutes
		since := min(d.timed.readAt.Minute(), d.sweptAt.Minute()-kept)
		s.past, d.Drawn = s.past[max(0, len(s.past)-int(s.at-since)):], protocol.WattHours(s.drawn)
	}
	last, _ := s.minute(s.at - 1)
	d.Power = protocol.Watts(last.drawn)
	return last.alone
}

// unseenVariance returns that of its true watts about the simulated ones. A meter that moves by this much is not at fault.
func (d *device) unseenVariance() float32 {
	running := min(d.normal, d.plant.Rated)
	variance := usualDefrost * d.plant.Strips * d.plant.Strips * running / d.plant.Rated
	if d.varies() {
		return variance + d.normalError*d.normalError*d.normal*d.normal
	}
	return variance + running*(d.plant.Rated-running)
}

// ahead is how a zone's balance temperature will change over the airLag after a minute.
type ahead struct {
	of     protocol.Minute
	change float32
}

func (z *zone) changeAhead(m protocol.Minute) float32 {
	if z.ahead.of != m {
		z.ahead = ahead{m, z.air(m+airLag).Balance - z.air(m).Balance}
	}
	return z.ahead.change
}

// simulate takes both houses on to a minute.
func (d *device) simulate(slot grid.Slot, now protocol.Minute, plan *protocol.Plan) {
	s, c, a := &d.timed.simulated, d.timedControl(), d.transformer.zone.now
	c.Balance, c.COP, c.Setpoint = a.Balance+d.transformer.zone.changeAhead(now), d.plant.Output(a), d.noEventSetpoint()
	// Phases that feel the same weather draw together, and a model that is still being learned moves them.
	const spreadEvery = 120
	if s.at == 0 || now-s.at > echoMinutes {
		s.alone, s.at, s.heldAt, s.past = d.startPhases(&c, slot), now-1, 0, nil
	} else if (now+protocol.Minute(slot))%spreadEvery == 0 && now-s.heldAt > echoMinutes && d.twin == nil && !d.varies() {
		c.Spread(s.alone[:])
	}
	if now-s.heldAt > echoMinutes {
		s.held = s.alone
	}
	for ; s.at < now; s.at++ {
		own := c
		if own.Setpoint = celsius(d.setpoint); plan != nil && d.Mode != protocol.ModeOverride && d.conduct.defiedAt == 0 {
			own.Setpoint -= celsius(plan.Hold.At(s.at))
		}
		if own.Setpoint != c.Setpoint {
			s.heldAt = s.at
		}
		m := simulatedMinute{alone: (*Phases)(&s.alone).run(&c, 1.0/60)}
		if m.held = m.alone; s.at-s.heldAt <= echoMinutes {
			m.held = (*Phases)(&s.held).run(&own, 1.0/60)
		} else {
			s.held = s.alone
		}
		correction := min(max(60*s.owed/correctionMinutes, -min(m.held, m.alone)), d.plant.Most()-m.held)
		m.alone, m.drawn = m.alone+correction, m.held+correction
		s.owed, s.drawn = s.owed-correction/60, s.drawn+float64(m.drawn)/60
		s.past = append(s.past[max(0, len(s.past)+1-longestPast):], m)
	}
}

// Withheld returns the watts that a hold has kept from a Timed thermostat in minute m, as far as its simulation remembers.
func (c *Course) Withheld(m protocol.Minute) float32 {
	if c.device == nil || c.device.timed == nil {
		return 0
	}
	s := &c.device.timed.simulated
	was, _ := s.minute(min(m, s.at-1))
	return was.alone - was.drawn
}

// Setback is the house of a Timed thermostat, for trying holds on. It shares nothing that will change.
type Setback struct {
	// Held is the house as it is now, and Alone as it would be with no hold.
	Held, Alone Phases
	// Falls is the degrees by which its room falls under any setpoint before it starts.
	Falls float32

	control thermal.Control
	plant   thermal.Plant
	scale   float32
	climate *climate
}

// setback returns nil unless the device is such a thermostat, and has been simulated.
func (d *device) setback(climate *climate) *Setback {
	if d.timed == nil || d.timed.simulated.at == 0 {
		return nil
	}
	s := &Setback{Held: d.timed.simulated.held, Alone: d.timed.simulated.alone, control: d.timedControl(), plant: d.plant, scale: d.scale(), climate: climate}
	s.control.Setpoint, s.Falls = celsius(d.setpoint), s.control.Band/2
	return s
}

// Run takes a house through some minutes from m, with its setpoint lowered by an offset, and returns its mean draw in kW.
func (s *Setback) Run(p *Phases, m, minutes protocol.Minute, offset protocol.CentiC) float32 {
	c, a := s.control, s.climate.at(m+airLag)
	c.Balance, c.COP, c.Setpoint = a.Balance, s.plant.Output(a), c.Setpoint-celsius(offset)
	return s.scale * p.run(&c, float32(minutes)/60) / 1000
}

// Modulates reports whether its unit has no cycle.
func (s *Setback) Modulates() bool { return s.control.Unit.Least > 0 }

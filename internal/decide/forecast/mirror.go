package forecast

import (
	"northmere.example/rebound/internal/decide/forecast/thermal"
	"northmere.example/rebound/protocol"
)

// mirror is a house as it would be with no plan, run beside the real one. It is the baseline of a house with walls, or whose heater
// modulates: those take hours to follow a change, so their normal draw will not do. Whatever warms or cools the real house beyond its
// model is given to the mirror too. So sun, wind and a wrong loss cancel, and only the heat that the house stores has to be known.
type mirror struct {
	tracker thermal.Tracker `wire:"1"`
	// phases are spread through the thermostat's cycle, so that their mean has the swings that a street makes together, without any one's luck.
	phases [twinPhases]thermal.Phase `wire:"2,columns"`
	// spreadAt is when they last were. It is zero until the zone's houses are known well enough to run them.
	spreadAt protocol.Minute `wire:"3"`
	// watts is what they drew in the last minute.
	watts float32 `wire:"4"`
	// same says that no plan has set the house apart from it. That is only said of a unit that modulates, whose draw has no luck in it.
	same bool `wire:"5"`
	// warmth is the house's own free heat when it was last left alone, in degrees, and chill the degree-hours that it has since lost beyond that.
	warmth float32 `wire:"6"`
	chill  float32 `wire:"7"`

	// sag is how far below the setpoint its strips join in, and top its main stage's draw flat out, once they have been seen.
	sag mean    `wire:"8"`
	top float32 `wire:"9"`
	// at is the time of the last report that it has taken, and last the rest of that.
	at       protocol.Instant `wire:"10"`
	last     mirroredReport   `wire:"-"`
	surprise float32          `wire:"-"`
	// lately is the mean of watts over latelyMinutes.
	lately mean `wire:"11"`
}

const latelyMinutes, stripsHoldWithin = 15, 0.15 // degrees

// needsMirror reports whether the device should have a mirror. It keeps one until that shows it to be a plain house after all.
func (d *device) needsMirror() bool {
	const fewestLessons = 4
	if d.conduct.leftAlone() || d.energy.Unmeasured() || d.inferred() || d.timed != nil {
		return false
	}
	m := d.mirror
	if d.audited() && !d.steers() && !d.seesFinely() && len(d.diary.pages) >= provenPages && !d.transformer.zone.audit.Walled(&d.diary.own, m != nil) {
		return false
	}
	return d.steers() || d.house.Heavy() && d.lessons >= fewestLessons || m != nil && !m.plain()
}

// mirrored reports whether the device has a mirror that can give its baseline. It cannot if the heater's watts do not explain the room.
func (d *device) mirrored() bool {
	const mostMisfit = 0.5
	m := d.mirror
	if m == nil || d.steers() {
		return m != nil
	}
	return m.spreadAt != 0 && !m.plain() && (m.tracker.Misfit < mostMisfit || !m.tracker.Proven() || !d.feedsMirror())
}

// plain reports whether the house has shown that it warms and cools as one.
func (m *mirror) plain() bool {
	return m.tracker.Proven() && !thermal.House{Exchange: m.tracker.Exchange}.Heavy()
}

// steers reports whether the heater chooses its power. Unlike modulates, it need not be sure: a mirror that takes
// an on-off unit for one still has the right mean draw.
func (d *device) steers() bool {
	return d.modulates() || d.pumps() && d.unit.least < (1-sameLevel)*d.unit.most
}

// control returns the house and its thermostat, in the given forecast. A house whose sensor is dead goes by its zone's weather.
func (d *device) control(a thermal.Air) thermal.Control {
	c, z := d.trackedControl(a), d.transformer.zone
	if d.audited() {
		c.Body, c.Frost, c.Thaw = d.auditedBody(), 0, d.thaw() // its compressor is reckoned to give heat in defrosts too
		c.Balance += d.thawOverstated(d.transformer.zone.now) / c.Loss
	} else if !d.tracked() {
		c.Balance, c.COP = z.now.Balance, z.now.COP
	}
	return c
}

// trackedControl is control by the house's tracker alone.
func (d *device) trackedControl(a thermal.Air) thermal.Control {
	m, z := d.mirror, d.transformer.zone
	c := thermal.Control{
		Body: m.tracker.Body(&z.mirrors.crowd, a), Unit: d.mirroredUnit(), Setpoint: d.noEventSetpoint(), Band: z.deadband(),
		Sag: m.sag.or(z.mirrors.sag.or(thermal.StripsSag)),
	}
	if d.tracked() && d.pumps() {
		c.Frost, c.Thaw = d.frost(false).share(), d.thaw()
	}
	return c
}

// runMirror takes the mirror through the hours since the last sweep.
func (d *device) runMirror(now protocol.Instant, hours float32, a thermal.Air) {
	m, c, alone := d.mirror, d.control(a), d.undisturbed(now)
	m.same = m.same && alone
	if m.spreadAt == 0 && (alone || m.phases[0].Air == 0) {
		m.phases[0], m.watts, m.same = d.seenPhase(&c), d.normal, alone && d.steers()
		if alone {
			m.watts = d.recentPower()
		}
	}
	if m.spreadAt == 0 && !d.transformer.zone.mirrors.crowd.Known && !d.audited() && (!d.tooCoarse() || d.thermometer.Step == 0) {
		m.watts += (d.normal - m.watts) * min(hours, 1)
		return
	}
	if m.spreadAt == 0 || d.spreadIsDue(now) {
		d.spreadPhases(&c, now.Minute())
	}
	m.run(d.unlessResting(&c, now.Minute()-1), hours)
	if d.feedsMirror() {
		d.passOnSurprise(&c, hours, alone)
	}

	const caughtUp = 0.03 // degrees
	_, walls := m.tracker.Temperatures()
	debt := m.phases[0].Walls - walls
	m.same = alone && d.steers() && (m.same || max(debt, -debt) < caughtUp || now.Sub(d.disturbed) > echoLasts)
	if m.same && now.Sub(d.At) < protocol.OneMinute && (d.feedsMirror() || d.audited()) {
		seen := d.seenPhase(&c)
		for i := range m.phases {
			m.phases[i] = seen
		}
	}
}

func (m *mirror) run(c *thermal.Control, hours float32) {
	const longest = 2.0 / 60
	steps := 1 + int(hours/longest)
	for range steps {
		var energy float32
		for i := range m.phases {
			energy += c.Run(&m.phases[i], hours/float32(steps))
		}
		if hours > 0 {
			m.watts = energy / twinPhases * float32(steps) / hours
		}
	}
}

// passOnSurprise gives the mirror what the house has gained or lost beyond its model. Under a plan it passes on no more of a loss than
// shade or a draught could bring to one house, or else an open window would earn pay.
func (d *device) passOnSurprise(c *thermal.Control, hours float32, alone bool) {
	const mostDegrees, mostChill = 6, 6 // degree-hours, which two defrosts do not reach
	m, leak := d.mirror, c.Warming*c.Loss
	warmth := m.tracker.Warmth(&d.transformer.zone.mirrors.crowd)
	if alone || !m.tracker.Proven() {
		m.warmth, m.chill = warmth, 0
	} else {
		m.chill = max(m.chill+(m.warmth-warmth-mostDegrees)*hours-m.surprise/leak, 0)
	}
	withheld := max(m.chill-mostChill, 0)
	for i := range m.phases {
		m.phases[i].Air += m.surprise + withheld*leak
	}
	m.chill, m.surprise = m.chill-withheld, 0
}

// spreadPhases spaces the phases out, unless an upset has lately brought them together.
func (d *device) spreadPhases(c *thermal.Control, now protocol.Minute) {
	m := d.mirror
	if m.spreadAt = now; !d.echoes(now) || d.steers() {
		c.Spread(m.phases[:])
		return
	}
	for i, p := range d.twinAt(now-1, c.Setpoint).phases {
		m.phases[i] = thermal.Phase{Air: p.indoor, Walls: p.walls, On: p.on}
	}
}

func (d *device) echoes(now protocol.Minute) bool {
	return d.twin != nil && now <= d.twin.settledAt+twinTrusted/2
}

// spreadIsDue reports whether to space the phases out again. They feel the same draughts, which draws them together within hours.
func (d *device) spreadIsDue(now protocol.Instant) bool {
	const every = 120 // minutes
	m := now.Minute()
	// Spreading makes a small stir of its own, so houses take it at scattered minutes.
	mine := (m+protocol.Minute(d.mirror.phases[0].Air*1e4))%every == 0
	young := !d.mirror.tracker.Proven() && m%lessonMinutes == 0 // each fit changes its cycle
	return (young || mine && m-d.mirror.spreadAt > every) && !d.steers() && !d.echoes(m)
}

// seenPhase returns the state that the real house is in.
func (d *device) seenPhase(c *thermal.Control) thermal.Phase {
	air, walls := d.mirror.tracker.Temperatures()
	power := d.mirror.last.power
	if m := d.mirror; d.audited() && !d.seesFinely() && m.spreadAt != 0 {
		air, walls = m.phases[0].Air, m.phases[0].Walls // its draw says more than its sensor
	}
	// Strips hold a room at one temperature. A mirror that began a reading's error from that would run them flat out, or not at all.
	if held := c.Setpoint - c.Sag; c.Unit.Strips > 0 && max(air-held, held-air) <= stripsHoldWithin {
		air = held
	}
	if c.Unit.Strips > c.Unit.Top && power > c.Unit.Strips {
		power -= c.Unit.Strips
	}
	return c.Seen(air, walls, power, !d.off(power))
}

// mirrorPowerCut takes the mirror through a power cut that it has only now heard of, and on to a minute.
// It has been run meanwhile as if there were none, which left it much as it was.
func (d *device) mirrorPowerCut(now protocol.Minute) {
	m, z := d.mirror, d.transformer.zone
	if m == nil || m.spreadAt == 0 || now-d.PowerBackAt > twinLife {
		return
	}
	c := d.control(z.forecastAir(now))
	dark := c
	dark.Unit, dark.Thaw, dark.Balance = thermal.Unit{}, 0, c.Balance-usualGain // the appliances are off too
	m.run(&dark, float32(min(min(d.PowerBackAt, now)-d.PowerCutAt, longestChill))/60)
	for i := range m.phases {
		m.phases[i].On = m.phases[i].On && d.call.keeps
	}
	for at := d.PowerBackAt; at < now; at++ {
		m.run(d.unlessResting(&c, at), 1.0/60)
	}
}

// unlessResting takes the heater away in a minute in which its compressor rests after a power cut.
func (d *device) unlessResting(c *thermal.Control, m protocol.Minute) *thermal.Control {
	if m >= d.poweredSince+protocol.Minute(d.rest+0.5) {
		return c
	}
	return &thermal.Control{Body: c.Body, Setpoint: c.Setpoint, Band: c.Band}
}

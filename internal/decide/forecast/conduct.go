package forecast

import (
	"northmere.example/rebound/internal/decide/intake"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

const (
	// defiantMinutes running above its cap cannot be a slow clock, or a compressor's least run.
	defiantMinutes = 8
	// obedientMinutes held while cold win trust back. So does retryAfter, since one that is not counted on gets few plans.
	obedientMinutes, retryAfter protocol.Minute = 30, 7 * 24 * 60
	// unusedMinutes of a turn, beyond its compressor's rest, show that its cap is too low.
	unusedMinutes, usualRest = 3, 5
	// A heater has stopped if it leaves a cold house for coldMinutes, or skips the heat of idleSwings whole deadbands.
	coldMinutes, idleSwings = 20, 3
	// overstated is how many times its true draw a device's own figure may be.
	overstated = 1.5
	// besideLasts is how long a draw that did not heat its room is expected again.
	besideLasts protocol.Minute = 12 * 60
	// coolingWeather is the outdoor temperature below which nothing is taken to be cooling.
	coolingWeather = 12
)

// conduct is whether a device does what its thermostat and its plan call for.
type conduct struct {
	// defiedAt is when it last ignored a plan, drawing defiance where that said allowed. It is zero if it is trusted to obey.
	defiedAt protocol.Minute `wire:"1"`
	defiance float32         `wire:"2"`
	allowed  float32         `wire:"3"`
	stopped  bool            `wire:"4"` // it no longer heats with electricity
	cooling  bool            `wire:"5"`
	// startsAt is about the degrees from its setpoint at which it starts when left alone, or zero.
	startsAt float32 `wire:"420"`
	lull     lull    `wire:"490"`
	// besideAt is when it last drew defiance above its cap while its room went without, or zero.
	besideAt protocol.Minute `wire:"760,since5"`
	// wentWithout says that a plan has held it off in a room that called for heat, since it last ignored one.
	wentWithout bool `wire:"761,since5"`
	// lingered says that its draws above its caps have all come soon after those began, and tardyAt is when it then last went without.
	lingered bool            `wire:"770,since5"`
	tardyAt  protocol.Minute `wire:"771,since5"`
	// laggedAt is when it last seemed to have stopped, and then drew within a lag of being let run.
	laggedAt protocol.Minute `wire:"3400,since7"`

	// Each counts the minutes running for which something has been so.
	defiantFor, obedientFor, unusedFor, idleFor, coldFor, lateFor, mutedFor protocol.Minute `wire:"-"`
	// skipped is the degrees that the house would have lost since it last drew.
	skipped float32 `wire:"-"`
	warmth  warmth  `wire:"-"`
	alibi   alibi   `wire:"-"`
}

// leftAlone reports whether its draw is not that of heating.
func (c *conduct) leftAlone() bool { return c.stopped || c.cooling }

// overdraws reports whether it draws above its caps. A draw that heats nothing and soon ends is only an old figure.
func (c *conduct) overdraws() bool { return c.defiedAt != 0 || c.besideAt != 0 && !c.lingered }

// count adds a minute to a run, or ends it.
func count(run *protocol.Minute, goesOn bool) protocol.Minute {
	if *run++; !goesOn {
		*run = 0
	}
	return *run
}

// judge takes a minute in which the device defied its plan, plainly obeyed it, or neither.
func (c *conduct) judge(now protocol.Minute, defies, obeys bool, power, allowed float32) {
	if count(&c.defiantFor, defies) >= defiantMinutes {
		c.defy(now, power, allowed)
	}
	if count(&c.obedientFor, obeys) >= obedientMinutes || now-c.defiedAt > retryAfter {
		c.defiedAt = 0
	}
}

func (c *conduct) defy(now protocol.Minute, power, allowed float32) {
	c.defiedAt, c.defiance, c.allowed, c.wentWithout = now, power, allowed, false
}

// binding returns the cap that a device should have been keeping to in the last minute, or Free.
func (d *device) binding(plan *protocol.Plan) protocol.Watts {
	if plan == nil || d.Mode != protocol.ModePlan && d.Mode != protocol.ModeNormal {
		return protocol.Free
	}
	return plan.Caps.At(d.At.Minute())
}

// watchConduct compares a heater's draw with its plan and its house.
func (d *device) watchConduct(now protocol.Instant, plan *protocol.Plan) {
	c, z, power, limit := &d.conduct, d.transformer.zone, float32(d.Power), d.binding(plan)
	off, capped, offset := d.off(power), limit != protocol.Free, d.temperature()-celsius(d.setpoint)
	cold := offset < -z.deadband()
	over := capped && !off && power > overstated*float32(limit)
	if over {
		c.lingered = d.lateness.lingers() && (c.lingered || c.defiedAt == 0 && c.besideAt == 0)
	}
	if over && d.hasAlibi() {
		d.clear(now.Minute(), power, float32(limit))
		return
	}
	if now.Minute()-c.besideAt > besideLasts {
		c.besideAt = 0
	}
	c.judge(now.Minute(), over && c.besideAt == 0 || over && d.seenWarming(), limit == 0 && off && cold, power, float32(limit))
	c.wentWithout = c.defiedAt != 0 && (c.wentWithout || limit == 0 && off && c.idleFor >= coldMinutes && offset < -z.deadband()/2-offsetStep)
	d.watchTardiness(now.Minute())
	unseen := limit > 0 && off && (cold || d.Drawn == 0) && d.seenWarming()
	if count(&c.mutedFor, unseen) >= defiantMinutes && c.idleFor >= coldMinutes && d.seesFinely() && !d.inferred() {
		d.infer(intake.DeviceNoMeter, now.Minute())
		return
	}
	d.watchTurn(now, plan, float32(limit), off, cold && d.seenCold() && !unseen)

	started := !off && c.idleFor > 0
	free := !capped && d.Mode != protocol.ModeFallback && (plan != nil || d.Mode != protocol.ModePlan) // a restore may have lost its plan
	count(&c.idleFor, off)
	d.watchLateStart(now.Minute(), off)
	d.watchLull(now.Minute(), off, limit == 0)
	usual := d.usualHouse()
	if c.skipped += usual.Warming * usual.Loss * (celsius(d.setpoint) - z.now.Balance) / 60; !off || !free || offset > z.deadband() || d.livesOnWalls() {
		c.skipped = 0
	}
	const longestRest = 120 // minutes; a heavy house's walls can keep it warm for an hour
	skips := c.idleFor > longestRest && c.skipped > idleSwings*z.deadband()*usual.Heft(z.walls.hours())
	if started && d.undisturbed(now) && d.seesFinely() && offset < 0 {
		c.startsAt = min(offset, (c.startsAt+offset)/2)
	}
	neglects := count(&c.coldFor, free && off && offset < d.neglectedAt() && d.normal > 0) >= coldMinutes
	otherwise := d.heatedOtherwise(usual.Loss, limit == 0)
	c.stopped = off && (c.stopped || skips || otherwise || neglects && !d.thermometer.Blind())
	late := free && off && offset < min(c.startsAt, -z.deadband()/2)-d.step() && d.thermometer.Step != 0 && !d.thermometer.Blind()
	c.lull.overdue = count(&c.lateFor, late) >= coldMinutes || c.lull.overdue
	// With no total at all, it is likelier to lack a meter than to burn gas. If its past had no draw either, other load has it already.
	if otherwise && off && d.energy.Drawn.Total == 0 && !d.inferred() && (d.upkeep.heat > 0 || d.upkeep.hours < hoursPerDay) {
		d.infer(intake.DeviceNoMeter, now.Minute())
	}

	switch outdoor := z.forecastAt(now.Minute()); {
	case d.nameplate.Kind != grid.HeatPump && d.nameplate.Kind != grid.Furnace || outdoor < coolingWeather:
		c.cooling = false
	case outdoor > celsius(d.setpoint):
		c.cooling = true
	case started && d.undisturbed(now) && !d.thermometer.Blind():
		c.cooling = offset > 0
	}
}

// clear takes word that a heater's room is going without the heat that its watts claim. So it obeys, and must keep its turns.
func (d *device) clear(now protocol.Minute, power, allowed float32) {
	c := &d.conduct
	c.defiedAt, c.defiantFor = 0, 0
	switch {
	case d.inferred():
	case d.energy.Counted():
		c.besideAt, c.defiance, c.allowed = now, power, allowed
	default:
		d.infer(intake.DeviceAveragedPower, now)
	}
}

// chilled reports whether its room is colder than its thermostat would have let it be.
func (d *device) chilled() bool {
	z := d.transformer.zone
	return d.seenCold() && d.temperature() < celsius(d.setpoint)-z.deadband()-d.sag(z.now)
}

// unmeasured reports whether nothing tells what it truly draws.
func (d *device) unmeasured() bool {
	return d.energy.Unmeasured() || d.standIn.why == intake.DeviceNoMeter
}

// seenCold reports whether its sensor bears out that its house is cold. A reading that has never moved may be stuck, and what the model adds to it is a guess.
func (d *device) seenCold() bool {
	return !d.thermometer.Blind() && (d.thermometer.Step != 0 || celsius(d.indoor-d.setpoint) < -d.transformer.zone.deadband())
}

// watchTurn takes a turn that a cold house leaves unused as evidence that its cap is too low.
func (d *device) watchTurn(now protocol.Instant, plan *protocol.Plan, limit float32, off, cold bool) {
	u, c, rest := &d.unit, &d.conduct, protocol.Minute(d.rest)
	// A long rest may have passed before the turn began, and must not outlast every turn.
	unused := count(&c.unusedFor, limit > 0 && off && cold && !c.stopped)
	if unused > min(rest, usualRest)+unusedMinutes && c.idleFor >= rest+unusedMinutes && d.runFitted(plan, min(unused, c.idleFor-rest)) {
		u.refused, c.unusedFor = max(u.refused, limit), 0
	}
	switch running := !off && c.idleFor == 0; {
	case u.refused >= d.highestGuess():
		u.refused, c.stopped = 0, true
	case running && limit > 0 && limit <= u.refused:
		u.refused = 0
	case running && u.refused >= d.highestStage() && d.undisturbed(now):
		u.refused = 0 // it shows what it draws, so no guess is needed
	}
}

// runFitted reports whether its shortest run would have fitted its present turn some minutes ago. If not, the turn was too short, whatever its cap.
func (d *device) runFitted(plan *protocol.Plan, ago protocol.Minute) bool {
	now := d.At.Minute()
	for m := now; m <= now-ago+protocol.Minute(d.run)+1; m++ {
		if plan.Caps.At(m) == 0 {
			return false
		}
	}
	return true
}

// disobeys reports whether a plan cannot be counted on to change the device's draw.
func (d *device) disobeys() bool {
	return d.conduct.overdraws() || d.conduct.stopped || d.unmeasured() || d.ungoverned() || d.oddlyWarm() || d.clock.off != 0
}

// finding returns the worst that is wrong with a device.
func (d *device) finding() intake.Finding {
	const kW = 1000
	c, worst := &d.conduct, d.energy.Finding()
	found := func(is bool, reason intake.Reason, seen, expected float32) {
		if is && reason.Worse(worst.Reason) {
			worst = intake.Finding{Reason: reason, Seen: seen, Expected: expected}
		}
	}
	found(c.overdraws(), intake.DeviceIgnoresPlans, c.defiance/kW, c.allowed/kW)
	found(d.clock.off != 0, intake.DeviceWrongClock, 60*hours(max(d.clock.off, -d.clock.off)), 0)
	if !d.plant.Heats() {
		found(d.givesGridFlow(), intake.DeviceGridFlow, 0, 0)
		found(d.use.exports, intake.DeviceOtherProgramme, -float32(d.Power)/kW, max(float32(d.homeLoad), 0)/kW)
		return worst
	}
	sensor, scale := d.thermometer.Finding(), d.scale()
	draws, rated := d.plant.Rated*scale, d.nameplate.Rated
	const notable, wrong = 0.1, 1.3
	found(true, sensor.Reason, sensor.Seen, 0)
	found(true, d.standIn.why, 0, 0)
	found(d.aimsHigh() != 0, intake.DeviceOffsetSensor, celsius(d.aimsHigh()), 0)
	found(d.ungoverned(), intake.DeviceForeignSetpoint, celsius(d.setpoint), 0)
	found(c.stopped, intake.DeviceNotHeating, d.plant.Normal(d.house, celsius(d.setpoint), d.transformer.zone.now)/kW, 0)
	found(d.unit.running.count > 0 && max(scale-1, 1-scale) > notable, intake.DeviceEstimatesPower, d.plant.Rated/kW, draws/kW)
	found(!d.unit.stripsOnly && (draws > wrong*rated || draws < leastShare*rated/wrong), intake.DeviceWrongNameplate, draws/kW, rated/kW)
	return worst
}

// judgeDevice gives a device its standing. Each check has its own patience, so this has none.
func (d *device) judgeDevice(now protocol.Minute) {
	if f := d.finding(); f.Reason.Worse(intake.DeviceNoTemperature) {
		d.standing.Condemn(now, f)
	} else if f.Reason != intake.Sound {
		d.standing.Suspect(now, f)
		d.standing.Trust = intake.Suspect
	} else {
		d.standing = intake.Source{}
	}
}

// cost returns the watts of cut that are given up for doubt of a device.
func (d *device) cost() float32 {
	switch {
	case d.standing.Trust != intake.SetAside:
		return 0
	case d.appliance != nil:
		return d.normal
	case d.plant.Heats():
		return d.scale() * d.plant.Normal(d.house, celsius(d.setpoint), d.transformer.zone.now)
	}
	return d.household.or(1) * d.transformer.section.perHome
}

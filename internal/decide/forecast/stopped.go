package forecast

import (
	"cmp"

	"northmere.example/rebound/internal/decide/forecast/thermal"
	"northmere.example/rebound/internal/decide/intake"
	"northmere.example/rebound/protocol"
)

// warmth follows a house whose heater draws nothing, to tell whether something else heats it.
type warmth struct {
	// Since it last turned round, it has warmed by so many degrees in the minutes in which it was free to run. called says that it should then have.
	warmed, warmedFor float32
	called            bool
	last              float32 // its temperature
}

// lull is the time for which a heater has not run. It is saved, since it decides a credit hours later.
type lull struct {
	// from is when it was first seen idle though allowed to run, or zero. That it was off while held shows nothing.
	from protocol.Minute `wire:"1"`
	// seenAt and drawn are its last report's time and total.
	seenAt protocol.Instant   `wire:"2"`
	drawn  protocol.WattHours `wire:"3"`
	// overdue says that it has let its room fall below where thermostats start.
	overdue bool `wire:"760,since5"`
	// letRunAt is when a hold first ended, or zero.
	letRunAt protocol.Minute `wire:"3400,since7"`
	_        struct{}        `wire:"1790"`
	_        struct{}        `wire:"1791"`
	_        struct{}        `wire:"1792"`
}

// watchLull takes a new report. After a silence or a change of owner, its total shows whether it ran unseen.
func (d *device) watchLull(now protocol.Minute, off, held bool) {
	l := &d.conduct.lull
	gap := d.At.Sub(l.seenAt)
	unseen := gap > SilentAfter || gap > 0 && l.seenAt != d.sweptAt
	if !off || unseen && !d.off(float32(d.Drawn-l.drawn)/hours(gap)) {
		*l = lull{}
	}
	if off && (l.from != 0 || !held) {
		l.from, l.seenAt, l.drawn = cmp.Or(l.from, now), d.At, d.Drawn
		if l.letRunAt == 0 && !held && d.lateness.freedAt == now {
			l.letRunAt = now
		}
	}
}

// stoppedAt returns when the lull of a heater that has stopped began, or zero for one that has not stopped.
func (c *conduct) stoppedAt() protocol.Minute {
	if !c.stopped {
		return 0
	}
	return c.lull.from
}

// unprovenAt returns since when a heater has given cause to doubt that it has any draw to give up, or zero.
func (d *device) unprovenAt() protocol.Minute {
	switch {
	case d.standIn.why == intake.DeviceNoMeter:
		return 1 // it may never have had
	case d.conduct.lull.overdue:
		return d.conduct.lull.from
	}
	return 0
}

// livesOnWalls reports whether a house has lately been warmer. After a setback, its walls can hold it at the new setpoint for hours.
func (d *device) livesOnWalls() bool {
	return !d.thermometer.Blind() && d.wallTemperature()-celsius(d.setpoint) > d.transformer.zone.deadband()/2 && d.twin != nil
}

// neglectedAt returns the degrees from its setpoint by which a heater that works has surely started.
func (d *device) neglectedAt() float32 {
	const margin = 0.4
	half := d.transformer.zone.deadband() / 2
	// One that has never been seen to start may have a wide deadband, but that is soon crossed.
	if d.conduct.startsAt == 0 && d.conduct.lateFor < 2*coldMinutes || d.nameplate.Strips > 0 { // in a lockout it may wait for its strips
		return -thermal.StripsSag - half
	}
	return max(min(d.conduct.startsAt, -half)-margin, -thermal.StripsSag-half)
}

// heatedOtherwise reports whether a house that called for heat has warmed about as its heater would warm it, and that drew nothing.
// Sunshine and appliances can hold a house in cold weather, but seldom turn it round at that pace.
func (d *device) heatedOtherwise(loss float32, held bool) bool {
	const calls, leastRise, leastPace, leastLift, shortestRun = 0.4, 0.5, 0.7, 15, 10 // of a deadband; of the heater's pace; degrees; minutes
	c, z, indoor := &d.conduct.warmth, d.transformer.zone, celsius(d.indoor)
	calling := indoor <= celsius(d.setpoint)-calls*z.deadband()
	turning := calling && indoor < c.last
	if !held {
		c.warmed, c.warmedFor = c.warmed+indoor-c.last, c.warmedFor+1
	}
	// A house goes on warming for a while after its heater has stopped, and one that was not heard may have run.
	if c.last = indoor; turning || c.warmed <= 0 || d.conduct.idleFor < coldMinutes || d.At.Sub(d.sweptAt) > SilentAfter || d.thermometer.Blind() {
		c.warmed, c.warmedFor, c.called = 0, 0, calling
		return false
	}
	lift, rise := indoor-z.now.Balance, c.warmed-d.step()
	pace := d.house.Warming * max(d.plant.Output(z.now)-loss*lift, d.plant.Output(z.now)/4)
	return c.called && lift >= leastLift && c.warmedFor >= shortestRun && rise >= leastRise*z.deadband() && rise >= leastPace*pace*c.warmedFor/60
}

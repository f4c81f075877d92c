package forecast

import (
	"math"

	"northmere.example/rebound/internal/decide/intake"
	"northmere.example/rebound/protocol"
)

// A device is measured, or it is not. What is inferred about an odd one guides its plans, but pay asks only whether its own figures will do.

// Figures says what a device's own watts and totals are worth.
type Figures uint8

const (
	// Measured figures are the device's own, and nothing speaks against them.
	Measured Figures = iota
	// Unmeasured ones are late or averaged, or its transformer's meter does not bear them out.
	Unmeasured
	// Undrawn ones are a relay's, and prompt, and that meter has gone without them again and again, as when it calls on a gas furnace.
	Undrawn
)

// Thaw is a time for which a device repeated its figures, and the energy that its total then turned out to have counted.
type Thaw struct {
	From, Until protocol.Instant
	Drawn       protocol.WattHours
}

// stillness is for how long a device's figures have stood still.
type stillness struct {
	drawn protocol.WattHours `wire:"1"`
	power protocol.Watts     `wire:"2"`
	since protocol.Instant   `wire:"3"`
	// step is the watt-hours by which its total then moved, if it is coarse.
	step float32 `wire:"4"`
	// roomSince is when its room's reading last moved too.
	roomSince protocol.Instant `wire:"5"`
	room      protocol.CentiC  `wire:"6"`
	// flowing counts the reports running in which its total rose.
	flowing uint8 `wire:"-"`
	thaw    *Thaw `wire:"-"`
}

// watchStillness takes a report that was made some time after the last. An idle heater repeats its figures too,
// so a freeze shows only when it ends: the total then disagrees with the watts that stood.
func (d *device) watchStillness(r *protocol.Report, at protocol.Instant, during protocol.Millis) {
	const shortest, steadyFlow = 10 * protocol.OneMinute, 3
	s := &d.still
	rise, from := r.Drawn-s.drawn, s.since
	if rise == 0 && r.Power == s.power && from != 0 {
		if r.Indoor != s.room {
			s.room, s.roomSince = r.Indoor, at
		}
		return
	}
	// A report that is no later than the last is on a clock that was put back, and cannot say for how long.
	if stood := at.Sub(from) - during; from != 0 && during > 0 && stood >= shortest && (rise > 0 || rise == 0 && s.flowing == steadyFlow) {
		most := d.most()
		slack := most*hours(during+SilentAfter) + 2*s.step
		if s.step > most*hours(SilentAfter) { // one that moves by the hour has no usual step
			slack += intake.LargestStep(most)
		}
		off := float32(rise) - float32(s.power)*hours(stood)
		if max(off, -off) > slack+float32(s.power)*hours(stood)/4 && intake.PossibleEnergy(rise, protocol.Watts(most), at.Sub(from)) {
			if s.roomSince > from && at.Sub(s.roomSince) >= shortest && float32(rise) <= most*hours(at.Sub(s.roomSince)) && off > 0 {
				from = s.roomSince // it was only idle until then
			}
			s.thaw = &Thaw{From: from, Until: at, Drawn: rise}
			d.conduct.thaw(from.Minute())
		}
	}
	if s.flowing = min(s.flowing+1, steadyFlow); rise <= 0 || at.Sub(s.since) > SilentAfter {
		s.flowing = 0
	}
	s.drawn, s.power, s.since, s.step = r.Drawn, r.Power, at, d.energy.Drawn.Step
	s.room, s.roomSince = r.Indoor, at
}

// thaw drops the findings that came of figures which have stood still since some minute.
func (c *conduct) thaw(since protocol.Minute) {
	c.stopped, c.lull, c.defiantFor = false, lull{}, 0
	if c.defiedAt >= since {
		c.defiedAt = 0
	}
}

// bearing is what a transformer's meter has shown of the switches that one heater reported.
type bearing struct {
	// odds is the log of the odds that they are not made when they are reported. It is zero for a heater of which nothing is known.
	odds float32 `wire:"1"`
	// since is when they were last surely made.
	since protocol.Minute `wire:"2"`
	// slow says that its figures were slow to follow the last start or end of a hold.
	slow bool `wire:"3"`

	power, switched float32         `wire:"-"`
	switchedAt      protocol.Minute `wire:"-"`
}

const (
	// No switch counts for more than mostOdds, since a neighbour's appliance may switch at the same moment.
	mostOdds = 2.5
	// The odds stay between soundOdds and mostBeliedOdds, so that a heater which changes is found.
	soundOdds, beliedOdds, undrawnOdds, mostBeliedOdds = -3, 3.5, 8, 12
	// Sound heaters often come this far, by one neighbour's kettle.
	leaningOdds = 1
	// usualOdds are those of any heater, before its meter is asked.
	usualOdds = -2
)

// switches is what some heaters' reported switches are expected to do to the load that no device accounts for.
type switches struct {
	minute         protocol.Minute
	step, variance float32
	// squares is of the switches themselves. A meter's mean over a minute has only a part of each that falls in it.
	squares float32
}

// switchers has a transformer's switches in each of the last minutes.
type switchers [8]switches

func (s *switchers) in(m protocol.Minute) *switches {
	at := &s[int(m)%len(s)]
	if at.minute != m {
		*at = switches{minute: m}
	}
	return at
}

// expected returns what the heater's last switch does to that load, as far as the odds say.
func (b *bearing) expected() (step, variance float32) {
	unmade := float32(1 / (1 + math.Exp(-float64(b.odds+usualOdds))))
	return -unmade * b.switched, unmade * (1 - unmade) * b.switched * b.switched
}

// watchBearing takes a heater's new report. If a switch is reported and not made, the load that no device accounts for moves against it.
func (d *device) watchBearing(now protocol.Instant) {
	const prompt = 40 * protocol.Second
	b, t, m, l := &d.bearing, d.transformer, now.Minute(), &d.lateness
	if l.overFor >= vouchMinutes {
		b.slow = true
	} else if m-l.freedAt == vouchMinutes && l.heldFor == 0 {
		b.slow = !l.running || l.steadyFor > vouchMinutes
	}
	if b.switchedAt != 0 && m == b.switchedAt+3 { // the transformer's figures of this minute are yet to come
		b.weigh(t, m)
	}
	power := float32(d.energy.Power)
	if change := power - b.power; max(change, -change) >= leastSwitch && d.off(min(power, b.power)) {
		b.switched, b.switchedAt = change, m
		step, variance := b.expected()
		all := t.switchers.in(m)
		all.step, all.variance, all.squares = all.step+step, all.variance+variance, all.squares+change*change
		if now.Sub(d.At) > prompt || now.Sub(d.sweptAt) > protocol.OneMinute+prompt || d.comingBack(m) || d.energy.Estimated() || d.hasSibling() {
			b.switchedAt = 0
		}
	}
	b.power = power
}

// weigh asks the meter about the last switch, less what the other heaters' switches explain.
func (b *bearing) weigh(t *transformer, now protocol.Minute) {
	const leastStep, freedom = 200, 3 // watts; of a Student's t
	before, had := t.unreported.at(b.switchedAt - 1)
	after, has := t.unreported.at(now - 1)
	if !had || !has {
		return
	}
	step, own := b.expected()
	step += after - before
	usual := max(2*t.unreportedStep, leastStep)
	var others float32
	for m := b.switchedAt; m < now; m++ {
		step, others = step-t.switchers.in(m).step, others+t.switchers.in(m).variance
	}
	variance := usual*usual + max(others-own, 0) + (t.switchers.in(b.switchedAt-1).squares+t.switchers.in(now-1).squares)/3
	unlikely := func(step float32) float32 {
		return (freedom + 1) / 2 * float32(math.Log1p(float64(step*step/(freedom*variance))))
	}
	odds := min(max(unlikely(step)-unlikely(step+b.switched), -mostOdds), mostOdds)
	if odds > 0 && b.switched > 0 {
		odds /= 2 // a compressor may wait for some minutes after its relay has closed
	}
	if b.odds = min(max(b.odds+odds, soundOdds), mostBeliedOdds); b.odds == soundOdds {
		b.since = now
	}
}

// ownFigures returns what a device's figures are worth, going by its reports alone.
func (d *device) ownFigures() Figures {
	if why := d.standIn.why; why == intake.DeviceLateFigures || why == intake.DeviceAveragedPower {
		return Unmeasured
	}
	return Measured
}

// figures adds what its transformer's meter has shown. Only that can tell a heater which keeps each hold late from one whose figures are late.
func (d *device) figures() Figures {
	switch b := &d.bearing; {
	case d.ownFigures() != Measured:
		return d.ownFigures()
	case b.odds >= undrawnOdds && !b.slow && d.relay():
		return Undrawn
	case b.odds >= beliedOdds, (d.conduct.tardyAt != 0 || d.conduct.laggedAt != 0) && b.odds > soundOdds:
		return Unmeasured
	}
	return Measured
}

package forecast

import "northmere.example/rebound/protocol"

// keptCall says whether a thermostat goes on calling for heat after a power cut, as one with a battery or a bimetal does.
// Those that do not all come back at rest, and then switch together for hours.
type keptCall struct {
	keeps bool `wire:"1"`
	// shown is false if that is only what a neighbour did.
	shown bool `wire:"2"`
}

// unheardMinutes is how far from a power cut, or from the rest after it, a report still speaks for it.
const unheardMinutes = protocol.Minute(longestRestart / protocol.OneMinute)

// restedBy returns when a heater that calls for heat is sure to be running again, if its power came back in a minute.
func (d *device) restedBy(back protocol.Minute) protocol.Minute {
	const usualRest, slack = 5, 3
	return back + max(protocol.Minute(d.rest+0.5), usualRest) + slack
}

// watchInterruption notes a power cut that found a heater running, and reports whether that is news.
// What outlasts a restart of its software need not outlast a loss of power, so only a noted one counts.
func (d *device) watchInterruption() bool {
	before := d.interruptedUntil
	switch noted := d.PowerCutAt == d.notedCutAt; {
	case noted && d.ranIn != 0 && d.ranIn >= d.PowerCutAt-unheardMinutes && d.ranIn <= d.PowerCutAt:
		d.interruptedUntil = d.PowerBackAt
	case !noted || d.PowerCutAt > d.interruptedUntil:
		d.interruptedUntil = 0
	}
	if m := d.At.Minute(); !d.off(float32(d.Power)) {
		d.ranIn = m
	} else if m > d.restedBy(d.PowerBackAt)+unheardMinutes {
		d.ranIn = 0
	}
	return d.interruptedUntil > before
}

// watchReturn learns from a heater that was running when its power failed, and reports whether it learned anything new.
func (d *device) watchReturn(now protocol.Instant) bool {
	const margin = 0.15 // degrees
	if d.interruptedUntil == 0 {
		return false
	}
	m, on, rested := d.At.Minute(), !d.off(float32(d.Power)), d.restedBy(d.interruptedUntil)
	tooLate := m > rested+unheardMinutes
	if on || tooLate {
		d.interruptedUntil = 0
	}
	if tooLate || !on && m < rested {
		return false
	}
	if !d.undisturbed(now) || d.thermometer.Blind() || d.steers() || d.inferred() || d.conduct.leftAlone() {
		return false
	}
	// Outside its deadband, either kind does the same.
	offset := celsius(d.indoor - d.setpoint)
	if max(offset, -offset)+celsius(d.thermometer.Step)/2+margin > d.transformer.zone.deadband()/2 {
		return false
	}
	before := d.call
	d.setCall(keptCall{keeps: on, shown: true}, now.Minute())
	return d.call != before
}

// setCall takes effect on the last power cut too, since the twin has yet to be run through that.
func (d *device) setCall(call keptCall, now protocol.Minute) {
	changed := call.keeps != d.call.keeps
	if d.call = call; !changed {
		return
	}
	d.foreseen = nil
	if d.mirror != nil && d.mirror.spreadAt != 0 && d.echoes(now) && d.twin.at < d.twin.darkUntil && !d.steers() {
		c := d.control(d.transformer.zone.forecastAir(now))
		d.spreadPhases(&c, now)
	}
}

// guessCalls takes each thermostat that has shown nothing to be like the last before it that has, which keeps the kinds in proportion.
func (s *section) guessCalls(now protocol.Minute) {
	if !s.callsShown {
		return
	}
	s.callsShown = false
	var like keptCall
	for pass := range 2 { // the first finds whom the section's first homes follow
		for _, t := range s.transformers {
			for _, slot := range t.slots {
				if d := &s.models.devices[slot]; d.call.shown {
					like.keeps = d.call.keeps
				} else if pass > 0 && d.plant.Heats() {
					d.setCall(like, now)
				}
			}
		}
	}
}

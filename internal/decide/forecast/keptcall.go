package forecast

import "northmere.example/rebound/protocol"

// keptCall says whether a thermostat goes on calling for heat after a power cut, as one with a battery or a bimetal does.
// Those that do not all come back at rest, and then switch together for hours.
type keptCall struct {
	keeps bool `wire:"1"`
	// shown is false if that is only what a neighbour did.
	shown bool `wire:"2"`
}

// watchReturn learns from a heater that was running when its power failed, and reports whether it learned anything new.
func (d *device) watchReturn(now protocol.Instant) bool {
	const (
		usualRest, slack = 5, 3 // minutes
		margin           = 0.15 // degrees
	)
	ran, m, on := d.ranIn, d.At.Minute(), !d.off(float32(d.Power))
	rested, unheard := d.PowerBackAt+max(protocol.Minute(d.rest+0.5), usualRest)+slack, protocol.Minute(longestRestart/protocol.OneMinute)
	if on {
		d.ranIn = m
	} else if m > rested+unheard {
		d.ranIn = 0
	}
	if ran < d.PowerCutAt-unheard || ran > d.PowerCutAt || m > rested+unheard || !on && m < rested {
		return false
	}
	if d.PowerCutAt != d.notedCutAt {
		return false // what outlasts a restart of its software need not outlast a loss of power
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

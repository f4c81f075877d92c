package forecast

import (
	"northmere.example/rebound/internal/decide/intake"
	"northmere.example/rebound/protocol"
)

// A vendor's cloud may pass on watts and totals that are both some minutes old. A room cannot turn before its heater does, so that shows it.
// So does a transformer's meter that goes without what the figures claim.

const shortestLag, longestLag protocol.Minute = 2, 35

// lateness compares when a heater's own figures switch with when its room and its plan did.
type lateness struct {
	running bool // by its own watts
	// Each counts the minutes running for which something has been so.
	warmingFor, coolingFor, heldFor, overFor, steadyFor protocol.Minute
	// cooledInRun is the minutes of its present run in which its room has cooled.
	cooledInRun protocol.Minute
	// led counts the switches running that the room has made first, and followed those that it has not.
	led, followed protocol.Minute
	// freedAt is when its last hold ended, and vouched says that the meter has belied its present run.
	freedAt protocol.Minute
	vouched bool
}

// lingers reports whether a draw above its cap could be from before that cap.
func (l *lateness) lingers() bool { return max(l.heldFor, l.cooledInRun) <= longestLag }

// heatsElsewhere reports whether its room has been cooling while its watts said that it ran.
func (l *lateness) heatsElsewhere() bool {
	return l.running && min(l.steadyFor, l.coolingFor) >= defiantMinutes
}

// watchLateness takes a new report.
func (d *device) watchLateness(now protocol.Minute, plan *protocol.Plan) {
	l, running := &d.lateness, !d.off(float32(d.energy.Power))
	unbroken := d.At.Sub(d.sweptAt) <= SilentAfter
	lasted, overran, sees := l.steadyFor, l.overFor, unbroken && d.seesFinely()
	count(&l.steadyFor, unbroken && running == l.running)
	if was := l.heldFor; count(&l.heldFor, d.mayDraw(plan) < d.plant.Rated/overstated) < was {
		l.freedAt = now
	}
	count(&l.overFor, running && l.heldFor > 0 && float32(d.energy.Power) > overstated*d.mayDraw(plan))
	count(&l.warmingFor, sees && d.seenWarming())
	if cooling := count(&l.coolingFor, sees && d.seenCooling()) > 0; cooling || !running || d.inferred() {
		count(&l.cooledInRun, running && !d.inferred())
	}
	l.running = running
	if d.askMeter(now); l.steadyFor > 0 || !sees || d.standIn.why == intake.DeviceSharedMeter || d.standIn.why == intake.DeviceAveragedPower {
		return
	}
	lead := l.coolingFor
	if running {
		lead = l.warmingFor
	}
	led := lead >= shortestLag && lead <= min(longestLag, lasted) && !d.conduct.cooling
	// In a short cycle, a room that is slow to follow one switch seems to lead the next.
	if lasted >= coldMinutes {
		count(&l.led, led)
		count(&l.followed, lead == 0 && d.undisturbed(now.Start()))
	}
	// One stop is enough if a plan says when it was due, and no other unit could have been on its meter.
	due := !running && overran >= max(lead, defiantMinutes) && l.lingers() && !d.hasSibling()
	switch {
	case led && (due || l.led > 1):
		d.infer(intake.DeviceLateFigures, now)
	case l.followed > 2 && d.standIn.why == intake.DeviceLateFigures:
		d.believe()
	}
}

// askMeter turns to a stand-in if the transformer has not carried a draw above the heater's cap.
// After a turn it lets the figures finish first, since they have yet to count that turn's energy.
func (d *device) askMeter(now protocol.Minute) {
	l := &d.lateness
	if l.overFor > longestLag && d.standIn.why == intake.DeviceLateFigures {
		d.believe() // it was a neighbour that the meter spoke for
	}
	asked := l.overFor == vouchMinutes+1 && d.transformer.vouches(float32(d.energy.Power), now)
	l.vouched = (l.vouched || asked) && l.lingers() && !d.inferred() && !d.hasSibling() && d.conduct.besideAt == 0
	if l.vouched && (!l.running || now-l.freedAt > SettleMinutes) {
		d.infer(intake.DeviceLateFigures, now)
	}
}

// watchLateStart finds a heater that may only have seemed to leave its turn unused, because its figures had yet to show it.
// One that comes back from gas just then looks alike. A fine sensor shows a lag at the next switch.
func (d *device) watchLateStart(now protocol.Minute, off bool) {
	switch c := &d.conduct; {
	case !off && c.stopped && now-c.lull.letRunAt <= longestLag && !d.seesFinely():
		c.laggedAt = now
	case now-c.laggedAt > besideLasts:
		c.laggedAt = 0
	}
}

// watchTardiness tells a heater that keeps each hold late from one that ignores them. With a coarse or a late sensor and no prompt meter, nothing
// shows whether it is the heater that is late or only its figures. So it is not counted on, and is not measured.
func (d *device) watchTardiness(now protocol.Minute) {
	switch c := &d.conduct; {
	case c.wentWithout && c.lingered:
		c.tardyAt = now
	case !c.lingered || now-c.tardyAt > besideLasts:
		c.tardyAt = 0
	}
}

package forecast

import (
	"cmp"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// A report gives a setpoint, but not when it was set. That time decides whether a warm-up falls in a cut, and whether a
// raise came before a plan. So changes are saved promptly, and one that no server saw is dated by how far the room has got.

// changedAt returns when a heater's setpoint probably changed, between its last two reports.
func (d *device) changedAt(before, after float32) protocol.Minute {
	from, until := cmp.Or(d.sweptAt.Minute(), d.quietFrom), d.At.Minute()
	if from == 0 {
		return until
	}
	if d.sweptAt != 0 && d.At.Sub(d.sweptAt) <= SilentAfter {
		return d.At.Add(d.sweptAt.Sub(d.At) / 2).Minute()
	}
	from = min(max(from, until-twinLife), until)
	if d.thermometer.Blind() || !d.undisturbed(from.Start()) {
		return (from + until) / 2
	}
	way := (after - before) / max(after-before, before-after)
	edge := after - way*d.transformer.zone.deadband()/2
	arrived := way*(d.temperature()-edge) >= 0
	t := d.twinAt(from, before)
	t.retarget(after)
	for t.at < until && t.alive() && way*t.indoor() < min(way*d.temperature(), way*edge) {
		t.catchUp(d, t.at+1+(t.at-from)/8)
	}
	latest := max(until-(t.at-from), from)
	if arrived {
		return (from + latest) / 2
	}
	return latest
}

// indoor returns the mean of its phases' temperatures.
func (t *twin) indoor() (degrees float32) {
	for _, p := range t.phases {
		degrees += p.indoor / twinPhases
	}
	return degrees
}

// mirrorChange gives a mirror the hours for which it was run at a setpoint that had already changed. Those left it much as it was.
func (d *device) mirrorChange(now protocol.Minute, missed float32) {
	if m := d.mirror; m != nil && m.spreadAt != 0 && missed > hours(SilentAfter) {
		m.run(new(d.control(d.transformer.zone.forecastAir(now))), missed)
	}
}

// unsaved counts what a section's heaters have told it since its last lasting save, and would not tell a new owner.
type unsaved struct{ outages, setpoints int }

// Upset reports whether so much of that has come that a section should be saved at once.
func (m *Models) Upset(feeder string) bool {
	s := m.section(feeder)
	return s != nil && 100*s.unsaved.outages+20*s.unsaved.setpoints > s.deviceCount()
}

// SaveWithPlan reports whether a device's section must be saved if it is given a plan now.
// A new owner would otherwise take its last change of setpoint for an answer to that plan.
func (m *Models) SaveWithPlan(slot grid.Slot) bool {
	return int(slot) < len(m.devices) && m.devices[slot].setpointUnsaved && m.devices[slot].called == 0
}

func (d *device) noteUnsavedSetpoint() {
	if !d.setpointUnsaved {
		d.setpointUnsaved = true
		d.transformer.section.unsaved.setpoints++
	}
}

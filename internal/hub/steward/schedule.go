package steward

import (
	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/protocol"
)

// seeSchedule must come before seePreset. Some thermostats leave their own schedules when they are given a setpoint.
func (h *hand) seeSchedule(timer protocol.Millis, preset string) {
	d := &h.keeper.Dial
	if preset == d.Preset {
		return
	}
	if d.Schedule != "" {
		d.Schedule, d.Ended = "", Hold{} // the schedule may happen to have the setpoint that was held
	}
	shownBy := h.sentAt + flickering
	if h.polled {
		shownBy = h.sentAt + echoing
	}
	if _, held := d.hold(); held && (len(d.Given) > 1 || h.sentAt != 0 && timer < shownBy) && driver.EndsSchedule(d.Preset, preset) {
		d.Schedule, d.Preset, h.keeper.dirty = d.Preset, preset, true
	}
}

// resumeSchedule returns the preset to send, if the thermostat has its resident's setpoint back but not their schedule.
func (h *hand) resumeSchedule(timer protocol.Millis, leaving bool) string {
	d := &h.keeper.Dial
	if d.Schedule == "" || len(d.Given) > 0 || !h.visible || timer < h.sentAt+h.patience(leaving) {
		return ""
	}
	if h.wait == longestWait && !leaving {
		d.Schedule, h.wait, h.keeper.dirty = "", 0, true // it takes no such order
		return ""
	}
	h.sentAt, h.wait, h.parting = timer, backOff(h.wait), false // another setpoint would end the schedule again
	return d.Schedule
}

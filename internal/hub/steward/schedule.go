package steward

import (
	"cmp"
	"slices"

	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/protocol"
)

// owesSchedule reports whether the thermostat followed its own schedule until the hub gave it a setpoint.
func (d *Dial) owesSchedule() bool { return driver.EndsSchedule(d.From, d.Preset) }

// changePreset tells what an order has done to the preset from what the resident has.
func (h *hand) changePreset(timer protocol.Millis, preset string, value int32) {
	d := &h.keeper.Dial
	shownBy := h.sentAt + flickering
	if h.polled {
		shownBy = h.sentAt + echoing
	}
	_, held := d.hold()
	onItsWay, from, undoneAt := len(d.Given) > 1, d.Preset, h.keeper.now(timer)
	ended := onItsWay && d.Given[len(d.Given)-1] == d.Own
	// The end of a hold is believed unless that hold has come back before, or has outlasted an order.
	doubted := d.UndoneAt != 0 || h.wait > repeatAfter && !h.near(h.shown, d.Own)
	if d.owesSchedule() {
		from, d.Ended = d.From, Hold{} // the schedule may happen to have the setpoint that was held
	}
	switch {
	case d.owesSchedule() && len(d.Given) == 0: // it may be only half way back
		h.echoed = preset == from && h.mayEcho(timer)
	case held && (onItsWay || h.sentAt != 0 && timer < shownBy) && driver.EndsSchedule(d.Preset, preset):
	case onItsWay && !h.theirs(value) && d.owesSchedule() && preset == d.From && (!ended || doubted):
		// The hub has not asked for the schedule, so this may be an old state, which proves nothing of its order.
		// But some return to it with its setpoint. Their residents must not be overruled afresh each time.
		h.shelve(false)
		undoneAt = cmp.Or(d.UndoneAt, undoneAt)
	case onItsWay && !h.theirs(value):
		if !ended || !h.near(value, d.Own) && preset != d.From { // a hold that the hub has ended is not put aside
			h.shelve(true)
		}
	default:
		h.shelve(!h.theirs(value))
		from = ""
	}
	d.Shelved = slices.Clone(d.Shelved)
	for i, hold := range d.Shelved {
		switch {
		case hold.Undone:
		case hold.From != "" && hold.From == preset:
			d.Shelved[i].At, d.Shelved[i].Undone = undoneAt, true
		case hold.Preset == preset && hold.Own == d.Own && !h.theirs(value) && hold.outlasts(d.Preset):
			from = hold.From
		}
	}
	d.From, d.Preset, h.presetUntil, h.keeper.dirty = from, preset, timer+flickering, true
}

// outlasts reports whether the manual preset that a hold caused is still in force in another mode, such as Off.
func (hold Hold) outlasts(other string) bool {
	_, before := driver.SplitPreset(hold.From)
	_, caused := driver.SplitPreset(hold.Preset)
	_, shown := driver.SplitPreset(other)
	return driver.EndsSchedule(hold.From, hold.Preset) && caused != before && caused == shown
}

// forgetUndone drops the holds whose earlier preset has returned, once that cannot be a bridge's old state.
// From there any setpoint leads to the preset of such a hold, so it will be there only if somebody sets it.
func (h *hand) forgetUndone(timer protocol.Millis) {
	d := &h.keeper.Dial
	old := func(hold Hold) bool {
		ago := h.keeper.now(timer).Sub(hold.At)
		return hold.Undone && (ago < 0 || ago >= restoredWithin)
	}
	if len(d.Given) == 0 || old(Hold{At: d.UndoneAt, Undone: true}) {
		d.UndoneAt = 0
	}
	if slices.ContainsFunc(d.Shelved, old) {
		d.Shelved, h.keeper.dirty = slices.DeleteFunc(slices.Clone(d.Shelved), old), true
	}
}

// resumeSchedule returns the preset to send, if the thermostat has its resident's setpoint back but not their schedule.
func (h *hand) resumeSchedule(timer protocol.Millis, leaving bool) string {
	d := &h.keeper.Dial
	if h.echoed {
		h.echoed, h.single = false, false
		return d.Preset
	}
	if !d.owesSchedule() || len(d.Given) > 0 || !h.visible || timer < h.sentAt+h.patience(leaving) {
		return ""
	}
	if h.wait == longestWait && !leaving {
		d.From, h.wait, h.keeper.dirty = "", 0, true // it takes no such order
		return ""
	}
	h.sent(timer)
	h.parting = false // another setpoint would end the schedule again
	return d.From
}

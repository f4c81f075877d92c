package steward

import (
	"slices"

	"northmere.example/rebound/protocol"
)

const (
	// A bridge that restarts may show the state that it had restoredWithin before.
	restoredWithin = 15 * protocol.OneMinute
	// One that polls a cloud may show an old setting for flickering.
	flickering = protocol.OneMinute
)

// Hold is a setting of the hub's that has left the device, and the resident's that it stood in for.
// It can come back without anybody having chosen it, and would then pass for the resident's for good.
type Hold struct {
	Given int32 `json:"given"`
	Own   int32 `json:"own"`
	// Preset is the one in which it was given, and From is as in Dial.
	Preset string `json:"preset,omitempty"`
	From   string `json:"from,omitempty"`
	// At is when it ended, and Undone says that the hub did not end it.
	At     protocol.Instant `json:"at,omitempty"`
	Undone bool             `json:"undone,omitempty"`
	// Unsure says that it was not seen to end, so it may still be there when the device is next read.
	Unsure bool `json:"unsure,omitempty"`
	// Along says that it stayed on the device as its preset was left, so there is probably one setpoint for all of them.
	Along bool `json:"along,omitempty"`
}

// hold returns the setpoint of the hub's that the device may have, if there is one.
func (d *Dial) hold() (Hold, bool) {
	for _, given := range slices.Backward(d.Given) {
		if given != d.Own && given != 0 {
			return Hold{Given: given, Own: d.Own, Preset: d.Preset, From: d.From}, true
		}
	}
	return Hold{}, false
}

// end remembers a hold that has given way to a value, if that is the resident's old setting.
func (h *hand) end(timer protocol.Millis, value int32, undone bool) {
	hold, held := h.keeper.Dial.hold()
	if hold.At, hold.Undone = h.keeper.now(timer), undone; !held || value != hold.Own {
		hold = Hold{}
	}
	h.keeper.Dial.Ended = hold
}

// recognise takes a hold that has just ended for the hub's again, if its bridge has brought it back.
func (h *hand) recognise(timer protocol.Millis, value int32) {
	d := &h.keeper.Dial
	if d.Ended.Unsure && value == d.Ended.Given && len(d.Given) == 0 {
		h.resume(&d.Ended)
	} else if d.Ended.Unsure && timer-h.shownAt >= settling {
		d.Ended.Unsure, h.keeper.dirty = false, true
	}
	if !h.polled || d.Ended == (Hold{}) || value != d.Ended.Given || len(d.Given) > 0 {
		return
	}
	if ago := h.keeper.now(timer).Sub(d.Ended.At); h.keeper.unwatched > 0 && ago < restoredWithin || d.Ended.Undone && ago < flickering {
		h.resume(&d.Ended)
	}
}

// seePreset must come before see. A thermostat saves its setpoint when a preset is left, and puts it back afterwards.
// Its bridge may show the two changes in either order, up to flickering apart.
func (h *hand) seePreset(timer protocol.Millis, preset string, value int32) {
	d := &h.keeper.Dial
	h.forgetUndone(timer)
	if h.echoed = false; preset != d.Preset {
		h.changePreset(timer, preset, value)
	}
	if len(d.Given) == 0 && !d.owesSchedule() {
		d.From = ""
	}
	moved := value != h.shown && (h.shownAt != 0 || h.theirs(value))
	if moved {
		h.movedUntil = timer + flickering
	}
	i := slices.IndexFunc(d.Shelved, func(hold Hold) bool { return hold.Preset == preset })
	if i < 0 {
		return
	}
	switch hold := d.Shelved[i]; {
	case hold.Along && timer < h.presetUntil && timer+flickering-doubting > min(h.presetUntil, h.movedUntil):
		return // the two did not come together
	case value == hold.Given && timer < min(h.presetUntil, h.movedUntil) && !slices.Contains(d.Given, value):
		h.resume(&hold)
	case moved && timer < h.presetUntil && h.theirs(value): // it has brought back something else
	case timer < max(h.presetUntil, h.movedUntil):
		return
	}
	d.Shelved, h.keeper.dirty = slices.Delete(slices.Clone(d.Shelved), i, i+1), true
}

// shelve remembers any hold that the present preset may have saved.
func (h *hand) shelve(along bool) {
	d := &h.keeper.Dial
	if hold, held := d.hold(); held {
		hold.Along = along
		d.Shelved = append(slices.DeleteFunc(slices.Clone(d.Shelved), func(old Hold) bool { return old.Preset == hold.Preset }), hold)
		for i := range d.Shelved {
			d.Shelved[i].Along = d.Shelved[i].Along && along // the setpoint may only have been shown late
		}
	}
}

func (h *hand) resume(hold *Hold) {
	d := &h.keeper.Dial
	d.Known, d.Own, d.Given, d.From, d.Reached = true, hold.Own, []int32{hold.Given}, hold.From, false
	if hold.Undone {
		d.UndoneAt = hold.At
	}
	*hold, h.wait, h.keeper.dirty = Hold{}, 0, true
}

package steward

import (
	"cmp"
	"slices"

	"northmere.example/rebound/device"
	"northmere.example/rebound/protocol"
)

const (
	// A setting counts as taken only once it has been seen for settling. Bridges echo an order, however late, before the device has answered.
	settling = 10 * protocol.Second
	// A change is the resident's only if it stands for doubting. Bridges repeat stale values as they start.
	doubting = 5 * protocol.Second
	// An order that has not been taken is repeated after repeatAfter, and after twice as long each time up to longestWait.
	repeatAfter, longestWait = 15 * protocol.Second, 4 * protocol.OneMinute
	// A bridge that polls its device can go on echoing an order for echoing.
	echoing = 5 * protocol.OneMinute
	// A hub that is stopping has only seconds, and repeats an order after hurried.
	hurried = 2 * protocol.Second
	// truncation is the most that an order loses if it is cut to whole degrees Celsius, and then shown in Fahrenheit.
	truncation = 130
)

func backOff(wait protocol.Millis) protocol.Millis { return min(max(2*wait, repeatAfter), longestWait) }

// Dial is a setting that both the resident and the hub can change.
type Dial struct {
	// Own is the resident's, if Known.
	Own   int32 `json:"own"`
	Known bool  `json:"known"`
	// Given lists what the device may show on the hub's account, newest last. It is empty while the hub leaves the device alone.
	Given []int32 `json:"given,omitempty"`
	// Lacks lists the setpoints for which the device has taken another.
	Lacks []protocol.CentiC `json:"lacks,omitempty"`
	// Reached says that the device showed the last of Given when it was last read, though that had yet to settle.
	Reached bool `json:"reached,omitempty"`
	// Lost says that Own may be a setting of the hub's. It is left alone until the resident changes it.
	Lost bool `json:"lost,omitempty"`
	// Preset is the device's present one.
	Preset string `json:"preset,omitempty"`
	// From is the one that it had before, if an order of the hub's changed that.
	From string `json:"schedule,omitempty"`
	// Shelved has the hold that each preset may have put aside, and Ended the last that ended in any other way.
	Shelved []Hold `json:"shelves,omitempty"`
	Ended   Hold   `json:"ended,omitzero"`
	// UndoneAt is when the present hold first seemed to be undone, if it has come back since.
	UndoneAt protocol.Instant `json:"undone_at,omitempty"`
}

// hand turns a Dial. Whatever it may have left on the device is stored before it is sent, so any other value is the resident's.
type hand struct {
	keeper *keeper
	// slack is how far a value may be from the one sent, for rounding.
	slack int32
	// converted says that the device may work in another unit than it is shown in.
	converted bool
	// polled says that its bridge may show an order for minutes before it shows what the device made of it.
	polled bool

	shown, wanted int32
	shownAt       protocol.Millis // since when it has shown that
	// sentOver is what it showed when the last order was first sent, and copies the coarse copies of orders that it has shown since it last settled.
	sentOver int32
	copies   []int32
	// foreignAt is when the device began to show what the hub did not cause, or zero.
	foreignAt    protocol.Millis
	visible      bool
	sentAt, wait protocol.Millis // wait is zero if nothing is on its way
	// The last changes of preset and of setting can be halves of one until these times.
	presetUntil, movedUntil protocol.Millis
	// parting says that a stopping hub has yet to repeat its last order.
	parting bool
	// single says that the last order has been sent only once, and echoed that this reading shows such an order's preset.
	single, echoed bool
}

func (h *hand) near(a, b int32) bool { return max(a-b, b-a) <= h.slack }

// own returns the resident's setting.
func (h *hand) own() int32 { return h.keeper.Dial.Own }

// theirs reports whether a value is one that the hub did not cause. Once an order has settled, that is any other value, however near.
func (h *hand) theirs(value int32) bool {
	d := &h.keeper.Dial
	switch len(d.Given) {
	case 0:
		return !d.Known || value != d.Own
	case 1:
		return value != d.Given[0]
	}
	return !slices.ContainsFunc(d.Given, func(given int32) bool { return h.near(given, value) })
}

// rounded reports whether a value that the device has just come to show could be a coarse copy of one of our orders.
// It showed the one before for so long.
func (h *hand) rounded(value, before int32, stood protocol.Millis) bool {
	d := &h.keeper.Dial
	if len(d.Given) == 0 || h.slack == 0 {
		return false
	}
	last := d.Given[len(d.Given)-1]
	if len(d.Given) == 1 {
		return stood < echoing && (h.polled && h.near(value, last) || h.converted && h.near(value, (last+50)/100*100))
	}
	return last != d.Own && before == h.sentOver && value < last && last-value <= truncation ||
		slices.ContainsFunc(d.Given, func(given int32) bool {
			return given != d.Own && !slices.Contains(h.copies, given) && max(given-value, value-given) <= 2*h.slack && h.coarse(given, value)
		})
}

// coarse reports whether rounding or truncating an order to whole or half degrees Celsius, or to Fahrenheit, gives about a value.
func (h *hand) coarse(order, value int32) bool {
	return slices.ContainsFunc([]device.Scale{{Step: 1}, {Step: 0.5}, {Origin: -32 / 1.8, Step: 1 / 1.8}}, func(s device.Scale) bool {
		t := protocol.CentiC(order)
		return h.near(int32(s.Down(t)), value) || h.near(int32(s.Down(t+protocol.CentiC(50*s.Step))), value)
	})
}

// answers reports whether what the device shows is all that will come of the last order. One that has not moved may
// have missed the order, so that is repeated first.
func (h *hand) answers() bool {
	d := &h.keeper.Dial
	last := d.Given[len(d.Given)-1]
	moved, repeated := h.shown != h.sentOver, h.wait > 2*repeatAfter
	switch {
	case h.shown == last:
		return true
	case last == d.Own:
		return h.near(h.shown, last) && h.wait > 0 && (repeated || moved && !slices.Contains(d.Given, h.shown))
	}
	return h.near(h.shown, last) || h.wait > 0 && (moved && slices.Contains(h.copies, h.shown) || repeated && max(last-h.shown, h.shown-last) <= 2*h.slack)
}

// see takes the device's setting, and reports whether the resident has changed it against a plan: one that
// restrains the device now, or for which the hub has changed it. The change is stored by the next call of turn,
// after the override. A crash between the two then finds the change again, and the override stands once.
func (h *hand) see(timer protocol.Millis, value int32, restrained bool) (overrides bool) {
	if h.converted != h.keeper.Converted {
		h.convert(value)
	}
	d, before, stood := &h.keeper.Dial, h.shown, timer-cmp.Or(h.shownAt, timer)
	if value != h.shown || h.shownAt == 0 {
		h.shownAt = timer
	}
	h.shown, h.visible = value, true
	foreignAt := cmp.Or(h.foreignAt, timer)
	h.foreignAt = 0
	if gap := h.keeper.unwatched; d.Reached && gap > 0 {
		// The order arrived, and has either stayed or been undone.
		long := gap >= settling || h.keeper.Seen == 0
		if last := d.Given[len(d.Given)-1:]; value == last[0] || long && value == d.Own && !h.near(value, last[0]) {
			d.Given = last
		} else if long && h.theirs(value) && !h.coarse(last[0], value) {
			d.Given = last // it is no rounding of an order that this one overtook
		}
	}
	h.recognise(timer, value)
	switch n := len(d.Given); {
	case value != before && h.theirs(value) && h.rounded(value, before, stood):
		// A thermostat with coarser steps than it claims has rounded our order. Taking that for the resident's would lose their own setting.
		d.Given, h.copies, h.keeper.dirty = slices.Insert(d.Given, 0, value), append(h.copies, value), true
		h.sentAt, h.wait = timer, max(h.wait, repeatAfter) // to repeat it would only start the echo again
	case h.theirs(value) && d.Known && timer-foreignAt < doubting:
		h.foreignAt, h.visible = foreignAt, false // nothing is sent over it meanwhile
	case h.theirs(value):
		overrides = d.Known && (restrained || n > 0)
		h.shelve(false) // a preset may be about to explain it
		h.end(timer, value, true)
		*d = Dial{Own: value, Known: true, Lost: d.Lost && !d.Known, Preset: d.Preset, Shelved: d.Shelved, Ended: d.Ended}
		h.wait, h.copies, h.keeper.dirty = 0, nil, true
	case n > 1 && h.answers() && timer-max(h.sentAt, h.shownAt) >= settling:
		h.taken(timer)
	}
	if n := len(d.Given); d.Reached != (n > 1 && value == d.Given[n-1] && value != d.Own) {
		d.Reached, h.keeper.dirty = !d.Reached, true
	}
	return overrides
}

// convert takes the first value in a new unit for any setting that it could be, rounded.
func (h *hand) convert(value int32) {
	const halfDegree = 50
	k := h.keeper
	k.Converted, k.dirty = h.converted, true
	d := &k.Dial
	d.Given = slices.Clone(d.Given)
	shown := &d.Own
	if n := len(d.Given); n > 0 {
		shown = &d.Given[n-1]
	}
	if before := *shown; d.Known && max(value-before, before-value) <= halfDegree {
		if *shown = value; d.Own == before {
			d.Own = value
		}
	}
}

func (h *hand) taken(timer protocol.Millis) {
	d := &h.keeper.Dial
	last := d.Given[len(d.Given)-1]
	if lacked := protocol.CentiC(last); !h.near(h.shown, last) && !slices.Contains(d.Lacks, lacked) {
		d.Lacks = append(slices.Clip(d.Lacks), lacked)
	}
	if last == d.Own || h.shown == d.Own {
		h.end(timer, h.shown, false)
		d.Own, d.Given = h.shown, nil
	} else {
		d.Given = []int32{h.shown}
	}
	h.wait, h.copies, d.Reached, h.keeper.dirty = 0, nil, false, true
}

// holding reports whether the device has a setting of the hub's, or is about to.
func (h *hand) holding() bool {
	return h.visible && (h.wanted != h.own() || h.shown != h.own())
}

// waiting reports whether the device shows something other than it should.
// A setting of ours that is merely near the resident's is not theirs.
func (h *hand) waiting() bool {
	return h.visible && (!h.near(h.shown, h.wanted) || h.wanted == h.own() && h.shown != h.wanted)
}

// patience returns how long the last order is given before it is repeated.
func (h *hand) patience(leaving bool) protocol.Millis {
	if leaving {
		return min(h.wait, hurried)
	}
	return h.wait
}

// turn returns the setting to send, if one is due.
func (h *hand) turn(timer protocol.Millis, leaving bool) (setting int32, send bool) {
	d := &h.keeper.Dial
	if leaving {
		h.wanted = d.Own
	}
	n := len(d.Given)
	repeat := n > 0 && d.Given[n-1] == h.wanted
	if leaving && repeat && h.visible && h.answers() {
		h.taken(timer)
		d.Ended.Unsure = d.Ended != Hold{} // until it settles, this may be only its bridge's echo
		h.parting = h.polled
	}
	if h.keeper.dirty {
		h.keeper.save()
	}
	if h.parting && h.visible && !d.Ended.Unsure && len(d.Given) == 0 {
		h.parting = false
		return d.Own, true // an echo can outlast the hub, and hide a lost order
	}
	if h.mayEcho(timer) && h.visible && repeat && n > 1 && h.shown == h.wanted {
		h.single = false
		return h.wanted, true
	}
	// An order that is still on its way must be overtaken, even if the device shows what is now wanted.
	if due := h.waiting() || n > 1 && !repeat; !h.visible || !due || repeat && timer < h.sentAt+h.patience(leaving) {
		return 0, false
	}
	if !repeat || n == 1 {
		before := d.Given
		d.Given = append(slices.DeleteFunc(slices.Clone(before), func(v int32) bool { return v == h.wanted || v == h.shown }), h.shown, h.wanted)
		if h.wait, h.sentOver, d.Reached = 0, h.shown, false; !h.keeper.save() && h.wanted != d.Own {
			d.Given = before
			return 0, false // a crash would lose the resident's setting
		}
	}
	h.sent(timer)
	return h.wanted, true
}

func (h *hand) sent(timer protocol.Millis) {
	h.sentAt, h.wait, h.single = timer, backOff(h.wait), h.wait == 0
}

// mayEcho reports whether to repeat an order that shows now. An echo would hide its loss for minutes.
// A later repeat could undo a change that has yet to be polled.
func (h *hand) mayEcho(timer protocol.Millis) bool {
	return h.single && h.polled && timer-h.sentAt < doubting
}

package steward

import (
	"cmp"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/hub/driver"
	"northmere.example/rebound/protocol"
)

const (
	// saveEvery bounds how stale the stored time is, which dates the start of a power cut.
	saveEvery = 5 * protocol.OneMinute
	// anchorError bounds the error of a time that the dispatcher has confirmed, and driftShare that of the timer since.
	anchorError, driftShare = 5 * protocol.Second, 8000
	// tallyLead is how far a total may run ahead of its stored copy.
	tallyLead protocol.WattHours = 100
)

// Start is what a steward knows when it starts.
type Start struct {
	// Boot names the machine's present run, if that can be told. Timer counts from the start of that run.
	Boot  string
	Timer protocol.Millis
	// Clock is the machine's time if a time service keeps it, and otherwise zero.
	Clock      protocol.Instant
	ClockError protocol.Millis

	Memory device.Memory
	Store  device.Store
	Kept   Kept
	// Keep returns nil only when its argument would survive a power cut.
	Keep func(*Kept) error
}

// Kept is what must survive a restart, beside the memory of package device.
type Kept struct {
	Dial Dial `json:"dial"`
	// RunsStrips says that its meter counts backup strips which no setpoint can keep off.
	RunsStrips bool `json:"runs_strips,omitempty"`
	// Limited says that the device may be under limits of ours.
	Limited  bool  `json:"limited"`
	Visit    Visit `json:"visit,omitzero"`
	Drawn    Tally `json:"drawn"`
	Supplied Tally `json:"supplied"`
	// Mean is the device's recent mean draw, in watts.
	Mean float64 `json:"mean_w"`
	// In the machine's run Boot, the dispatcher's time was At when the timer read Timer. At is zero if that was never learned.
	Boot  string           `json:"boot"`
	Timer protocol.Millis  `json:"timer"`
	At    protocol.Instant `json:"at"`
	// PowerLost is when the power cut began that this run followed, while its pickup lasts.
	PowerLost protocol.Instant `json:"power_lost"`
	Stopped   bool             `json:"stopped"`
}

// Altered reports whether the device may be other than as its resident had it.
func (k *Kept) Altered() bool { return len(k.Dial.Given) > 0 || k.Limited }

// Detach forgets the equipment, since other equipment may take its place.
func (k *Kept) Detach() {
	*k = Kept{Drawn: Tally{Total: k.Drawn.Total, Ceiling: k.Drawn.Ceiling}, Supplied: k.Supplied}
}

// Tally is a lifetime total of energy.
type Tally struct {
	Total float64 `json:"total_wh"`
	// Ceiling is no less than any total that has been reported, so that none falls after a crash.
	Ceiling protocol.WattHours `json:"ceiling_wh"`
	// Counter is the device's own count when it was last added.
	Counter driver.Maybe[protocol.WattHours] `json:"counter"`

	shown protocol.WattHours
}

// add counts by the device's counter, which runs while the hub does not, or else by an estimate.
func (t *Tally) add(counter driver.Maybe[protocol.WattHours], estimate float64) {
	if counter.Known && t.Counter.Known && counter.Value >= t.Counter.Value {
		estimate = float64(counter.Value - t.Counter.Value)
	}
	t.Total, t.Counter = t.Total+estimate, counter
}

// show returns the total to report, and raises the ceiling if need be.
func (t *Tally) show() protocol.WattHours {
	if t.shown = max(t.shown, protocol.WattHours(t.Total)); t.shown > t.Ceiling {
		t.Ceiling = t.shown + tallyLead
	}
	return t.shown
}

type keeper struct {
	Kept
	store   func(*Kept) error
	savedAt protocol.Millis
	dirty   bool // the dial is ahead of the store
}

func (k *keeper) save() bool {
	k.dirty = k.store(&k.Kept) != nil
	return !k.dirty
}

// now returns the dispatcher's time, or zero if this run of the machine has yet to learn it.
func (k *keeper) now(timer protocol.Millis) protocol.Instant {
	if k.At == 0 {
		return 0
	}
	return k.At.Add(timer - k.Timer)
}

// boot works out the time. A small computer has no real-time clock, and starts with a stale date that looks like any other.
// But its timer outlives the hub's process, and so carries the dispatcher's time across a crash.
func (k *keeper) boot(start Start) device.Boot {
	boot := device.Boot{Timer: start.Timer, Tick: lead, Store: start.Store, Memory: start.Memory, Clock: start.Clock, ClockError: start.ClockError, Again: true}
	k.Drawn.shown, k.Supplied.shown = k.Drawn.Ceiling, k.Supplied.Ceiling
	switch since := start.Timer - k.Timer; {
	case start.Boot != k.Boot || start.Boot == "" || since < 0:
		if k.Stopped || start.Boot == k.Boot {
			k.PowerLost = 0
		} else {
			k.PowerLost = cmp.Or(k.At, k.PowerLost) // power that fails again before the time is known starts the same pickup afresh
		}
		boot.Again = false
		k.Boot, k.At, k.Timer = start.Boot, 0, 0
	case k.At != 0:
		boot.Clock, boot.ClockError = k.now(start.Timer), anchorError+since/driftShare
	}
	if k.At == 0 && !k.Drawn.Counter.Known {
		k.Drawn.Total = max(k.Drawn.Total, float64(k.Drawn.Ceiling)) // nothing else tells what it drew after the last save
	}
	boot.PowerLost, boot.PowerBackFor = k.PowerLost, start.Timer
	k.Stopped, k.savedAt = false, start.Timer
	k.save()
	return boot
}

// account adds the totals to a report, and stores them and the time when that is due.
func (k *keeper) account(timer protocol.Millis, r *protocol.Report) {
	ceilings := k.Drawn.Ceiling + k.Supplied.Ceiling
	r.Drawn, r.Supplied = k.Drawn.show(), k.Supplied.show()
	due := k.Drawn.Ceiling+k.Supplied.Ceiling > ceilings
	if r.At != 0 && r.AskTime == 0 {
		due = due || k.At == 0
		k.At, k.Timer = r.At, timer
	}
	if due || timer-k.savedAt >= saveEvery {
		k.savedAt = timer
		k.save()
	}
}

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
	// KeptLost says that Kept could not be read.
	KeptLost bool
	// Keep returns nil only when its argument would survive a power cut.
	Keep func(*Kept) error
}

// Kept is what must survive a restart, beside the memory of package device.
type Kept struct {
	Dial Dial `json:"dial"`
	// Converted says that the dial was last shown in Fahrenheit.
	Converted bool `json:"converted,omitempty"`
	// Settable is kept for the dial's driver.
	Settable driver.Settable `json:"settable,omitzero"`
	// RunsStrips says that its meter counts backup strips which no setpoint can keep off.
	RunsStrips bool `json:"runs_strips,omitempty"`
	// Limited says that the device may be under limits of ours.
	Limited bool `json:"limited"`
	// OwnLimits are those that a battery had before ours.
	OwnLimits driver.Maybe[driver.Limits] `json:"own_limits,omitzero"`
	// OwnBy is the latest that its owner can have given them, or zero if the time has not been known since.
	OwnBy protocol.Instant `json:"own_by,omitempty"`
	// EndsSessions says that the charger ends its session as soon as it is offered nothing.
	EndsSessions bool `json:"ends_sessions,omitempty"`
	// Learned is kept for a charger's driver.
	Learned driver.Learned `json:"learned,omitzero"`
	// Water is a tank's last known temperature.
	Water driver.Maybe[protocol.CentiC] `json:"water_centi_c,omitzero"`
	// CarMost is the most that the last car took when it could have had more, or zero.
	CarMost  protocol.Watts `json:"car_most_w,omitempty"`
	Visit    Visit          `json:"visit,omitzero"`
	Drawn    Tally          `json:"drawn"`
	Supplied Tally          `json:"supplied"`
	// Mean is the device's recent mean draw, in watts.
	Mean float64 `json:"mean_w"`
	// In the machine's run Boot, the dispatcher's time was At when the timer read Timer. At is zero if that was never learned.
	Boot  string           `json:"boot"`
	Timer protocol.Millis  `json:"timer"`
	At    protocol.Instant `json:"at"`
	// Began is when that run began. Unless it is Dated, that is only the earliest that it can have.
	Began protocol.Instant `json:"began"`
	Dated bool             `json:"dated"`
	// Alive is the timer when this was stored, and Seen when the device was last read, or zero if not in this run.
	Alive protocol.Millis `json:"alive"`
	Seen  protocol.Millis `json:"seen"`
	// Unseen is when a gap began that has lasted from an earlier run until Began, and has yet to be counted.
	Unseen protocol.Instant `json:"unseen,omitempty"`
	// PlanEnd is when the last of its plans ends, or did.
	PlanEnd protocol.Minute `json:"plan_end,omitempty"`
	// Equipment names what was paired.
	Equipment string `json:"equipment,omitempty"`
	// PowerLost is when the power cut began that this run followed, while its pickup lasts.
	PowerLost protocol.Instant `json:"power_lost"`
	Stopped   bool             `json:"stopped"`
}

// Altered reports whether the device may be other than as its resident had it.
func (k *Kept) Altered() bool { return len(k.Dial.Given) > 0 || k.Dial.owesSchedule() || k.Limited }

// Attach forgets what was learned of the equipment, as it is paired. If that is the same as before and
// was never given back, its resident's setting stays. The time since it was last seen is still to be counted.
func (k *Kept) Attach(equipment string) {
	if cmp.Or(k.Equipment, equipment) != equipment || !k.Altered() {
		hold, held := k.Dial.hold()
		hold.Unsure = held // it may be the same under a new name
		k.Dial, k.Limited, k.OwnLimits = Dial{Ended: hold}, false, driver.Maybe[driver.Limits]{}
	}
	k.RunsStrips, k.EndsSessions, k.CarMost, k.Visit, k.Water = false, false, 0, Visit{}, driver.Maybe[protocol.CentiC]{}
	k.Learned, k.Drawn = driver.Learned{}, Tally{Total: k.Drawn.Total, Ceiling: k.Drawn.Ceiling}
	k.Equipment, k.PowerLost, k.Stopped = equipment, 0, true
}

type keeper struct {
	Kept
	store   func(*Kept) error
	savedAt protocol.Millis
	dirty   bool // Kept is ahead of the store in something that matters
	// unwatched is how long the device had not been read before this reading, or zero if it was in reach.
	unwatched protocol.Millis
}

func (k *keeper) save() bool {
	k.dirty, k.savedAt = k.store(&k.Kept) != nil, k.Alive
	return !k.dirty
}

// now returns the time, or else the earliest that it can be.
func (k *keeper) now(timer protocol.Millis) protocol.Instant { return k.Began.Add(timer) }

// boot works out the time. A small computer has no real-time clock, and starts with a stale date that looks like any other.
// But its timer outlives the hub's process, and so carries the dispatcher's time across a crash.
func (k *keeper) boot(start Start) device.Boot {
	boot := device.Boot{Timer: start.Timer, Tick: lead, Store: start.Store, Memory: start.Memory, Clock: start.Clock, ClockError: start.ClockError, Again: true}
	k.Drawn.shown, k.Supplied.shown = k.Drawn.Ceiling, k.Supplied.Ceiling
	k.upgrade()
	if start.KeptLost {
		k.assumeWorst(&start.Memory)
	}
	switch since := start.Timer - k.Timer; {
	case start.Boot != k.Boot || start.Boot == "" || since < 0:
		boot.Again = false
		k.reboot(start.Boot)
	case k.At != 0:
		boot.Clock, boot.ClockError = k.At.Add(since), anchorError+since/driftShare
	}
	if boot.Again && k.Stopped && k.Alive-k.Seen < staleAfter && !k.Dial.Ended.Unsure {
		k.Dial.Ended = Hold{} // the gap is the hub's own, and no sign that its bridge has restarted
	}
	boot.PowerLost, boot.PowerBackFor = k.PowerLost, start.Timer
	k.Stopped, k.Alive = false, start.Timer
	k.save()
	return boot
}

// upgrade fills in what a file of format 5 lacks.
func (k *keeper) upgrade() {
	if k.Began == 0 && cmp.Or(k.At, k.PowerLost) != 0 {
		k.Began, k.Dated, k.Alive, k.Seen = cmp.Or(k.At, k.PowerLost).Add(-k.Timer), k.At != 0, k.Timer, k.Timer
	}
	if v := &k.Visit; v.Drawn != nil {
		if v.Since != 0 {
			v.Given, v.Paused = k.Drawn.Total-*v.Drawn, k.Limited
		}
		v.Drawn = nil
	}
}

// assumeWorst stands in for a lost Kept. If a plan applied, the device may be as the hub left it.
func (k *keeper) assumeWorst(m *device.Memory) {
	k.Began, k.Stopped = m.Passed.Start(), true
	k.Dial.Lost = m.Plan != nil && (m.Passed < m.Plan.End() || m.Outage.Turns.Until != 0)
}

// reboot begins a new run of the machine, which cannot have begun before the last was known to be alive.
func (k *keeper) reboot(name string) {
	var ended protocol.Instant
	if k.Began != 0 {
		ended = k.now(k.Alive)
	}
	if k.Stopped || name == k.Boot {
		k.PowerLost, k.Unseen = 0, cmp.Or(k.Unseen, min(k.now(k.Seen), ended))
	} else if k.PowerLost = ended; !k.Drawn.Counter.Known {
		k.Drawn.Total = max(k.Drawn.Total, float64(k.Drawn.Ceiling)) // nothing else tells what it drew after the last save
	}
	k.Drawn.Unmoved += 24 * protocol.Hour // for all that is known, it was off for a day
	k.Boot, k.At, k.Timer, k.Began, k.Dated, k.Seen, k.Visit.Undated = name, 0, 0, ended, false, 0, false
}

// tick stores everything, if that is due.
func (k *keeper) tick(timer protocol.Millis) {
	if k.Alive = timer; timer-k.savedAt >= saveEvery {
		k.save()
	}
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
	if due {
		k.save()
	}
}

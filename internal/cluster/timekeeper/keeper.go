// Package timekeeper decides whether one server knows the time, what it is, and how much of it has surely passed.
//
// The time is known from a server that is running, from a majority of synchronised clocks that agree, or from an
// administrator's word (sources.go). It then runs on the monotonic timer, so a wall clock that goes wrong moves nothing.
// Devices have their time from the cluster, so they never supply it. Enough of them together can veto the clocks (devices.go).
//
// Clocks that are a week ahead look like a week without power. So a gap that no timer has counted is unproven,
// and whatever cannot be undone waits for [Keeper.Passed], which leaves it out.
//
// The package has no goroutines or I/O, and is given its clocks.
package timekeeper

import (
	"sync"
	"sync/atomic"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/protocol"
)

// Machine is one server's clocks.
type Machine struct {
	Wall func() time.Time
	// Synchronised reports whether the host keeps Wall by an outside source, and how far off it may then be.
	Synchronised func() (bound time.Duration, ok bool)
	// Timer never goes back, and may stand still while the machine is suspended.
	Timer func() time.Duration
	// Calendar maps the machine's time to the cluster's.
	Calendar func() clock.Clock
}

// Doubt is why a server does not know the time.
type Doubt uint8

// The doubts.
const (
	NoDoubt Doubt = iota
	// Unchecked lasts until the next Check, or until a peer answers quickly enough to give the time exactly.
	Unchecked
	// Unsynchronised means that too few of the servers' clocks count to make a majority.
	Unsynchronised
	// Split means that enough count, and no majority agrees.
	Split
	// BeforeLog means that the clocks show a time that has surely passed.
	BeforeLog
	// Vetoed means that enough devices disagree with the clocks.
	Vetoed
	// Stalled means that every clock has run ahead of the timers, as after a suspension.
	Stalled
	// Unconfirmed means that plans may be in force, and that only unsynchronised clocks speak for the time.
	Unconfirmed
)

// epoch is what a clock read when this server's timer read zero, counted from 1970. It changes only if that clock jumps or drifts.
type epoch = time.Duration

// estimate is a clock as this server knows it.
type estimate struct {
	epoch epoch
	// margin is how far off that knowledge may be.
	margin time.Duration
}

// timeline is a time that servers keep.
type timeline struct {
	estimate
	stage stage
	// unproven is how far ahead it would be, if no time had passed beyond what timers have counted.
	// Of that, gap was added since devices were last told the time, so their own timers can prove it.
	unproven, gap time.Duration
	// word is the number of the last administrator's word that it follows, or that came before it.
	word uint64
	// repeated means that most devices have had it, so their reports can fall behind it only by being late.
	repeated bool
}

// finding is the outcome of a Check.
type finding struct {
	timeline
	// doubt, or some other, has lasted since the timer read doubtedAt.
	doubt     Doubt
	doubtedAt time.Duration
	// wary means that plans may be in force, and devices have not had their chance to veto the time.
	wary bool
	// opposed means that most of the devices heard disagree, however few they are.
	opposed bool
	// synchronised means that most servers have synchronised clocks that show this time.
	synchronised bool
	metersAhead  time.Duration
	// wall is this server's wall clock.
	wall  epoch
	jumps uint64
	// until, on a worker, is the timer's reading at which the finding runs out.
	until time.Duration
}

// Keeper is the cluster's time on one server. It is safe for concurrent use.
type Keeper struct {
	machine         Machine
	devices, meters sample
	// dissent is the devices that have lately asked for the time, with clocks that disagree.
	dissent spell
	found   atomic.Pointer[finding]

	mu sync.Mutex // held through a Check
	// rival is the time that most clocks have shown, in place of the kept one, since the timer read rivalSince.
	rival      epoch
	rivalSince time.Duration
	// firstSpoke is when a device was first heard on a time that waits for them, or zero.
	firstSpoke time.Duration
	// repeatedSince is when most devices began to repeat an unopposed time, or zero.
	repeatedSince time.Duration
	// trimmed is how far wall clocks have lately moved the time, beyond a timer's drift, as of the timer's reading trimmedAt.
	trimmed, trimmedAt time.Duration
	// setAt is the timer's reading when the time last leapt.
	setAt time.Duration
}

// New returns a keeper that guesses by the wall clock, and is not trusted until a Check says so.
func New(machine Machine) *Keeper {
	k := &Keeper{machine: machine}
	wall := k.wall()
	k.found.Store(&finding{timeline: timeline{estimate: estimate{epoch: wall}, unproven: wall}, doubt: Unchecked, doubtedAt: machine.Timer(), wall: wall})
	return k
}

func (k *Keeper) wall() epoch {
	// A thread that is put aside between two readings would make the wall clock seem to have jumped.
	for {
		before, wall := k.machine.Timer(), k.machine.Wall()
		if k.machine.Timer()-before < 100*time.Microsecond {
			return epoch(wall.UnixNano()) - before
		}
	}
}

func (k *Keeper) read(e epoch) protocol.Instant {
	return k.machine.Calendar().At(time.Unix(0, int64(e+k.machine.Timer())))
}

// Now returns the present moment. Unless the keeper is Trusted, that is a guess.
func (k *Keeper) Now() protocol.Instant { return k.read(k.found.Load().epoch) }

// MachineTime returns Now as a right wall clock would show it, which differs only in a simulation.
func (k *Keeper) MachineTime() time.Time {
	return time.Unix(0, int64(k.found.Load().epoch+k.machine.Timer()))
}

// Passed returns a moment that has surely come, however wrong the wall clocks are. It is never after Now.
func (k *Keeper) Passed() protocol.Instant {
	f := k.found.Load()
	return k.read(f.epoch - f.unproven)
}

// PassedMachineTime is to Passed as MachineTime is to Now.
func (k *Keeper) PassedMachineTime() time.Time {
	f := k.found.Load()
	return time.Unix(0, int64(f.epoch-f.unproven+k.machine.Timer()))
}

// Unproven returns how far Passed is behind Now.
func (k *Keeper) Unproven() protocol.Millis {
	return k.machine.Calendar().Scaled(k.found.Load().unproven)
}

// Doubt returns why this server does not know the time. A wall clock that has jumped
// since the last Check may mean that the timer stood still, so it is a doubt until the next.
func (k *Keeper) Doubt() Doubt {
	f := k.found.Load()
	if f.doubt == NoDoubt && (k.jumpedSince(f) || f.until != 0 && k.machine.Timer() > f.until) {
		return Unchecked
	}
	return f.doubt
}

// Trusted reports whether this server knows the time, and so may grant, and tell it to devices.
func (k *Keeper) Trusted() bool { return k.Doubt() == NoDoubt }

// Wary reports whether plans may be in force, and devices have not had their chance to veto the time.
func (k *Keeper) Wary() bool { return k.found.Load().wary }

// Synchronised reports whether most servers have synchronised clocks that show the cluster's time.
func (k *Keeper) Synchronised() bool { return k.found.Load().synchronised }

// Given reports whether the time rests on an administrator's word alone.
func (k *Keeper) Given() bool { return k.found.Load().stage == given }

// MetersAhead returns how far most meters' readings are ahead of a time that no devices have borne out, or zero if they fit it.
func (k *Keeper) MetersAhead() protocol.Millis {
	return k.machine.Calendar().Scaled(k.found.Load().metersAhead)
}

func (k *Keeper) jumpedSince(f *finding) bool {
	return (k.wall() - f.wall).Abs() > k.machine.Calendar().Real(protocol.ClockTolerance)
}

// WallError returns how far this server's wall clock is ahead of Now.
func (k *Keeper) WallError() protocol.Millis {
	return k.machine.Calendar().Scaled(k.wall() - k.found.Load().epoch)
}

// WallSynchronised reports whether this server's wall clock is synchronised closely enough to go by.
func (k *Keeper) WallSynchronised() bool { return k.bound() > 0 }

// bound returns how far off the wall clock may be, or zero if that is not known or is too far.
func (k *Keeper) bound() time.Duration {
	if bound, ok := k.machine.Synchronised(); ok && bound <= protocol.ClockTolerance.Duration() {
		return max(bound, 1)
	}
	return 0
}

// Jumps counts the times that Now has leapt. What was worked out before a leap does not hold after it.
func (k *Keeper) Jumps() uint64 { return k.found.Load().jumps }

// Reading is what a server tells the others of the time. Its moments are nanoseconds from 1970, on the machines' time.
type Reading struct {
	Wall int64 `wire:"1"`
	// Bound is how far off Wall may be, or zero unless it is synchronised.
	Bound int64 `wire:"12,since5"`
	// Kept is zero while the server has only a guess. The next six describe it as a timeline does.
	Kept     int64    `wire:"2"`
	Margin   int64    `wire:"9"`
	Stage    uint8    `wire:"13,since5"`
	Unproven int64    `wire:"4"`
	Gap      int64    `wire:"14,since5"`
	Word     uint64   `wire:"15,since5"`
	Repeated bool     `wire:"16,since7"`
	_        struct{} `wire:"5"`
	// Devices and Meters are what a few of each last said.
	Devices []Statement `wire:"10"`
	Meters  []Statement `wire:"11"`
}

// Reading returns this server's, for another's Check.
func (k *Keeper) Reading() *Reading {
	f, wall, timer := k.found.Load(), k.wall(), k.machine.Timer()
	r := &Reading{Wall: int64(wall + timer), Bound: int64(k.bound()), Word: f.word}
	if f.stage != guessed {
		r.Kept, r.Margin, r.Stage, r.Unproven, r.Gap = int64(f.epoch+timer), int64(f.margin), uint8(f.stage), int64(f.unproven), int64(f.gap)
		r.Repeated = f.repeated
	}
	if !k.jumpedSince(f) {
		r.Devices, r.Meters = k.statements(timer)
	}
	return r
}

// Peer is another server's Reading, which was asked for and came at two readings of this server's timer.
type Peer struct {
	*Reading
	Asked, Answered time.Duration
	// Worker means that only what its devices and meters say counts, and not its own clock or time.
	Worker bool
}

// Log is what the replicated state knows of the time.
type Log struct {
	// At was the cluster's time when it last recorded it, and Passed had then surely come. Both are zero in a new cluster.
	At, Passed protocol.Instant
	// SynchronisedOnly means that no other clock counts, and HostsTrusted that an administrator vouches for the others.
	// With neither, an unsynchronised clock counts, but beside plans devices must confirm it.
	SynchronisedOnly, HostsTrusted bool
	// Word is the number of an administrator's last word, or zero. ByWord is what the time now is by that, if any timer knows its age.
	Word   uint64
	ByWord protocol.Instant
	// WordMargin is how far off that age may be, on the machines' time.
	WordMargin time.Duration
	// Devices is how many are enrolled, and Events whether any event is on record.
	Devices int
	Events  bool
	// Busy reports whether devices may be under a plan at a moment.
	Busy func(protocol.Instant) bool
	// BusyUntil is when the last such moment is over.
	BusyUntil protocol.Instant
}

// Check settles the time afresh, from the other servers that have just answered. servers counts all, this one included.
func (k *Keeper) Check(peers []Peer, servers int, log Log) {
	k.mu.Lock()
	defer k.mu.Unlock()
	last := k.found.Load()
	if k.jumpedSince(last) { // the timer by which they were dated may have stood still
		k.Forget()
	}
	c := k.newCheck(last, peers, servers, log)
	next := c.find()
	if next.jumps = last.jumps; (next.epoch - last.epoch).Abs() > c.real(protocol.OneMinute) {
		next.jumps++
	}
	k.found.Store(&next)
}

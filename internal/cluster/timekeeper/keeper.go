// Package timekeeper decides what time it is on one server, and how much of that time has surely passed.
//
// The cluster's time runs on the servers' monotonic timers. Wall clocks only trim it, and a server that
// starts takes it from those that are running. A wall clock that disagrees is therefore an alarm, and moves
// nothing. Wall clocks are believed afresh only when every server has restarted, or when most have jumped,
// and then devices, meters and the log are heard too (ballot.go).
//
// Sometimes nobody can tell a week without power from clocks that are a week ahead. The cluster then goes by
// the clocks, and counts the gap as unproven. Whatever cannot be undone waits for [Keeper.Passed], which leaves that gap out.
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
	// Timer never goes back, and may stand still while the machine is suspended.
	Timer func() time.Duration
	// Calendar maps the machine's time to the cluster's.
	Calendar func() clock.Clock
}

// epoch is what a clock read when this server's timer read zero, counted from 1970. It changes only if that clock jumps or drifts.
type epoch = time.Duration

// Keeper is the cluster's time on one server. It is safe for concurrent use.
type Keeper struct {
	machine   Machine
	witnesses witnesses
	verdict   atomic.Pointer[verdict]

	mu sync.Mutex // held through a vote
	// challenger is the wall time that has been waiting to be believed since the timer read challenged.
	challenger epoch
	challenged time.Duration
	// favoured is since when the promptest devices have been nearer to it.
	favoured time.Duration
	// deniedUntil is until when the devices' word against it stands, though they fall silent.
	deniedUntil time.Duration
	// firstSpoke is when a device first spoke to a wary server, or zero.
	firstSpoke time.Duration
	// trimmed is how far wall clocks have lately moved the time, beyond a timer's drift, as of the timer's reading trimmedAt.
	trimmed, trimmedAt time.Duration
	// setAt is the timer's reading when the time last leapt.
	setAt time.Duration
}

// verdict is the outcome of a vote.
type verdict struct {
	timeline
	// set is false while the timeline is only the best guess.
	set, trusted bool
	// wary means that plans may be in force, and no witness has yet spoken for the time.
	wary bool
	// waited means that devices have borne the time out, or too few have spoken for that and the others have had their chance.
	waited bool
	// denied means that the last devices to speak were against the time, and allowed that, after the wait, they were not.
	denied, allowed bool
	// vouched means that those who allowed it were enough to book plans on.
	vouched bool
	// wall is this server's wall clock at the vote.
	wall  epoch
	jumps uint64
}

// timeline is a time that servers keep.
type timeline struct {
	estimate
	// unproven is how far ahead it would be, if no time had passed beyond what timers have counted.
	unproven time.Duration
	// echoed means that devices may be repeating a wrong time which this cluster told them.
	echoed bool
}

// estimate is a clock as this server knows it.
type estimate struct {
	epoch epoch
	// margin is how far off that knowledge may be.
	margin time.Duration
}

// New returns a keeper that guesses by the wall clock, and is not trusted until a Vote says so.
func New(machine Machine) *Keeper {
	k := &Keeper{machine: machine}
	wall := k.wall()
	k.verdict.Store(&verdict{timeline: timeline{estimate: estimate{epoch: wall}, unproven: wall}, wall: wall})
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

// Now returns the present moment.
func (k *Keeper) Now() protocol.Instant { return k.read(k.verdict.Load().epoch) }

// MachineTime returns Now as a right wall clock would show it, which differs only in a simulation.
func (k *Keeper) MachineTime() time.Time {
	return time.Unix(0, int64(k.verdict.Load().epoch+k.machine.Timer()))
}

// Passed returns a moment that has surely come, however wrong the wall clocks are. It is never after Now.
func (k *Keeper) Passed() protocol.Instant {
	v := k.verdict.Load()
	return k.read(v.epoch - v.unproven)
}

// Unproven returns how far Passed is behind Now.
func (k *Keeper) Unproven() protocol.Millis {
	return k.machine.Calendar().Scaled(k.verdict.Load().unproven)
}

// Trusted reports whether this server may grant, and tell devices the time. A wall clock that has
// jumped since the last vote may mean that the timer stood still, so it ends the trust until the next.
func (k *Keeper) Trusted() bool {
	v := k.verdict.Load()
	return v.trusted && !k.jumpedSince(v) && (!v.wary || !k.witnesses.spoke.Load())
}

// Wary reports whether plans may be in force, and devices have neither borne out nor vouched for a time that is unproven.
func (k *Keeper) Wary() bool {
	v := k.verdict.Load()
	return v.wary && !v.vouched
}

func (k *Keeper) jumpedSince(v *verdict) bool {
	return (k.wall() - v.wall).Abs() > k.machine.Calendar().Real(protocol.ClockTolerance)
}

// WallError returns how far this server's wall clock is ahead of Now.
func (k *Keeper) WallError() protocol.Millis {
	return k.machine.Calendar().Scaled(k.wall() - k.verdict.Load().epoch)
}

// Jumps counts the times that Now has leapt. What was worked out before a leap does not hold after it.
func (k *Keeper) Jumps() uint64 { return k.verdict.Load().jumps }

// Reading is what a server tells the others of the time. Its moments are nanoseconds from 1970, on the machines' time.
type Reading struct {
	Wall int64 `wire:"1"`
	// Kept is zero while the server has only a guess. The next three describe it as a timeline does.
	Kept     int64 `wire:"2"`
	Margin   int64 `wire:"9"`
	Unproven int64 `wire:"4"`
	Echoed   bool  `wire:"5"`
	// Devices and Meters are what a few of each have lately said.
	Devices []Statement `wire:"10"`
	Meters  []Statement `wire:"11"`
}

// Reading returns this server's, for another's Vote.
func (k *Keeper) Reading() *Reading {
	v, wall, timer := k.verdict.Load(), k.wall(), k.machine.Timer()
	r := &Reading{Wall: int64(wall + timer)}
	if v.set {
		r.Kept, r.Margin, r.Unproven, r.Echoed = int64(v.epoch+timer), int64(v.margin), int64(v.unproven), v.echoed
	}
	if !k.jumpedSince(v) {
		k.witnesses.testify(r, timer, k.machine.Calendar())
	}
	return r
}

// Peer is another server's Reading, which was asked for and came at two readings of this server's timer.
type Peer struct {
	*Reading
	Asked, Answered time.Duration
}

// Log is what the replicated state knows of the time.
type Log struct {
	// At was the cluster's time when it last recorded it, and Passed had then surely come. Both are zero in a new cluster.
	At, Passed protocol.Instant
	// Devices is how many are enrolled, and Events whether any event is on record.
	Devices int
	Events  bool
	// Busy reports whether devices may be under a plan at a moment.
	Busy func(protocol.Instant) bool
	// BusyUntil is when the last such moment is over.
	BusyUntil protocol.Instant
}

// Vote settles the time afresh, from the other servers that have just answered. servers counts all, this one included.
func (k *Keeper) Vote(peers []Peer, servers int, log Log) {
	k.mu.Lock()
	defer k.mu.Unlock()
	last := k.verdict.Load()
	if k.jumpedSince(last) {
		k.witnesses.forget() // the timer by which they were dated may have stood still
	}
	k.witnesses.spoke.Store(false)
	b := k.newBallot(last, peers, servers, log)
	next := b.count()
	if next.jumps = last.jumps; (next.epoch - last.epoch).Abs() > b.real(protocol.OneMinute) {
		next.jumps++
	}
	k.verdict.Store(&next)
}

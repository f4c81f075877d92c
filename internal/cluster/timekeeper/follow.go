package timekeeper

import (
	"time"

	"northmere.example/rebound/protocol"
)

// A worker has no say on the time, and its wall clock plays no part. It takes a server's whole finding, with the doubts and
// the stage that decide what devices may be told. The servers hear its devices through its Reading. models/workertime.pml checks this.

// VerdictLasts is how long a worker goes by a server's finding.
const VerdictLasts = 5 * time.Second

// Verdict is a server's finding, for a worker. Its moment is in nanoseconds from 1970, on the machines' time.
type Verdict struct {
	Time       int64         `wire:"1"`
	Unproven   time.Duration `wire:"2"`
	Stage      uint8         `wire:"3"`
	Doubt      Doubt         `wire:"4"`
	DoubtedFor time.Duration `wire:"5"`
	Wary       bool          `wire:"6"`
	Opposed    bool          `wire:"7"`
}

// Verdict returns this server's.
func (k *Keeper) Verdict() *Verdict {
	f, timer := k.found.Load(), k.machine.Timer()
	v := &Verdict{Time: int64(f.epoch + timer), Unproven: f.unproven, Stage: uint8(f.stage), Doubt: f.doubt, DoubtedFor: timer - f.doubtedAt, Wary: f.wary, Opposed: f.opposed}
	if f.doubt == NoDoubt && k.jumpedSince(f) {
		v.Doubt = Unchecked
	}
	return v
}

// Follow takes the place of Check on a worker. The verdict was asked for and came at two readings of its timer.
func (k *Keeper) Follow(v *Verdict, asked, answered time.Duration) {
	k.mu.Lock()
	defer k.mu.Unlock()
	last, calendar, margin := k.found.Load(), k.machine.Calendar(), (answered-asked)/2
	if k.jumpedSince(last) { // the timer by which they were dated may have stood still
		k.Forget()
	}
	next := finding{
		timeline: timeline{estimate: estimate{epoch(v.Time) - asked - margin, margin}, stage: stage(v.Stage), unproven: v.Unproven},
		doubt:    v.Doubt, doubtedAt: answered - v.DoubtedFor, wary: v.Wary, opposed: v.Opposed,
		wall: k.wall(), jumps: last.jumps, until: asked + VerdictLasts,
	}
	// A slow answer says less than a quick one that it does not contradict.
	known := estimate{last.epoch, last.margin + (next.until-last.until).Abs()/driftsOneIn}
	if last.until != 0 && known.margin < margin && (known.epoch-next.epoch).Abs() <= known.margin+margin {
		next.estimate = known
	}
	if next.doubt == NoDoubt && next.margin > max(calendar.Real(protocol.ClockTolerance), finest) {
		next.doubt = Unchecked
	}
	if (next.epoch - last.epoch).Abs() > calendar.Real(protocol.OneMinute) {
		next.jumps++
	}
	k.found.Store(&next)
}

// Forget drops what devices and meters have said.
func (k *Keeper) Forget() {
	k.devices.forget()
	k.meters.forget()
}

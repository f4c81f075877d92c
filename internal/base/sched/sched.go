// Package sched is how concurrent code starts work and waits, where that code must also run in a
// simulation. On a server that means goroutines and timers. A simulation passes in coroutines instead.
//
// Such code has no go statement, blocking channel operation or timer of its own, holds no lock while it
// waits, and does nothing in the order of a map.
package sched

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"northmere.example/rebound/internal/base/quiet"
)

// Forever is a wait with no time limit.
const Forever = time.Duration(math.MaxInt64 / 2)

// Woken says why a wait ended: the position of a signal, Timeout or Ended.
type Woken int

// The ends of a wait that are not signals.
const (
	Timeout Woken = -1
	Ended   Woken = -2
)

// Size is a rough measure of a piece of heavy work.
type Size int

// A Step is kept short because others wait for it. Bulk work is not.
const (
	Step Size = iota
	Bulk
)

// Scheduler runs tasks, on a timer that never goes back.
type Scheduler interface {
	Elapsed() time.Duration
	// UntilBeat returns the time to the next multiple of period, so that periodic tasks wake together.
	UntilBeat(period time.Duration) time.Duration
	Go(task func())
	// Wait returns once ctx has ended, d has passed, or it has received from one of at most two signals.
	Wait(ctx context.Context, d time.Duration, signals ...<-chan struct{}) Woken
	WithTimeout(ctx context.Context, d time.Duration) (context.Context, context.CancelFunc)
	// Worked follows a piece of heavy computing, for which a simulation may let time pass.
	Worked(ctx context.Context, size Size)
}

// Each runs work for 0 to n-1 at once, and waits for all of it.
func Each(s Scheduler, n int, work func(i int)) {
	if n == 0 {
		return
	}
	var finished atomic.Int64
	done := make(chan struct{})
	for i := range n {
		s.Go(func() {
			if work(i); finished.Add(1) == int64(n) {
				close(done)
			}
		})
	}
	s.Wait(context.Background(), Forever, done)
}

// Machine is the Scheduler of a real process.
type Machine struct{}

var started = time.Now()

// Elapsed implements Scheduler.
func (Machine) Elapsed() time.Duration { return time.Since(started) }

// UntilBeat implements Scheduler.
func (Machine) UntilBeat(period time.Duration) time.Duration {
	return quiet.UntilBeat(time.Now(), period)
}

// Go implements Scheduler.
func (Machine) Go(task func()) { go task() }

// Wait implements Scheduler.
func (Machine) Wait(ctx context.Context, d time.Duration, signals ...<-chan struct{}) Woken {
	var each [2]<-chan struct{}
	copy(each[:], signals)
	var timeout <-chan time.Time
	if d < Forever {
		timer := time.NewTimer(d)
		defer timer.Stop()
		timeout = timer.C
	}
	if ctx.Err() != nil {
		return Ended
	}
	select {
	case <-each[0]:
		return 0
	case <-each[1]:
		return 1
	case <-timeout:
		return Timeout
	case <-ctx.Done():
		return Ended
	}
}

// WithTimeout implements Scheduler.
func (Machine) WithTimeout(ctx context.Context, d time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, d)
}

// Worked implements Scheduler.
func (Machine) Worked(context.Context, Size) {}

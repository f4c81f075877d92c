// Package tasks runs blocking code in simulated time. Each task is a coroutine,
// so only one runs at a time, and always in the same order.
package tasks

import (
	"context"
	"fmt"
	"iter"
	"runtime/debug"
	"slices"
	"time"

	"northmere.example/rebound/internal/base/sched"
)

// Tasks is a sched.Scheduler whose tasks run only within Resume.
type Tasks struct {
	// Timer reads the simulated time.
	Timer func() time.Duration
	// Cost, if not nil, returns how long a piece of heavy work takes.
	Cost func(sched.Size) time.Duration

	all     []*task
	running *task
}

var _ sched.Scheduler = (*Tasks)(nil)

type task struct {
	resume func() (struct{}, bool)
	stop   func()
	yield  func(struct{}) bool

	// It waits for the first of these.
	ctx     context.Context
	until   time.Duration
	signals [2]<-chan struct{}
	woken   sched.Woken
}

// stopped is the panic that unwinds a task.
type stopped struct{}

// Crash is a task's panic, with the stack that iter.Pull would lose.
type Crash struct {
	Cause any
	Stack []byte
}

func (c Crash) Error() string { return fmt.Sprintf("%v\n\n%s", c.Cause, c.Stack) }

// Elapsed implements sched.Scheduler.
func (t *Tasks) Elapsed() time.Duration { return t.Timer() }

// UntilBeat implements sched.Scheduler.
func (t *Tasks) UntilBeat(period time.Duration) time.Duration { return period - t.Timer()%period }

// Go implements sched.Scheduler.
func (t *Tasks) Go(f func()) {
	added := &task{ctx: context.Background()}
	added.resume, added.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if cause := recover(); cause != nil && cause != (stopped{}) {
				panic(Crash{cause, debug.Stack()})
			}
		}()
		added.yield = yield
		f()
	})
	t.all = append(t.all, added)
}

// Wait implements sched.Scheduler. It must be called from one of the tasks.
func (t *Tasks) Wait(ctx context.Context, d time.Duration, signals ...<-chan struct{}) sched.Woken {
	waiting := t.running
	waiting.ctx, waiting.until = ctx, min(t.Timer()+d, sched.Forever)
	clear(waiting.signals[copy(waiting.signals[:], signals):])
	if !waiting.yield(struct{}{}) {
		panic(stopped{})
	}
	return waiting.woken
}

// WithTimeout implements sched.Scheduler.
func (t *Tasks) WithTimeout(ctx context.Context, d time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	deadline := t.Timer() + d
	t.Go(func() {
		t.Wait(ctx, deadline-t.Timer())
		cancel()
	})
	return ctx, cancel
}

// Worked implements sched.Scheduler.
func (t *Tasks) Worked(ctx context.Context, size sched.Size) {
	if t.Cost != nil {
		t.Wait(ctx, t.Cost(size))
	}
}

// due reports whether the task's wait is over, and notes why.
func (t *task) due(now time.Duration) bool {
	if t.woken = sched.Ended; t.ctx.Err() != nil {
		return true
	}
	for i, signal := range t.signals {
		select {
		case <-signal:
			t.woken = sched.Woken(i)
			return true
		default:
		}
	}
	t.woken = sched.Timeout
	return t.until <= now
}

// Resume runs the tasks until all of them are waiting, and reports whether any ran.
func (t *Tasks) Resume() (ran bool) {
	now := t.Timer()
	for again := true; again; ran = ran || again {
		again = false
		for i := 0; i < len(t.all); i++ {
			if t.running = t.all[i]; !t.running.due(now) {
				continue
			}
			again = true
			if _, more := t.running.resume(); !more {
				t.all = slices.Delete(t.all, i, i+1)
				i--
			}
		}
	}
	return ran
}

// Next returns the timer's reading at which the first wait runs out, or sched.Forever.
func (t *Tasks) Next() time.Duration {
	next := sched.Forever
	for _, waiting := range t.all {
		next = min(next, waiting.until)
	}
	return next
}

// Stop ends every task where it stands, as a crash would, but for its deferred calls.
func (t *Tasks) Stop() {
	for len(t.all) > 0 {
		t.running, t.all = t.all[0], t.all[1:]
		t.running.stop()
	}
}

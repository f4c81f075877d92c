package virtual

import (
	"fmt"
	"iter"
	"runtime/debug"
	"slices"

	"northmere.example/rebound/internal/verify/sim/timed"
	"northmere.example/rebound/protocol"
)

// tasks runs blocking code in virtual time. Each task is a coroutine, so only
// one runs at a time, and always in the same order.
type tasks struct {
	now     protocol.Instant
	all     []*task
	running *task
}

type task struct {
	resume func() (struct{}, bool)
	stop   func()
	yield  func(struct{}) bool
	// It waits until ready says so, or until wake.
	ready func() bool
	wake  protocol.Instant
}

// Now returns the virtual time.
func (t *tasks) Now() protocol.Instant { return t.now }

// Go adds a task, which starts at the next resume.
func (t *tasks) Go(f func()) {
	added := &task{wake: t.now}
	added.resume, added.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if cause := recover(); cause != nil {
				panic(fmt.Sprintf("%v\n\n%s", cause, debug.Stack())) // or iter.Pull would show only the resumer's stack
			}
		}()
		added.yield = yield
		f()
	})
	t.all = append(t.all, added)
}

// Sleep suspends the calling task. It returns false if the tasks have been stopped.
func (t *tasks) Sleep(d protocol.Millis) bool { return t.await(d, nil) }

// await suspends the calling task until ready says so, but for no longer than patience.
func (t *tasks) await(patience protocol.Millis, ready func() bool) bool {
	t.running.ready, t.running.wake = ready, t.now.Add(patience)
	return t.running.yield(struct{}{})
}

// resume runs each task that need wait no longer, and reports whether there was one.
func (t *tasks) resume() (ran bool) {
	for _, waiting := range slices.Clone(t.all) {
		if waiting.wake > t.now && (waiting.ready == nil || !waiting.ready()) {
			continue
		}
		ran, t.running = true, waiting
		if _, more := waiting.resume(); !more {
			t.all = slices.DeleteFunc(t.all, func(other *task) bool { return other == waiting })
		}
	}
	return ran
}

func (t *tasks) nextWake() protocol.Instant {
	next := timed.Never
	for _, waiting := range t.all {
		next = min(next, waiting.wake)
	}
	return next
}

// stop ends every task: all its waits return false.
func (t *tasks) stop() {
	for len(t.all) > 0 {
		t.running, t.all = t.all[0], t.all[1:]
		t.running.stop()
	}
}

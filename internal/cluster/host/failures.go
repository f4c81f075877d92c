package host

import (
	"runtime/debug"
	"time"

	"northmere.example/rebound/internal/model/grid"
)

// A fault in an owner would follow its shard to each server in turn, and so stop every shard. An owner only reads the
// replicated state, so it can be dropped like one that has been deposed. A fault in applying an entry still stops the server.

const (
	// failureRest is how long a shard stays without an owner after one has failed, and failureShown how long its alarm lasts.
	failureRest  = time.Second
	failureShown = 10 * time.Minute
)

// survive is deferred wherever the owner is called, while mu is held.
func (g *Shard) survive() {
	if !g.host.with.SurvivePanics {
		return
	}
	if cause := recover(); cause != nil {
		g.fail(cause, debug.Stack())
	}
}

// fail drops the owner after a panic. The caller holds mu.
func (g *Shard) fail(cause any, stack []byte) {
	g.host.log.Error("a shard's owner has failed, and is started afresh; please report this", "shard", g.id, "cause", cause, "stack", string(stack))
	g.failedAt.Store(int64(g.host.Elapsed()))
	g.failed = g.term != 0
	g.dismiss()
	for len(g.turn) > 0 {
		g.nextInput()(nil, g.now())
	}
	signal(g.wake)
}

// try runs an owner's work that holds no lock, and returns what to do about a panic in it, with mu held, or nil.
func (g *Shard) try(work func()) (fail func()) {
	if g.host.with.SurvivePanics {
		defer func() {
			if cause := recover(); cause != nil {
				stack := debug.Stack()
				fail = func() { g.fail(cause, stack) }
			}
		}()
	}
	work()
	return nil
}

// failedShards lists those whose owners have lately failed on this server.
func (h *Host) failedShards() (failed []grid.Shard) {
	for _, g := range h.shards {
		if at := time.Duration(g.failedAt.Load()); at != 0 && h.Elapsed()-at < failureShown {
			failed = append(failed, g.id)
		}
	}
	return failed
}

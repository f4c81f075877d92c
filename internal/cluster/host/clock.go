package host

import (
	"context"
	"sync/atomic"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/protocol"
)

const (
	clockCheck = 100 * time.Millisecond
	// clockQuarantine is how long a clock that has jumped is doubted, so that it has been compared afresh.
	clockQuarantine = 5 * time.Second
)

// MachineClock is the cluster's time on this server. It runs on the machine's monotonic
// timer, and follows the machine's wall clock only while the peers agree with that.
// So a wall clock that jumps moves no plan, even before the jump is noticed.
type MachineClock struct {
	base    clock.Clock
	started time.Time

	origin atomic.Int64 // protocol.Instant at which a simulation's clock started, or zero
	step   atomic.Int64 // time.Duration added to the wall clock by an injected fault
	// adopted is how far the wall clock was from the timer when last trusted.
	adopted atomic.Int64
	trusted atomic.Bool
}

func newClock(base clock.Clock) *MachineClock {
	c := &MachineClock{base: base, started: time.Now()}
	c.trusted.Store(true)
	return c
}

// Now returns the present moment.
func (c *MachineClock) Now() protocol.Instant {
	return startedAt(c.base, protocol.Instant(c.origin.Load())).At(c.started.Round(0).Add(c.elapsed() + time.Duration(c.adopted.Load())))
}

// Trusted reports whether this server may grant, and tell devices the time.
func (c *MachineClock) Trusted() bool {
	return c.trusted.Load() && (c.drift()-time.Duration(c.adopted.Load())).Abs() <= c.tolerance()
}

// Step moves this server's wall clock by d of the cluster's time. It is for simulations.
func (c *MachineClock) Step(d protocol.Millis) { c.step.Add(int64(c.base.Real(d))) }

func startedAt(base clock.Clock, origin protocol.Instant) clock.Clock {
	if origin != 0 {
		base.Origin = origin.Time()
	}
	return base
}

// machine reads the wall clock, as the peers see it.
func (c *MachineClock) machine() time.Time {
	return time.Now().Round(0).Add(time.Duration(c.step.Load()))
}

func (c *MachineClock) elapsed() time.Duration { return time.Since(c.started) }

func (c *MachineClock) tolerance() time.Duration { return c.base.Real(protocol.ClockTolerance) }

// drift returns how much further the wall clock has gone than the timer.
func (c *MachineClock) drift() time.Duration {
	now := time.Now()
	return now.Round(0).Sub(c.started.Round(0)) - now.Sub(c.started) + time.Duration(c.step.Load())
}

// watchClock decides whether to trust the clock. A server that does not hands its shards to the others.
func (s *Server) watchClock(ctx context.Context) {
	c := s.Clock
	var last, doubtUntil time.Duration
	for s.pause(ctx, s.UntilBeat(clockCheck), nil) {
		drift := c.drift()
		if (drift - last).Abs() > c.tolerance() {
			doubtUntil = c.elapsed() + clockQuarantine
		}
		last = drift
		trusted := c.elapsed() >= doubtUntil && s.Node.ClockAgrees(c.tolerance())
		if trusted {
			c.adopted.Store(int64(drift))
		}
		if c.trusted.Swap(trusted) == trusted {
			continue
		}
		s.Node.SetWilling(trusted)
		if trusted {
			s.log.Info("this server's clock agrees with its peers' again")
		} else {
			s.log.Warn("this server's clock has jumped or disagrees with its peers', so it grants nothing and tells no device the time")
		}
	}
}

package gateway

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/edge/mqtt"
	"northmere.example/rebound/internal/edge/relay"
)

const (
	// rechecksAtOnce is few, so that new logins are not kept waiting.
	rechecksAtOnce = 32
	recheckPause   = time.Second
)

// prompt asks for one more pass over the sessions, however often it is given meanwhile.
type prompt chan struct{}

func (p prompt) give() {
	select {
	case p <- struct{}{}:
	default:
	}
}

// followRotations ends the sessions whose passwords a rotation has retired, until ctx ends. The rest stay connected.
func (g *Gateway) followRotations(ctx context.Context, rotated <-chan struct{}) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-rotated:
		}
		for some := range slices.Chunk(g.devices.sessions(), rechecksAtOnce) {
			var checks sync.WaitGroup
			for _, s := range some {
				checks.Go(func() { g.recheck(ctx, s) })
			}
			checks.Wait()
		}
	}
}

// remindServers shows each session's password again whenever its login may have been forgotten, until ctx ends.
// That is in a failover, when servers may vouch for nobody, so it ends no session.
func (g *Gateway) remindServers(ctx context.Context, forgotten <-chan struct{}) {
	var due []*session
	for clock.Sleep(ctx, recheckPause) {
		select {
		case <-forgotten:
			due = g.devices.sessions()
		default:
		}
		if len(due) > 0 && g.Served() {
			due = g.remind(ctx, due)
		}
	}
}

// remind returns the sessions that are still open, and on which no server has decided.
func (g *Gateway) remind(ctx context.Context, due []*session) []*session {
	for some := range slices.Chunk(due, rechecksAtOnce) {
		var checks sync.WaitGroup
		for i, s := range some {
			if some[i] = nil; ctx.Err() != nil || !g.holds(s) {
				continue
			}
			checks.Go(func() {
				if _, err := g.relay.Authenticate(s.user, s.password); err != nil && !errors.Is(err, relay.ErrRefused) {
					some[i] = s
				}
			})
		}
		checks.Wait()
	}
	return slices.DeleteFunc(due, func(s *session) bool { return s == nil })
}

func (g *Gateway) holds(s *session) bool { return slices.Contains(g.devices.lookUp(s.grant.Route), s) }

func (g *Gateway) recheck(ctx context.Context, s *session) {
	for ctx.Err() == nil && g.holds(s) {
		_, err := g.relay.Authenticate(s.user, s.password)
		switch {
		case err == nil:
			return
		case errors.Is(err, relay.ErrBusy), g.unavailable(), !g.Served():
			clock.Sleep(ctx, recheckPause)
		default: // one for which no server vouches logs in again, and holds up no other
			s.end(mqtt.AdministrativeAction)
			return
		}
	}
}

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
	// recheckTries outlasts the election that follows when a server stalls.
	recheckTries = 10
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
		due := g.sift(ctx, g.devices.sessions(), g.recheck)
		for try := 1; try < recheckTries && len(due) > 0 && clock.Sleep(ctx, recheckPause); try++ {
			due = g.sift(ctx, due, g.recheck)
		}
		for _, s := range due { // no server vouches for it, so it must log in again
			s.end(mqtt.AdministrativeAction)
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
			due = g.sift(ctx, due, g.remind)
		}
	}
}

// sift checks some sessions, and returns those that are still open, and on which no server has decided.
func (g *Gateway) sift(ctx context.Context, due []*session, check func(context.Context, *session) (decided bool)) []*session {
	for some := range slices.Chunk(due, rechecksAtOnce) {
		var checks sync.WaitGroup
		for i, s := range some {
			if some[i] = nil; ctx.Err() != nil || !g.holds(s) {
				continue
			}
			checks.Go(func() {
				if !check(ctx, s) {
					some[i] = s
				}
			})
		}
		checks.Wait()
	}
	return slices.DeleteFunc(due, func(s *session) bool { return s == nil })
}

func (g *Gateway) holds(s *session) bool { return slices.Contains(g.devices.lookUp(s.grant.Route), s) }

func (g *Gateway) remind(_ context.Context, s *session) (decided bool) {
	_, err := g.relay.Authenticate(s.user, s.password)
	return err == nil || errors.Is(err, relay.ErrRefused)
}

// recheck ends a session whose password is refused. It waits while no server could answer for anyone.
func (g *Gateway) recheck(ctx context.Context, s *session) (decided bool) {
	for ctx.Err() == nil && g.holds(s) {
		_, err := g.relay.Authenticate(s.user, s.password)
		switch {
		case err == nil:
			return true
		case errors.Is(err, relay.ErrRefused):
			s.end(mqtt.AdministrativeAction)
			return true
		case errors.Is(err, relay.ErrBusy), g.unavailable(), !g.Served():
			clock.Sleep(ctx, recheckPause)
		default:
			return false
		}
	}
	return true
}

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

func (g *Gateway) recheck(ctx context.Context, s *session) {
	for ctx.Err() == nil && slices.Contains(g.devices.lookUp(s.grant.Route), s) {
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

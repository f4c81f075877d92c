package bridge

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/bridge/driver"
	"northmere.example/rebound/internal/edge/relay"
	"northmere.example/rebound/internal/model/grid"
)

const (
	// loginsAtOnce share frames, and leave the servers room for other devices' logins.
	loginsAtOnce = 256
	loginPause   = 200 * time.Millisecond
	// A password that was refused is tried again after refusedPause, in case its device has been enrolled since.
	refusedPause = time.Minute
)

// logins says which thermostat is at each route.
type logins struct {
	mu     sync.RWMutex
	routes map[grid.Route]member
	// doubted says that those which are signed in must show their passwords again.
	doubted atomic.Bool
	prompt  chan struct{}
}

func (l *logins) memberAt(route grid.Route) (member, bool) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	m, known := l.routes[route]
	return m, known
}

func (l *logins) wake() {
	select {
	case l.prompt <- struct{}{}:
	default:
	}
}

func (l *logins) checkAgain() {
	l.doubted.Store(true)
	l.wake()
}

// Kick implements relay.Devices. The thermostat signs in again, which finds its new route if it has moved.
func (b *Bridge) Kick(route grid.Route) {
	if m, known := b.memberAt(route); known {
		b.grant(m, nil)
		b.wake()
	}
}

// grant gives a thermostat a login, or takes away the one that it has.
func (b *Bridge) grant(m member, grant *relay.Grant) {
	b.mu.Lock()
	defer b.mu.Unlock()
	old := m.grants[m.position].Swap(grant)
	if old != nil && grant != nil && *old == *grant {
		return
	}
	if old != nil && b.routes[old.Route] == m {
		delete(b.routes, old.Route)
		b.relay.Withdraw(*old)
	}
	if grant != nil {
		b.routes[grant.Route] = m
		b.relay.Announce(*grant, true)
	}
}

// keepSignedIn signs in every thermostat that is not, until ctx ends.
func (b *Bridge) keepSignedIn(ctx context.Context) {
	for clock.Sleep(ctx, loginPause) {
		if !b.relay.Served() {
			continue
		}
		doubted := b.doubted.Swap(false)
		if !b.signIn(ctx, doubted) {
			b.doubted.CompareAndSwap(false, doubted)
			continue
		}
		select {
		case <-ctx.Done():
		case <-b.prompt:
		case <-time.After(refusedPause):
		}
	}
}

// signIn tries the password of each thermostat that is not signed in, or of all. It reports whether a server decided on every one.
func (b *Bridge) signIn(ctx context.Context, all bool) bool {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(loginsAtOnce)
	var refusals atomic.Int64
	var example atomic.Pointer[Thermostat]
	for _, r := range b.accounts {
		for i := 0; i < len(r.thermostats) && ctx.Err() == nil; i++ {
			if !all && r.grants[i].Load() != nil {
				continue
			}
			group.Go(func() error {
				t := &r.thermostats[i]
				switch grant, err := b.relay.Authenticate(t.Device, t.Password); {
				case err == nil:
					b.grant(member{r, i}, &grant)
				case errors.Is(err, relay.ErrRefused):
					b.grant(member{r, i}, nil)
					if f, forgets := r.driver.(driver.Forgetful); forgets {
						f.Excuse(i)
					}
					refusals.Add(1)
					example.Store(t)
				default:
					return err
				}
				return nil
			})
		}
	}
	err := group.Wait()
	if t := example.Load(); t != nil {
		b.config.Log.Warn("some devices are not enrolled, or have other passwords; give the account new ones, and restart the bridge", "count", refusals.Load(), "example", t.Device)
	}
	return err == nil
}

// Package bridge speaks for thermostats that are reached through their makers' clouds. It joins the relay as a gateway
// does, and signs in as each of them.
//
// Package account makes its decisions, and a driver speaks each maker's API. This package has the files (settings.go, store.go),
// the logins (login.go), and the loop that runs each account (run.go). Accounts share nothing but the relay.
package bridge

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/bridge/account"
	"northmere.example/rebound/internal/edge/relay"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/protocol"
)

// Config describes a bridge.
type Config struct {
	// Dir is its node's directory.
	Dir      string
	Upstream relay.Upstream
	// Clock gives only the speed. The time comes from the dispatcher.
	Clock clock.Clock
	Zone  *time.Location
	Log   *slog.Logger
}

// Bridge is safe for concurrent use.
type Bridge struct {
	config   Config
	accounts []*running
	relay    *relay.Client
	drops    relay.Drops
	logins
}

// member is one thermostat of one account.
type member struct {
	*running
	position int
}

// Open reads the accounts in a directory, and begins to dial the servers. Call Run once.
func Open(config Config) (_ *Bridge, err error) {
	b := &Bridge{config: config, logins: logins{routes: map[grid.Route]member{}, prompt: make(chan struct{}, 1)}}
	defer func() {
		if err != nil {
			err = errors.Join(err, b.closeAccounts())
		}
	}()
	files, _ := filepath.Glob(filepath.Join(config.Dir, accountsDir, "*", "account.json"))
	if len(files) == 0 {
		return nil, fmt.Errorf("%s has no account; add one with 'rebound bridge account'", config.Dir)
	}
	owners := map[string]string{}
	for _, file := range files {
		r, err := b.openAccount(Folder(filepath.Dir(file)))
		if err != nil {
			return nil, err
		}
		b.accounts = append(b.accounts, r)
		for _, t := range r.thermostats {
			if other := owners[t.Device]; other != "" {
				return nil, fmt.Errorf("device %s is in the accounts %s and %s; list it in one", t.Device, other, r.name)
			}
			owners[t.Device] = r.name
		}
	}
	config.Upstream.Rotated, config.Upstream.Forgotten = b.checkAgain, b.checkAgain
	b.relay = relay.Dial(config.Upstream, b, &b.drops)
	return b, nil
}

func (b *Bridge) closeAccounts() (err error) {
	for _, r := range b.accounts {
		r.driver.Close()
		err = errors.Join(err, r.store.close())
	}
	return err
}

// Run works until ctx ends or a store fails, and then closes the bridge. Holds that have been written stay, and end on time.
func (b *Bridge) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		b.keepSignedIn(ctx)
		return nil
	})
	for _, r := range b.accounts {
		group.Go(func() error { return r.run(ctx, b.relay) })
	}
	err := group.Wait()
	b.relay.Close()
	return errors.Join(err, b.closeAccounts())
}

// Served reports whether any server within reach can serve devices.
func (b *Bridge) Served() bool { return b.relay.Served() }

// Deliver implements relay.Devices.
func (b *Bridge) Deliver(route grid.Route, payload []byte) {
	m, known := b.memberAt(route)
	if downlink, err := protocol.DecodeDownlink(payload); known && err == nil && !m.inbox.add(m.position, downlink) {
		b.drops.Add(relay.DropGatewayBehind, 1)
	}
}

// Stats is an account's figures.
type Stats struct {
	Name                  string
	Thermostats, SignedIn int
	account.Census
	// Requests and Failures are totals since the start.
	Requests, Failures uint64
}

// Stats returns the figures of each account, and what has been dropped on the relay.
func (b *Bridge) Stats() (all []Stats, drops map[relay.Drop]uint64) {
	for _, r := range b.accounts {
		all = append(all, *r.stats.Load())
	}
	return all, b.drops.Counts()
}

// inbox holds an account's downlinks until its loop takes them.
type inbox struct {
	mu      sync.Mutex
	waiting []delivery
	most    int
}

type delivery struct {
	position int
	downlink protocol.Downlink
}

// add reports false if there is no room. The dispatcher repeats what matters.
func (i *inbox) add(position int, d protocol.Downlink) bool {
	i.mu.Lock()
	defer i.mu.Unlock()
	if len(i.waiting) >= i.most {
		return false
	}
	i.waiting = append(i.waiting, delivery{position, d})
	return true
}

func (i *inbox) take() (taken []delivery) {
	i.mu.Lock()
	defer i.mu.Unlock()
	taken, i.waiting = i.waiting, nil
	return taken
}

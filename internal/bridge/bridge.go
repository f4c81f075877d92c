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
	// stopped names the accounts that could not be opened.
	stopped []string
	relay   *relay.Client
	drops   relay.Drops
	logins
}

// member is one thermostat of one account.
type member struct {
	*running
	position int
}

// Open reads the accounts in a directory, and begins to dial the servers. An account that cannot be opened costs only itself. Call Run once.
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
	var failures []error
	for _, file := range files {
		r, err := b.openAccount(Folder(filepath.Dir(file)))
		if errors.Is(err, errLocked) {
			return nil, err
		} else if err != nil {
			failures, b.stopped = append(failures, err), append(b.stopped, filepath.Base(filepath.Dir(file)))
			continue
		}
		b.accounts = append(b.accounts, r)
		for _, t := range r.thermostats {
			if other := owners[t.Device]; other != "" {
				return nil, fmt.Errorf("device %s is in the accounts %s and %s; list it in one", t.Device, other, r.name)
			}
			owners[t.Device] = r.name
		}
	}
	if len(b.accounts) == 0 {
		return nil, errors.Join(failures...)
	}
	for i, err := range failures {
		config.Log.Error("an account is left out; mend it, and restart the bridge", "account", b.stopped[i], "error", err)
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

// Run works until ctx ends, and then closes the bridge. Holds that have been written stay, and end on time.
func (b *Bridge) Run(ctx context.Context) error {
	var group sync.WaitGroup
	group.Go(func() { b.keepSignedIn(ctx) })
	for _, r := range b.accounts {
		group.Go(func() { r.run(ctx, b.relay) })
	}
	group.Wait()
	b.relay.Close()
	return b.closeAccounts()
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
	Name string
	// Sound says that it has been opened, and that its store works.
	Sound                 bool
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
	for _, name := range b.stopped {
		all = append(all, Stats{Name: name})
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

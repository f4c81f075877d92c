package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"northmere.example/rebound/acceptance/audit"
	"northmere.example/rebound/client"
	"northmere.example/rebound/schema"
)

// recoveryLimit is the real time that a cluster gets to become whole, or to answer once it is.
const recoveryLimit = 2 * time.Minute

// The cluster's clock starts on this day.
var (
	firstDay   = time.Date(2027, 1, 18, 0, 0, 0, 0, time.UTC)
	stormStart = hour(17)
)

// hour returns a time by the hours since the first day began.
func hour(hours float64) time.Time { return firstDay.Add(hoursOf(hours)) }

// run is what the parts of one run share.
type run struct {
	options
	prefix string // starts every name, so that runs with different seeds can share a cluster
	config client.Config
	admin  *client.Client
	each   []*client.Client // one for each server, with no retries
	clock  clock

	streets        []*street
	openADRProgram string
	makers         []maker

	calm   atomic.Bool  // the devices' links are perfect, and residents leave them alone
	outage atomic.Int64 // homes whose number this divides are disconnected; zero for none

	mutex   sync.Mutex
	history audit.History
}

func perform(ctx context.Context, o options) (*audit.History, error) {
	r := &run{options: o, prefix: fmt.Sprintf("s%d-", o.seed)}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	if o.plain {
		r.makers = []maker{newEcobee(o.seed), newVEN(r)}
	}
	var local *cluster
	var err error
	if o.profile == "" {
		if local, err = found(ctx, r); err != nil {
			return nil, err
		}
		defer local.stop()
	}
	if err := r.signIn(ctx); err != nil {
		return nil, err
	}
	if o.restore {
		if err := r.becomeDeputy(ctx); err != nil {
			return nil, err
		}
	}
	if err := r.enrol(ctx); err != nil {
		return nil, fmt.Errorf("enrol the fleet: %w", err)
	}
	if o.plain || o.winter {
		if err := local.addNodes(ctx); err != nil {
			return nil, err
		}
	}
	if err := r.play(ctx, local); err != nil {
		// What was seen so far still helps to explain it.
		for _, incident := range r.history.Incidents {
			log.Print(incident)
		}
		return nil, err
	}
	if err := r.collect(ctx); err != nil {
		return nil, err
	}
	if local != nil {
		local.removeNodes(ctx)
	}
	if err := r.readReplicas(ctx); err != nil {
		r.incident(audit.Progress, "cannot read every server's copy: %v", err)
	}
	if local != nil {
		if err := local.readRestored(ctx); err != nil {
			r.incident(audit.Progress, "cannot restore a backup: %v", err)
		}
	}
	return &r.history, nil
}

func (r *run) signIn(ctx context.Context) (err error) {
	if r.config, err = client.LoadConfig(r.profile); err != nil {
		return err
	}
	return r.connect(ctx)
}

// connect makes the admin's clients, and waits for the cluster.
func (r *run) connect(ctx context.Context) (err error) {
	if r.admin, err = client.New(r.config); err != nil {
		return err
	}
	if r.each, err = r.clientsFor(r.config.Token); err != nil {
		return err
	}
	return r.awaitWhole(ctx)
}

// play runs the devices through a steady event, the storm, and a last event in the calm after it.
func (r *run) play(ctx context.Context, local *cluster) error {
	if err := r.startClock(ctx); err != nil {
		return fmt.Errorf("start the clock: %w", err)
	}
	running, stop := context.WithCancel(ctx)
	var background sync.WaitGroup
	defer background.Wait()
	defer stop()
	if r.hubs {
		return local.playHubs(running)
	}
	if err := r.startHomes(running, &background); err != nil {
		return fmt.Errorf("start the homes: %w", err)
	}
	operators, err := r.hireOperators(ctx)
	if err != nil {
		return fmt.Errorf("add operators: %w", err)
	}
	if r.winter {
		return local.playWinter(running, operators, &background)
	}
	if r.plain {
		if err := r.receiveNotices(ctx); err != nil {
			return fmt.Errorf("turn notices on: %w", err)
		}
	}
	sleep(ctx, 20*time.Second)
	r.probeInterface(ctx)
	stormMin := int(r.length.Minutes() * r.clock.speed)
	steady := operators[0].callAlone(ctx, steadyRegion, min(max(stormMin/2, 5), 180))
	r.history.Steady = steady.ID
	background.Go(func() { r.observe(running) })
	var newer *specialists
	if r.plain {
		if newer, err = r.hireSpecialists(ctx, stormMin); err != nil {
			return fmt.Errorf("add operators: %w", err)
		}
		background.Go(func() { r.followLive(running) })
	}

	r.storm(ctx, local, append(newer.tasks(), tasksOf(operators)...), steady.End)
	if err := r.awaitWhole(ctx); err != nil {
		return fmt.Errorf("no progress after the faults: %w", err)
	}
	// A freeze that got no answer may have taken effect after the request to end it.
	operators[0].freeze(ctx, schema.VerbUnfreeze)
	r.calm.Store(true)
	var closing sync.WaitGroup
	if newer != nil {
		closing.Go(func() { newer.close(ctx) })
	}
	sleep(ctx, 20*time.Second) // the longest that a device waits to reconnect
	r.note(func(h *audit.History) { h.Calm = r.clock.now() })
	last := operators[0].callAlone(ctx, spareRegion, 30)
	r.history.Last = last.ID
	log.Print("the cluster is whole; running a last event")
	sleep(ctx, max(r.clock.real(last.Call.Start.Add(6*time.Minute).Sub(r.clock.now())), 45*time.Second))
	closing.Wait()
	r.note(func(h *audit.History) { h.Ended = r.clock.now() })
	return ctx.Err()
}

func (r *run) storm(ctx context.Context, local *cluster, tasks []task, cutEnd time.Time) {
	log.Printf("the storm begins, and lasts %s", r.length)
	until := time.Now().Add(r.length)
	var parts sync.WaitGroup
	for _, task := range tasks {
		parts.Go(func() { task(ctx, until) })
	}
	parts.Go(func() { r.cutLinks(ctx, until) })
	if r.restore {
		if err := local.loseEverything(ctx); err != nil {
			r.incident(audit.Progress, "cannot restore an old backup: %v", err)
		}
	} else if local != nil {
		if r.upgradeFrom != "" {
			if err := local.upgrade(ctx, until); err != nil {
				r.incident(audit.Progress, "cannot upgrade: %v", err)
			}
		}
		local.torment(ctx, until, cutEnd)
	}
	parts.Wait()
	log.Print("the storm is over")
}

// cutLinks now and then disconnects all, half or a third of the homes, and lets them back at once.
func (r *run) cutLinks(ctx context.Context, until time.Time) {
	random := r.random("links")
	for sleep(ctx, min(between(random, 40*time.Second, 80*time.Second), time.Until(until))) && time.Now().Before(until) {
		share := 1 + random.Int64N(3)
		r.fault("disconnect 1/%d of the homes", share)
		r.outage.Store(share)
		sleep(ctx, between(random, 5*time.Second, 20*time.Second))
		r.outage.Store(0)
	}
}

// awaitWhole waits until every server is ready and sees all the others voting.
func (r *run) awaitWhole(ctx context.Context) error {
	return eventually(ctx, recoveryLimit, func(ctx context.Context) error {
		for _, server := range r.each {
			view, err := server.Cluster(ctx)
			if err != nil {
				return err
			}
			whole := view.Health.State == schema.Healthy
			for _, member := range view.Members {
				whole = whole && member.Up && member.Voter && !member.Gated
			}
			if !whole {
				return fmt.Errorf("the cluster is not whole: %+v %+v", view.Health, view.Members)
			}
		}
		return nil
	})
}

// clientsFor returns a client for each server, which makes a single attempt.
func (r *run) clientsFor(token string) ([]*client.Client, error) {
	var clients []*client.Client
	for _, server := range r.config.Servers {
		one, err := client.New(client.Config{Servers: []string{server}, Token: token, CAPEM: r.config.CAPEM, Patience: time.Nanosecond})
		if err != nil {
			return nil, err
		}
		clients = append(clients, one)
	}
	return clients, nil
}

// note changes the history while several parts of the run are adding to it.
func (r *run) note(change func(h *audit.History)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change(&r.history)
}

func (r *run) incident(promise audit.Promise, format string, args ...any) {
	finding := audit.Finding{Promise: promise, Detail: fmt.Sprintf(format, args...)}
	log.Printf("BROKEN %s: %s", promise, finding.Detail)
	r.note(func(h *audit.History) { h.Incidents = append(h.Incidents, finding) })
}

func (r *run) fault(format string, args ...any) {
	fault := audit.Fault{At: r.clock.now(), What: fmt.Sprintf(format, args...)}
	log.Printf("[%s] %s", fault.At.Format(time.TimeOnly), fault.What)
	r.note(func(h *audit.History) { h.Faults = append(h.Faults, fault) })
}

// random returns a stream of its own for each part of the run.
func (r *run) random(part string) *rand.Rand {
	var key [32]byte
	copy(key[:], r.prefix+strings.TrimPrefix(part, r.prefix))
	return rand.New(rand.NewChaCha8(key))
}

func between(random *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(random.Int64N(int64(most-least)))
}

func pick[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }

// sleep reports whether the run goes on.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// eventually repeats try until it succeeds, or returns its last error once the limit has passed.
func eventually(ctx context.Context, limit time.Duration, try func(context.Context) error) error {
	deadline := time.Now().Add(limit)
	for {
		err := try(ctx)
		if err == nil || time.Now().After(deadline) || !sleep(ctx, 300*time.Millisecond) {
			return errors.Join(err, ctx.Err())
		}
	}
}

package live

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"northmere.example/rebound/client"
	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/sim/operator"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	healthEvery   = 50 * time.Millisecond
	progressEvery = 30 * protocol.OneMinute
)

// desk is the control room of a live run.
type desk struct {
	*part
	operator *operator.Operator
	tokens   map[string]string // by operator
	during   context.Context   // ends with the run
	tasks    sync.WaitGroup
	commits  *commitWatch

	mu         sync.Mutex
	clients    map[string]*client.Client
	lastCalled string // a server's URL
	noMajority []judge.Span
}

func newDesk(ctx context.Context, p *part) (*desk, error) {
	d := &desk{part: p, tokens: map[string]string{}, clients: map[string]*client.Client{}}
	d.operator = operator.New(p.world, d)
	names := []string{operator.Name}
	for _, step := range p.world.Timeline {
		names = append(names, step.Operator)
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		// Derating and unenrolling are also theirs to do.
		granted, err := p.admin.PutOperator(ctx, schema.Operator{Name: name, Role: schema.RoleAdmin})
		if err != nil {
			return nil, fmt.Errorf("adding operator %q: %w", name, err)
		}
		d.tokens[name] = granted.Token
	}
	var err error
	d.commits, err = newCommitWatch(p)
	return d, err
}

func (d *desk) open(during context.Context) {
	d.during = during
	d.Go(d.watchMajority)
	d.Go(d.showProgress)
	for _, url := range d.urls("any") {
		d.Go(func() { d.commits.follow(during, url, max(d.clock.Real(commitsEvery), healthEvery)) })
	}
}

func (d *desk) perform(index int) {
	step := &d.world.Timeline[index]
	d.say("%s", strings.TrimSpace(fmt.Sprintf("%s %s", step.Do, step.Event)))
	switch target := step.Do.Target(); {
	case target == scenario.OnEvents, target == scenario.OnFleet:
		d.operator.Perform(d.during, index)
	case target != scenario.OnServers:
	case d.servers == nil:
		d.operator.Skip(index, "the servers were not started by this run")
	default:
		if err := d.servers.perform(d, index); err != nil {
			d.operator.Skip(index, err.Error())
		}
	}
}

// close waits for the steps under way, and reads the dispatcher's final account.
func (d *desk) close(ctx context.Context, agenda *scenario.Agenda) (*judge.Run, error) {
	d.tasks.Wait()
	for _, c := range d.clients {
		c.Close()
	}
	if d.servers != nil {
		if err := d.servers.restoreMajority(); err != nil {
			return nil, err
		}
	}
	d.say("the run is over; reading the record")
	run := d.operator.Log(agenda)
	run.Mode, run.Strategy, run.NoMajority = Mode, judge.StrategyLedger, d.noMajority
	run.Commits = d.commits.times()
	err := d.record.persist(ctx, func(int) error {
		actions, err := whole(ctx, d.admin.Record, schema.RecordQuery{})
		if err == nil {
			run.Final, err = operator.Account(ctx, d.admin, actions)
		}
		return err
	})
	if err != nil { // the judge then finds every answered call lost
		run.NotRun = append(run.NotRun, "reading the dispatcher's account of its events: "+err.Error())
	}
	return run, nil
}

// watchMajority notes when the servers have no majority. Where this run causes the
// faults, only those can begin such a time, so a cluster that stalls by itself has no excuse.
func (d *desk) watchMajority() {
	var since protocol.Instant
	for running := true; running; {
		running = clock.Sleep(d.during, healthEvery)
		lost := d.servers != nil && !d.servers.majorityUp()
		if !lost && (since != 0 || d.servers == nil) {
			_, err := d.client(operator.Name, d.urls("any")).Health(d.during)
			lost = err != nil
		}
		if now := d.Now(); lost && since == 0 {
			since = now
		} else if since != 0 && (!lost || !running) {
			d.noMajority, since = append(d.noMajority, judge.Span{From: since, Until: now}), 0
		}
	}
}

func (d *desk) showProgress() {
	for d.Sleep(progressEvery) {
		api := d.client(operator.Name, d.urls("any"))
		events, err := api.Events(d.during)
		if err != nil || len(events) == 0 {
			continue
		}
		if status, err := api.EventStatus(d.during, events[0].ID); err == nil {
			homes := status.Homes
			d.say("%s: %d homes armed, %d still under a plan, %d silent, %d overriding",
				status.Event.Call.Name, homes.Armed, homes.Held, homes.Silent, homes.Overriding)
		}
	}
}

// Now implements operator.Host.
func (d *desk) Now() protocol.Instant { return d.clock.Now() }

// Sleep implements operator.Host.
func (d *desk) Sleep(duration protocol.Millis) bool {
	return clock.Sleep(d.during, d.clock.Real(duration))
}

// Go implements operator.Host.
func (d *desk) Go(f func()) { d.tasks.Go(f) }

// Client implements operator.Host.
func (d *desk) Client(name, via string) operator.Client {
	return amending{d.client(name, d.urls(via)), d.amend}
}

type amending struct {
	*client.Client
	amend func(*schema.Call) // may be nil
}

func (c amending) Call(ctx context.Context, call schema.Call) (schema.Event, error) {
	if c.amend != nil {
		c.amend(&call)
	}
	return c.Client.Call(ctx, call)
}

// Called implements operator.Host.
func (d *desk) Called(c operator.Client) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.lastCalled = c.(amending).Server()
}

func (d *desk) lastCalledURL() string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.lastCalled
}

// urls returns the servers that a request may try. If none is of the kind asked for, any will do.
func (d *desk) urls(via string) []string {
	all, cutOff := d.Profile.Servers, []string(nil)
	if d.servers != nil {
		all, cutOff = d.servers.urls()
	}
	minorityIsCutOff := 2*len(cutOff) < len(all)
	chosen := slices.DeleteFunc(slices.Clone(all), func(url string) bool {
		inMinority := slices.Contains(cutOff, url) == minorityIsCutOff
		return via == "other" && url == d.lastCalledURL() || via == "minority" && !inMinority || via == "majority" && inMinority
	})
	if len(chosen) == 0 {
		return all
	}
	return chosen
}

func (d *desk) client(name string, urls []string) *client.Client {
	d.mu.Lock()
	defer d.mu.Unlock()
	key := name + " " + strings.Join(urls, " ")
	if d.clients[key] == nil {
		profile := briskly(d.Profile, d.clock)
		profile.Servers, profile.Token = urls, d.tokens[name]
		d.clients[key], _ = client.New(profile) // the part has already made a client from this profile
	}
	return d.clients[key]
}

package bridge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/bridge/account"
	"northmere.example/rebound/internal/bridge/driver"
	"northmere.example/rebound/internal/edge/relay"
	"northmere.example/rebound/protocol"
)

const (
	// turnEvery is the longest between two turns of an account's loop, and shortestTurn the least under a sped-up clock.
	turnEvery    = protocol.Second / 10
	shortestTurn = 2 * time.Millisecond
	// A request is given up after requestTime, but no sooner than shortestRequest.
	requestTime     = 30 * protocol.Second
	shortestRequest = 2 * time.Second
	censusEvery     = time.Second
	// complainEvery is how often each fault of an account is logged.
	complainEvery = time.Minute
	// A driver goes by the host's clock once the servers have not told the time for aloneAfter. A hold may have to be taken away without them.
	aloneAfter = 2 * protocol.OneMinute
)

// ReportMessage is that of the debug line which has each report with news, as it is sent.
const ReportMessage = "reporting"

// running is an account. Its loop owns all but grants, inbox, stats and began.
type running struct {
	name        string
	thermostats []Thermostat
	grants      []atomic.Pointer[relay.Grant]
	inbox       inbox
	stats       atomic.Pointer[Stats]
	began       atomic.Int64 // as the account gives it

	log     *slog.Logger
	clock   clock.Clock
	started time.Time
	// epoch is the host's time at the start, and ahead how far the dispatcher's was ahead of the host's in the last run.
	epoch      protocol.Instant
	ahead      protocol.Millis
	aheadKnown bool
	store      *store
	driver     driver.Driver
	account    *account.Account
	// outbox has the reports that wait for the store, whose bytes are end to end in payloads.
	outbox   []outgoing
	payloads []byte
	replies  chan replied

	requests, failures uint64
	countedAt          time.Time
	// paceAt is when the account's pace and the host's error are next stored.
	paceAt       protocol.Millis
	complainedAt map[protocol.Fault]time.Time
}

type outgoing struct {
	position, length int
	urgent           bool
}

type replied struct {
	request *account.Request
	reply   account.Reply
	err     error
}

func (b *Bridge) openAccount(folder Folder) (_ *running, err error) {
	settings, err := folder.Load()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", folder, err)
	}
	name, count := filepath.Base(string(folder)), len(settings.Thermostats)
	r := &running{
		name: name, thermostats: settings.Thermostats, grants: make([]atomic.Pointer[relay.Grant], count), inbox: inbox{most: 1000 + 4*count},
		log: b.config.Log.With("account", name), clock: b.config.Clock, started: time.Now(), complainedAt: map[protocol.Fault]time.Time{},
	}
	if r.store, err = openStore(vfs.Default, folder.path("store"), r.log); err != nil {
		return nil, err
	}
	config := account.Config{Epoch: protocol.Instant(r.clock.Scaled(time.Second)) * protocol.InstantOf(r.started) / 1000, Send: r.send, Members: make([]account.Member, count)}
	// A driver's files are taken to be as old as the store. Rebuilding those of an upgraded bridge would bring back holds that it had just taken away.
	upgraded := false
	for i, t := range r.thermostats {
		memory, found := r.store.load(t.Device)
		upgraded = upgraded || found && r.store.unsealed
		config.Members[i] = account.Member{Device: t.Device, Varies: t.Varies, Store: memoryOf{r.store, t.Device}, Memory: memory, Copied: r.store.copied || !found}
	}
	r.epoch, r.aheadKnown = config.Epoch, r.store.get(aheadKey, &r.ahead)
	if r.driver, config.Limits, err = makers[settings.Driver].open(folder, &settings, host{b.config.Zone, r.now, r.log, r.store.copied && !upgraded}); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", folder, err), r.store.close())
	}
	r.store.get(paceKey, &config.Pace)
	r.store.get(runsKey, &config.Runs)
	r.account, r.replies = account.New(config), make(chan replied, config.AtOnce)
	r.count()
	return r, nil
}

func (r *running) timer() protocol.Millis { return r.clock.Scaled(time.Since(r.started)) }

// now returns the dispatcher's time, or zero while that is waited for.
func (r *running) now() protocol.Instant {
	if began := protocol.Instant(r.began.Load()); began != 0 {
		return began.Add(r.timer())
	}
	switch timer := r.timer(); {
	case timer < aloneAfter:
		return 0
	case r.aheadKnown:
		return r.epoch.Add(r.ahead + timer)
	}
	return r.clock.Now()
}

func (r *running) receive(timer protocol.Millis, d *delivery) {
	r.account.Receive(timer, d.position, d.downlink)
	r.began.Store(int64(r.account.Began()))
	driver.Overhear(r.driver, d.position, &d.downlink)
}

func (r *running) send(position int, report *protocol.Report, urgent bool) {
	before := len(r.payloads)
	r.payloads = protocol.AppendReport(r.payloads, report)
	r.outbox = append(r.outbox, outgoing{position, len(r.payloads) - before, urgent})
}

// run turns the loop until ctx ends. In each turn, what was decided is made durable before any of it is sent.
func (r *running) run(ctx context.Context, upstream *relay.Client) {
	var open sync.WaitGroup
	defer open.Wait()
	ticker := time.NewTicker(max(r.clock.Real(turnEvery), shortestTurn))
	defer ticker.Stop()
	for {
		ticked := false
		select {
		case <-ctx.Done():
			return
		case reply := <-r.replies:
			r.finish(reply)
		case <-ticker.C:
			ticked = true
		}
		for range len(r.replies) {
			r.finish(<-r.replies)
		}
		timer := r.timer()
		for _, d := range r.inbox.take() {
			r.receive(timer, &d)
		}
		r.account.Tick(timer)
		var requests []*account.Request
		for request := r.account.Next(timer); request != nil; request = r.account.Next(timer) {
			requests = append(requests, request)
		}
		if runs, changed := r.account.Runs(timer); changed {
			r.store.set(runsKey, runs)
		}
		// A request whose time runs out here, as in a stalled disk or a paused process, is not sent late.
		deadline := r.started.Add(r.clock.Real(timer) + max(r.clock.Real(requestTime), shortestRequest))
		if err := r.store.commit(); err != nil {
			r.account.CannotSave()
			r.complain(protocol.FaultBridgeStore, err)
		}
		for _, request := range requests {
			r.requests++
			open.Go(func() { r.replies <- r.ask(ctx, deadline, request) })
		}
		r.post(ctx, upstream)
		if upstream.Flush(ticked); time.Since(r.countedAt) >= censusEvery {
			r.count()
		}
	}
}

func (r *running) ask(ctx context.Context, deadline time.Time, request *account.Request) replied {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	reply, err := driver.Ask(ctx, r.driver, request)
	return replied{request, reply, err}
}

func (r *running) finish(done replied) {
	reply, members := done.reply, done.request.Members
	if done.err != nil {
		r.failures++
		r.complain(reply.Fault, done.err, members...)
	}
	for i, s := range reply.Shown {
		position, fault := i, cmp.Or(s.Fault, s.Unfit, protocol.FaultCloudRejects)
		if !done.request.Surveys() {
			position = members[i]
		}
		if s.Cause != nil {
			r.complain(fault, s.Cause, position)
		}
	}
	r.account.Finish(r.timer(), done.request, reply)
}

func (r *running) complain(fault protocol.Fault, cause error, positions ...int) {
	if time.Since(r.complainedAt[fault]) < complainEvery {
		return
	}
	log := r.log
	if r.complainedAt[fault] = time.Now(); len(positions) == 1 {
		log = log.With("device", r.thermostats[positions[0]].Device)
	}
	if fault == protocol.FaultBridgeStore {
		log.Error("the account's folder cannot be used, so its thermostats are not promised", "error", cause)
	} else {
		log.Warn("the maker's cloud has failed", "error", cause)
	}
}

// post hands the reports to the relay.
func (r *running) post(ctx context.Context, upstream *relay.Client) {
	rest, logs := r.payloads, r.log.Enabled(ctx, slog.LevelDebug)
	for _, o := range r.outbox {
		payload, grant := rest[:o.length], r.grants[o.position].Load()
		if rest = rest[o.length:]; grant == nil {
			continue
		}
		if logs && o.urgent {
			report := new(protocol.Report)
			_ = protocol.DecodeReport(payload, report) // it was made here
			r.log.Debug(ReportMessage, "device", r.thermostats[o.position].Device, "report", report)
		}
		upstream.Report(*grant, payload, o.urgent)
	}
	r.outbox, r.payloads = r.outbox[:0], r.payloads[:0]
}

func (r *running) count() {
	s := Stats{Name: r.name, Sound: r.store.failure() == nil, Thermostats: len(r.thermostats), Census: r.account.Census(r.timer()), Requests: r.requests, Failures: r.failures}
	for i := range r.grants {
		if r.grants[i].Load() != nil {
			s.SignedIn++
		}
	}
	if r.stats.Store(&s); r.timer() >= r.paceAt {
		if r.store.set(paceKey, r.account.Pace()); r.account.Began() != 0 {
			r.store.set(aheadKey, r.account.Began().Sub(r.epoch))
		}
		r.paceAt = r.timer() + protocol.OneMinute
	}
	r.countedAt = time.Now()
}

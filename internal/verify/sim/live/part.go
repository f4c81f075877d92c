// Package live runs a scenario against real servers, which it drives only as
// devices, meters and operators do: over MQTT and the HTTP API.
//
// A run is split into parts, one to a process, which share only the scenario
// and a start time. Part 0 also plays the control room. Local starts a cluster
// and as many parts as it needs on this machine; RunPart joins a cluster that is already up.
package live

import (
	"context"
	"fmt"
	"io"
	"net"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"northmere.example/rebound/client"
	"northmere.example/rebound/device/link"
	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Mode is this mode's name.
const Mode = "live"

// A goroutine simulates about this many homes each second of simulated time without falling behind.
const homeSecondsPerStreet = 30_000

// judgingGCPercent keeps a part that judges about as small as it was while it played.
const judgingGCPercent = 40

// Part says which share of a run to play, and against which cluster.
type Part struct {
	Index, Count int
	Profile      client.Config // an administrator's
	Gateways     []string
	// Start is called once the part's devices are connected, and returns the real time at which the run begins.
	Start func() (time.Time, error)
	// Out receives the part's history, if History is set.
	Out     string
	History bool
	// Progress receives a line now and then.
	Progress io.Writer
}

// part is a Part as it runs.
type part struct {
	Part
	world   *world.World
	past    past
	clock   clock.Clock
	admin   *client.Client
	record  *recordReader
	streets []*street
	meters  *meterFeed
	// servers is nil unless this process started the cluster.
	servers *servers
	// watch, if set, runs for as long as the scenario does.
	watch func(context.Context)
	amend func(*schema.Call)
}

// RunPart plays one part to the end of the run. Only part 0 returns a Run.
func RunPart(ctx context.Context, w *world.World, options Part) (*judge.Run, *judge.Tally, error) {
	return (&part{Part: options, world: w}).run(ctx)
}

// ClockFor returns the clock that a cluster must be founded with to run w.
func ClockFor(w *world.World) clock.Clock { return clock.Clock{Start: w.Start, Speed: w.Run.Speedup} }

func (p *part) run(ctx context.Context) (run *judge.Run, tally *judge.Tally, err error) {
	if p.admin, err = client.New(patiently(p.Profile)); err != nil {
		return nil, nil, err
	}
	defer p.admin.Close()
	p.admin.Prefer(p.server())
	if p.record, err = newRecordReader(p); err != nil {
		return nil, nil, err
	}
	defer p.record.web.CloseIdleConnections()
	var room *desk
	if p.Index == 0 {
		// Real hosts would have a time service, which knows nothing of a simulated clock.
		if err := p.admin.TrustClocks(ctx, schema.TimeTrust{Trust: schema.TrustHosts}); err != nil {
			return nil, nil, err
		}
		if room, err = newDesk(ctx, p); err != nil {
			return nil, nil, err
		}
	}
	dialer, err := p.connect(ctx)
	if err != nil {
		return nil, nil, err
	}
	p.clock = ClockFor(p.world)
	p.clock.Start = max(p.clock.Start, p.past.until)
	if p.clock.Origin, err = p.Start(); err == nil && room != nil {
		err = p.admin.StartClock(ctx, schema.ClockStart{Origin: p.clock.Origin})
	}
	if err == nil {
		run, err = p.play(ctx, room)
	}
	if dialer.Close(); err == nil && p.past.until != 0 {
		err = ErrNotJudged
	}
	if err != nil {
		return nil, nil, err
	}
	if tally, err = p.judge(ctx); err == nil && p.servers != nil {
		err = ctx.Err() // only a part of a larger run is worth keeping when interrupted
	}
	return run, tally, err
}

// server returns the one that this part tries first, so that parts share their work among all.
func (p *part) server() string { return p.Profile.Servers[p.Index%len(p.Profile.Servers)] }

// patiently suits the requests before and after a run, which are large and not timed.
func patiently(profile client.Config) client.Config {
	profile.AttemptTimeout, profile.Patience = time.Minute, 3*time.Minute
	return profile
}

// whole returns all of an export. Hundreds of parts ask at once, and a server then breaks off the slowest answers, so it asks again.
func whole[Query, Row any](ctx context.Context, export func(context.Context, Query, func(Row) error) error, query Query) (rows []Row, err error) {
	const attempts = 10
	for range attempts {
		rows = nil
		err = export(ctx, query, func(row Row) error {
			rows = append(rows, row)
			return nil
		})
		if len(rows) == 0 || schema.CodeOf(err) != schema.Unavailable { // the client itself repeats one that gave nothing
			break
		}
	}
	return rows, err
}

// connect builds the part's homes, and brings up the links that begin up.
func (p *part) connect(ctx context.Context) (*link.Dialer, error) {
	trust, err := identity.TrustTLS([]byte(p.Profile.CAPEM), identity.GatewayName)
	if err != nil {
		return nil, err
	}
	config := link.Config{Gateways: p.Gateways, TLS: trust}
	if p.Count > 1 && strings.HasPrefix(p.Gateways[0], "127.") {
		// From one address, a large fleet would take every port, and a restarted server could not listen.
		config.Dial = link.DialFrom(net.IPv4(127, 1, byte(p.Index>>7), byte(1+p.Index&127)))
	}
	dialer, err := link.NewDialer(config)
	if err != nil {
		return nil, err
	}
	p.meters = new(meterFeed)
	settle := p.build
	if p.past.until != 0 {
		settle = p.moveIn
	}
	if err := settle(ctx, dialer); err != nil {
		dialer.Close()
		return nil, err
	}
	return dialer, nil
}

// build starts the part's homes, on as many goroutines as they need.
func (p *part) build(ctx context.Context, dialer *link.Dialer) error {
	transformers := p.world.Part(p.Index, p.Count)
	work := float64(p.world.Homes) / float64(p.Count) * p.world.Run.Speedup
	p.streets = make([]*street, min(1+int(work/homeSecondsPerStreet), runtime.GOMAXPROCS(0), len(transformers)))
	group, ctx := errgroup.WithContext(ctx)
	for i := range p.streets {
		share := transformers[i*len(transformers)/len(p.streets) : (i+1)*len(transformers)/len(p.streets)]
		group.Go(func() error {
			p.streets[i] = newStreet(p, share, dialer)
			return p.streets[i].connect(ctx)
		})
	}
	return group.Wait()
}

// play runs the homes and the timeline until the end of the run.
func (p *part) play(ctx context.Context, room *desk) (*judge.Run, error) {
	during, stop := context.WithDeadline(ctx, p.realTime(p.world.End))
	defer stop()
	var tasks sync.WaitGroup
	for _, s := range p.streets {
		tasks.Go(func() { s.run(ctx) })
	}
	tasks.Go(func() { p.meters.run(during, p.Profile, p.server(), p.clock) })
	if p.watch != nil {
		tasks.Go(func() { p.watch(during) })
	}
	if room != nil {
		room.open(during)
	}
	agenda := p.followTimeline(during, room)
	tasks.Wait()
	if room == nil || ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return room.close(ctx, agenda)
}

// followTimeline performs each step as it falls due, and returns what was left.
func (p *part) followTimeline(ctx context.Context, room *desk) *scenario.Agenda {
	agenda := scenario.NewAgenda(p.world.Scenario)
	for agenda.Next() < p.past.until {
		due := agenda.Next()
		step, _ := agenda.Take(due)
		agenda.Acknowledge(step, due)
	}
	done := make(chan int, len(p.world.Timeline))
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for {
		select {
		case <-ctx.Done():
			return agenda
		case step := <-done:
			agenda.Acknowledge(step, p.clock.Now())
		case <-time.After(time.Until(p.realTime(min(agenda.Next(), p.world.End)))):
			due := agenda.Next()
			step, ok := agenda.Take(p.clock.Now())
			if !ok {
				continue
			}
			for _, s := range p.streets {
				s.apply(due, step)
			}
			// Other parts cannot see the operator's answer, so they take a step as acknowledged when it is due.
			tasks.Go(func() {
				if room != nil {
					room.perform(step)
				}
				done <- step
			})
		}
	}
}

func (p *part) realTime(t protocol.Instant) time.Time {
	return p.clock.Origin.Add(p.clock.Real(t.Sub(p.clock.Start)))
}

// judge sets the homes' logs against the dispatcher's record.
func (p *part) judge(ctx context.Context) (*judge.Tally, error) {
	if p.servers == nil { // dozens may share a machine, and judging makes garbage quickly
		defer debug.SetGCPercent(debug.SetGCPercent(judgingGCPercent))
		debug.FreeOSMemory() // of the connections
	}
	tallies := make([]*judge.Tally, len(p.streets))
	group, ctx := errgroup.WithContext(ctx)
	for i, s := range p.streets {
		group.Go(func() (err error) {
			var history io.Writer
			if p.History {
				file, err := judge.CreatePart(p.Out, fmt.Sprintf("part-%d-%d", p.Index, i))
				if err != nil {
					return err
				}
				defer file.Close()
				history = file
			}
			tallies[i], err = s.judge(ctx, history)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return judge.Merge(tallies...), nil
}

func (p *part) say(format string, args ...any) {
	at := p.clock.Now().Time().In(p.world.Location).Format("15:04:05")
	fmt.Fprintf(p.Progress, "%s  %s\n", at, fmt.Sprintf(format, args...))
}

package host

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/base/sched"
	"northmere.example/rebound/internal/cluster/trace"
	"northmere.example/rebound/internal/edge/relay"
)

// WorkerConfig describes a worker.
type WorkerConfig struct {
	Name     string
	Shards   int
	Clock    clock.Clock
	Log      *slog.Logger
	Describe func() Description
	Uplink   Uplink
	Trace    *trace.Recorder
}

// WorkerProcess is a Worker on a real machine, with gateways.
type WorkerProcess struct {
	*Worker
	Hub *relay.Hub

	resigned atomic.Bool
	stop     context.CancelFunc
	stopped  chan struct{}
}

// OpenWorker starts a worker. It does not wait for any server.
func OpenWorker(config WorkerConfig) *WorkerProcess {
	w, machine := &WorkerProcess{stopped: make(chan struct{})}, newClock(config.Clock)
	with := onMachine(machine, config.Shards, config.Log)
	with.Worker, with.Describe, with.Trace = config.Name, config.Describe, config.Trace
	with.Willing = func() bool { return !w.resigned.Load() && len(w.Hub.Connected()) > 0 }
	// It has no heartbeats to keep, so every core may plan or take over.
	with.Processors, with.Takeovers, with.SideBySide = func() int { return sched.Cores }, max(sched.Cores, 2), sideBySide(2*sched.Cores)
	uplink := config.Uplink
	uplink.Briefed = func(b *Briefing) {
		machine.origin.Store(int64(b.ClockOrigin))
		config.Uplink.Briefed(b)
	}
	w.Worker = NewWorker(with, uplink)
	w.Hub = relay.NewHub(w.Gateways(), config.Describe().Relay)
	w.with.Link = w.Hub
	var ctx context.Context
	ctx, w.stop = context.WithCancel(context.Background())
	w.Go(func() {
		defer close(w.stopped)
		work := []func(context.Context){w.Run, w.watchStrength}
		sched.Each(w, len(work), func(i int) { work[i](ctx) })
	})
	return w
}

// onMachine returns the surroundings that real servers and workers share.
func onMachine(machine *MachineClock, shards int, log *slog.Logger) Surroundings {
	boot, up := clock.Uptime()
	if boot != 0 { // a simulation skips time by moving its start, which no uptime counts
		boot += uint64(machine.base.Start)
	}
	return Surroundings{
		Shards: shards, Scheduler: sched.Machine{}, Clock: machine, Pace: machine.base, Keeper: machine.Keeper, Log: log,
		Run: rand.Uint64(), Incarnation: rand.Uint64() | 1, Boot: boot, Began: up - sched.Machine{}.Elapsed(),
		SideBySide: sideBySide(sched.Cores), SurvivePanics: true, Takeovers: max(sched.Cores/4, 2), Viewers: max(sched.Cores/2, 1),
	}
}

// Resign waits until the worker's shards have been given to others, ahead of a planned stop.
func (w *WorkerProcess) Resign(ctx context.Context) error {
	for w.resigned.Store(true); w.Holding(); {
		if !w.pause(ctx, retryPause, nil) {
			return ctx.Err()
		}
	}
	return nil
}

// Close stops the worker.
func (w *WorkerProcess) Close() {
	w.Hub.Close()
	w.stop()
	w.Wait(context.Background(), sched.Forever, w.stopped)
}

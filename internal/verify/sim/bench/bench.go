// Package bench times a cluster while a scenario plays against it in real time.
//
// Like the scenario, it uses only what an operator has: the API and the metrics.
// Before the timeline's first step it measures the fleet at rest, asks for previews
// and moves shards. After that it only watches what the timeline causes, and reads, but for the drills.
// Every answer is checked, and a wrong one fails the benchmark.
package bench

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"northmere.example/rebound/client"
	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/sim/live"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
)

// The schedule, from the start of the run.
const (
	// By restFrom most devices have sent their first report, and been told the time.
	restFrom  = 20 * protocol.Second
	restUntil = 30 * protocol.Second
	firstStep = 40 * protocol.Second
	// If the timeline leaves room, a later stretch is measured too. At its longest it holds
	// its fair share of all periodic work, of which the slowest is saving the learned models.
	stretchFrom    = 50 * protocol.Second
	longestStretch = 15 * protocol.OneMinute
	// recordsBeforeEnd is when homes' records are read, as they are longest at the end.
	recordsBeforeEnd = 10 * protocol.Second
)

// Check refuses a scenario that cannot be timed.
func Check(w *world.World) error {
	if w.Run.Speedup != 1 {
		return errors.New("a benchmark runs in real time; set run.clock_speedup_x to 1")
	}
	if leadOf(w) < firstStep {
		return fmt.Errorf("a benchmark measures the fleet at rest first; leave %.0f s before the first step", firstStep.Seconds())
	}
	return nil
}

// leadOf returns how long a run goes on before its first step.
func leadOf(w *world.World) protocol.Millis {
	return min(scenario.NewAgenda(w.Scenario).Next(), w.End).Sub(w.Start)
}

// lead returns how long the fleet is left at rest.
func (b *bench) lead() protocol.Millis {
	if b.drilled() {
		return firstStep
	}
	return leadOf(b.world)
}

// Run plays a scenario that has passed Check, and returns the judged run and its figures.
func Run(ctx context.Context, w *world.World, random *rand.Rand, options live.Local) (*judge.Run, *judge.Result, *Figures, error) {
	b := &bench{world: w, samples: map[measure][]float64{}, random: random}
	options.Watch, options.Amend = b.watch, b.confirm
	run, tallies, err := live.RunLocal(ctx, w, options)
	if err != nil {
		return nil, nil, nil, err
	}
	result := judge.Conclude(run, tallies...)
	b.takeResult(result)
	b.takeTargets(run)
	return run, result, b.figures(), nil
}

type bench struct {
	live.Stage
	world *world.World
	admin *client.Client
	// witnesses names a home in each shard. Only the shard's owner can answer for it.
	witnesses map[int]string
	dropped   map[string]float64

	// shown is the firm kW of the preview that a call is to confirm.
	shown atomic.Pointer[float64]
	// loggedBefore is a server's count of logged bytes once the fleet was at rest.
	loggedBefore float64

	mu       sync.Mutex
	random   *rand.Rand
	samples  map[measure][]float64
	problems []string
}

func (b *bench) watch(ctx context.Context, stage live.Stage) {
	b.Stage = stage
	b.record(fleetImport, stage.Import.Seconds())
	var err error
	if b.admin, err = client.New(stage.Cluster.Profile); err == nil {
		defer b.admin.Close()
		err = b.findWitnesses(ctx)
	}
	if err != nil {
		b.fail(ctx, "setting up", err)
		return
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	b.fail(ctx, "the fleet at rest", b.measureRest(ctx, restFrom, restUntil, reportCPU, gatewayCPU))
	if stretch := min(b.lead()-stretchFrom-(firstStep-restUntil), longestStretch); stretch >= protocol.OneMinute {
		b.fail(ctx, "a stretch at rest", b.measureRest(ctx, stretchFrom, stretchFrom+stretch, stretchCPU, stretchGatewayCPU))
	}
	for _, server := range stage.Cluster.Servers() {
		tasks.Go(func() { b.fail(ctx, "watching "+server.Name, b.watchServer(ctx, server)) })
	}
	for at, step := range b.steps() {
		tasks.Go(func() { b.fail(ctx, fmt.Sprint(step.Do, " ", step.Event), b.drill(ctx, at, step)) })
	}
	b.fail(ctx, "moving shards", b.timeMoves(ctx))
	b.fail(ctx, "previews", b.timePreviews(ctx))
	tasks.Go(func() { b.fail(ctx, "reduction reports", b.watchReports(ctx)) })
	if b.until(ctx, b.world.End.Add(-recordsBeforeEnd)) {
		b.fail(ctx, "homes' records", b.timeRecords(ctx))
		b.fail(ctx, "the fleet at the end", b.measureEnd(ctx))
	}
}

// takeResult copies the figures that the judge works out from the devices' own logs.
func (b *bench) takeResult(result *judge.Result) {
	take := func(m measure, value *float64) {
		if value != nil {
			b.record(m, *value)
		}
	}
	take(reconnect, result.ReconnectP99)
	for _, e := range result.Events {
		if e.Event == retargeted {
			continue
		}
		take(rejoin, e.RejoinP99)
		if e.Event != previewed {
			take(joinedLater, e.JoinedLaterPct)
		}
		take(armedFirst, e.ArmedP99OfFirst)
		switch {
		case b.killedAtCall(e.Event):
			take(answerWithKill, &e.Answer)
			take(armedWithKill, e.ArmedP99)
		case e.Event == previewed:
			take(answerPreviewed, &e.Answer)
			take(armedPreviewed, e.ArmedP99OfFirst) // the next call's plans name it too, in homes that it did not need
		case e.Event == crowding:
			take(answerCrowded, &e.Answer)
		default:
			take(answer, &e.Answer)
			take(armed, e.ArmedP99)
		}
	}
}

// killedAtCall reports whether the timeline takes a server down within seconds of an event's call.
func (b *bench) killedAtCall(event string) bool {
	const within = 5 * protocol.Second
	var called protocol.Instant
	for at, step := range b.steps() {
		if step.Do == scenario.CallEvent && step.Event == event {
			called = at
		} else if isKill(step) && called != 0 && at.Sub(called) <= within {
			return true
		}
	}
	return false
}

// steps yields the timeline in order, as if every step were answered at once.
func (b *bench) steps() iter.Seq2[protocol.Instant, *scenario.Step] {
	return func(yield func(protocol.Instant, *scenario.Step) bool) {
		for agenda := scenario.NewAgenda(b.world.Scenario); agenda.Next() < b.world.End; {
			at := agenda.Next()
			index, _ := agenda.Take(at)
			agenda.Acknowledge(index, at)
			if !yield(at, &b.world.Timeline[index]) {
				return
			}
		}
	}
}

func (b *bench) record(m measure, value float64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.samples[m] = append(b.samples[m], value)
}

// fail notes a wrong or missing answer. One that the end of the run cut short is merely not measured.
func (b *bench) fail(ctx context.Context, doing string, err error) {
	if err != nil && ctx.Err() == nil {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.problems = append(b.problems, fmt.Sprintf("%s: %v", doing, err))
	}
}

// until waits for a moment of the run, and reports whether the run is still on.
func (b *bench) until(ctx context.Context, t protocol.Instant) bool {
	return clock.Sleep(ctx, b.Clock.Real(t.Sub(b.Clock.Now())))
}

// timed records how long f takes, if it succeeds.
func (b *bench) timed(m measure, f func() error) error {
	began := time.Now()
	err := f()
	if err == nil {
		b.record(m, time.Since(began).Seconds())
	}
	return err
}

// Package virtual runs a scenario in one process and in virtual time, with the
// product's own backend, host, state machines and device code.
//
// The grid is divided into cells that share nothing: each has some homes, the
// shards that serve them, and a judge. Cells run in parallel from one moment at
// which the control room or the cluster acts to the next, and are all at rest
// while it does. So a seed gives the same result on any number of cores.
package virtual

import (
	"context"
	"errors"
	"fmt"
	"time"

	"northmere.example/rebound/internal/base/sched"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/sim/operator"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/internal/verify/sim/tasks"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Mode is how result.json names this kind of run.
const Mode = "virtual"

// longestStride bounds how far the cells run without a pause, in which the run can be stopped.
const longestStride = 5 * protocol.OneMinute

// Options says how to run a scenario.
type Options struct {
	// Strategy is one of Strategies.
	Strategy string
	// Setback, if not nil, spares ShapedSetback the search for its settings.
	Setback *Setback
	// History, if not empty, is the output directory in which to keep the raw record.
	History string
	// Progress, if not nil, is told the simulated time now and then.
	Progress func(protocol.Instant)
	// Record, if not nil, is given what each command adds to a shard's record. Shards call it concurrently.
	Record func(grid.Shard, *record.Writes)
	// Logged, if not nil, is given each command that a shard applies, in the same way.
	Logged func(*shard.Command)
	// Simulated, if not nil, is told in the same way of each simulation that a planner runs.
	Simulated func(rank owner.Rank, devices int)
	// Reported, if not nil, is given each event's reduction report as the run ends.
	Reported func(schema.Reduction)
	// Checked, if not nil, is given what house meters show of each event as the run ends.
	Checked func(schema.MeterCheck)
	// Truths, if not nil, is given what happened behind each transformer as the run ends.
	Truths func([]*judge.Truth)

	adminHash []byte // of the first admin's token
}

// strategy is whatever answers the operator and talks to the devices.
type strategy interface {
	// start prepares for the run, and makes its cells with simulation.addCell.
	start(ctx context.Context) error
	client(operator, via string) operator.Client
	called(operator.Client)
	// fault performs a step on the servers, or says why it cannot.
	fault(index int) error
	// work does what is due while the cells are at rest, and next says when there is more.
	work()
	next() protocol.Instant
	// finish adds the strategy's own account to the operator's log.
	finish(ctx context.Context, run *judge.Run) error
}

// simulation is one run. It is the operator's Host.
type simulation struct {
	now   protocol.Instant
	tasks tasks.Tasks
	// stood is the time that tasks have had while the clock stood still.
	stood time.Duration
	// shift ends with the timeline, and the operator's waits with it.
	shift context.Context

	world    *world.World
	options  Options
	strategy strategy
	cells    []*cell
	agenda   *scenario.Agenda
	operator *operator.Operator
}

// Run simulates a scenario to its end, and judges it.
func Run(ctx context.Context, w *world.World, options Options) (*judge.Run, *judge.Result, error) {
	return newSimulation(w, options).run(ctx)
}

func newSimulation(w *world.World, options Options) *simulation {
	s := &simulation{now: w.Start, world: w, options: options, agenda: scenario.NewAgenda(w.Scenario)}
	s.tasks.Timer = func() time.Duration { return s.now.Sub(w.Start).Duration() + s.stood }
	s.operator = operator.New(w, s)
	return s
}

func (s *simulation) run(ctx context.Context) (_ *judge.Run, _ *judge.Result, err error) {
	switch s.options.Strategy {
	case judge.StrategyLedger:
		s.strategy = newProduct(s)
	case AllAtOnce, RandomDelay, ShapedSetback:
		s.strategy, s.world.Version1 = &yardstick{simulation: s}, true // abilities are part of the product, and not of its rivals
	default:
		return nil, nil, fmt.Errorf("there is no strategy %q; use one of %v", s.options.Strategy, Strategies)
	}
	defer func() {
		s.tasks.Stop()
		for _, c := range s.cells {
			err = errors.Join(err, c.closeHistory())
		}
	}()
	if err := s.strategy.start(ctx); err != nil {
		return nil, nil, fmt.Errorf("loading the fleet: %w", err)
	}
	if err := s.play(ctx, s.world.End); err != nil {
		return nil, nil, err
	}
	return s.conclude(ctx)
}

// play runs the timeline, but for the steps that are due at the end or later.
func (s *simulation) play(ctx context.Context, end protocol.Instant) error {
	var leave context.CancelFunc
	s.shift, leave = context.WithCancel(ctx)
	defer leave()
	for s.now < end {
		if err := ctx.Err(); err != nil {
			return err
		}
		for index, due := s.agenda.Take(s.now); due; index, due = s.agenda.Take(s.now) {
			s.perform(s.shift, index)
		}
		s.stride(min(s.agenda.Next(), end))
		if s.options.Progress != nil {
			s.options.Progress(s.now)
		}
	}
	leave()
	s.tasks.Resume()
	return nil
}

// stride lets the control room and the cluster act, and then runs the cells
// until one of them next has to, but no further than limit.
func (s *simulation) stride(limit protocol.Instant) {
	for s.strategy.work(); s.tasks.Resume(); {
		s.strategy.work()
	}
	to := max(s.now, min(limit, s.agenda.Next(), s.nextWake(), s.strategy.next(), s.now.Add(longestStride)))
	inParallel(s.cells, func(c *cell) { c.advance(to) })
	s.now = to
}

func (s *simulation) perform(ctx context.Context, index int) {
	switch target := s.world.Timeline[index].Do.Target(); target {
	case scenario.OnServers:
		if err := s.strategy.fault(index); err != nil {
			s.operator.Skip(index, err.Error())
		}
	default:
		inParallel(s.cells, func(c *cell) { c.partition.Apply(s.now, index) })
		if target != scenario.OnWorld {
			s.Go(func() {
				s.operator.Perform(ctx, index)
				s.agenda.Acknowledge(index, s.now)
			})
			return
		}
	}
	s.agenda.Acknowledge(index, s.now)
}

func (s *simulation) conclude(ctx context.Context) (*judge.Run, *judge.Result, error) {
	run := s.operator.Log(s.agenda)
	run.Mode, run.Strategy = Mode, s.options.Strategy
	if err := s.strategy.finish(ctx, run); err != nil {
		return nil, nil, fmt.Errorf("reading the dispatcher's account: %w", err)
	}
	inParallel(s.cells, (*cell).finish)
	var tallies []*judge.Tally
	for _, c := range s.cells {
		if c.err != nil {
			return nil, nil, c.err
		}
		tallies = append(tallies, c.tally)
	}
	if s.options.Truths != nil {
		s.options.Truths(judge.Merge(tallies...).Truths)
	}
	if s.options.History != "" {
		if err := judge.WriteRun(s.options.History, run); err != nil {
			return nil, nil, err
		}
	}
	return run, judge.Conclude(run, tallies...), nil
}

// nextWake returns when the first of the tasks' waits runs out.
func (s *simulation) nextWake() protocol.Instant {
	return s.now.Add(protocol.Millis((s.tasks.Next() - s.tasks.Elapsed() + time.Millisecond - 1) / time.Millisecond))
}

// Now implements operator.Host.
func (s *simulation) Now() protocol.Instant { return s.now }

// Go implements operator.Host.
func (s *simulation) Go(f func()) { s.tasks.Go(f) }

// Sleep implements operator.Host.
func (s *simulation) Sleep(d protocol.Millis) bool {
	return s.tasks.Wait(s.shift, d.Duration()) == sched.Timeout
}

// Client implements operator.Host.
func (s *simulation) Client(name, via string) operator.Client { return s.strategy.client(name, via) }

// Called implements operator.Host.
func (s *simulation) Called(c operator.Client) { s.strategy.called(c) }

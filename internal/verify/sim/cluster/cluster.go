// Package cluster is the seeded simulation of a replicated cluster: the real
// consensus core, storage layout, host, backend and state machines, on simulated networks,
// disks and clocks, all on one goroutine.
//
// One seed chooses the cluster's shape, which faults are in play, and when each
// strikes. Safety is checked at every step. Then the faults stop, and the
// cluster must recover and finish its work, so doing nothing cannot pass.
package cluster

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"northmere.example/rebound/internal/cluster/replica/core"
	"northmere.example/rebound/internal/cluster/replica/store"
	"northmere.example/rebound/internal/verify/sim/tasks"
	"northmere.example/rebound/internal/verify/sim/timed"
	"northmere.example/rebound/protocol"
)

// millis is the machines' time, counted from the start of a run.
type millis = protocol.Millis

const (
	second = protocol.Second
	// recoveryLimit is how long the cluster has to recover once the faults stop.
	recoveryLimit = 120 * second
	outagesFor    = 70 * second
	// maxSteps is several times what the longest sound run takes.
	maxSteps = 2_000_000
)

// workload is what runs on the cluster.
type workload interface {
	groups() int
	// stateMachines makes each group's empty state machine for a process that is starting.
	stateMachines(p *process) []core.StateMachine
	// start begins the work, and returns until when faults should go on.
	start() millis
	// finished is asked repeatedly once the faults have stopped and the cluster has recovered.
	finished() bool
	// conclude makes the last checks, once all replicas agree.
	conclude()
}

// Options change how a seed is run. Any of them may be nil, and so may they all.
type Options struct {
	// Trace is told each step.
	Trace io.Writer
	// Play has faults and requests to make in place of the seed's. Keep is given those that are made.
	Play, Keep *Script
	// Workers gives a fleet some, with faults of their own.
	Workers bool
}

// Result describes a run that passed.
type Result struct {
	// Digest sums up all that was applied, and when. A seed always gives the same one.
	Digest uint64
	// Counts says how often each kind of thing happened.
	Counts map[string]int
	// Logs has what each group applied, in the last history.
	Logs [][]core.Entry
}

// violation is the panic with which a check ends a run.
type violation string

func fail(format string, args ...any) { panic(violation(fmt.Sprintf(format, args...))) }

func must(err error) {
	if err != nil {
		fail("unexpected error: %v", err)
	}
}

// simulation is one run.
type simulation struct {
	random *dice
	now    millis
	steps  int
	events timed.Queue[func()]
	trace  io.Writer // nil for none
	counts map[string]int

	workload        workload
	checkpointBytes int
	machines        []*machine
	halted          []*process
	// workers has every run of one.
	workers []*process
	network network
	faults  faults
	monitor monitor
	// hints are the addresses that a moved server is looked for at.
	hints []string
	// wallClock, if set, is the time that an operator goes by.
	wallClock func() time.Time
	// alwaysForcing makes this one of the runs in which the operator forces the gate.
	alwaysForcing bool
	// lossy means that the gate is forced over old disks, so that there is more than one history.
	lossy bool
	// faulty, if not nil, is a machine whose states get spoiled. auditEvery is zero for the default.
	faulty      *machine
	auditEvery  time.Duration
	withWorkers bool
}

// Run simulates one seed.
// One seed in four runs the dispatcher on a small fleet. The others run plain
// logs, which leaves more of their time for faults in replication.
func Run(seed uint64, options *Options) (Result, error) {
	return run(seed, options, func(s *simulation) {
		if servers := pick(s, 3, 3, 5, 5, 5); seed%4 == 0 {
			s.assemble(newFleet(s, fleetScenario), servers)
		} else {
			s.assemble(newLogs(s), servers)
		}
		s.storm()
	})
}

// RunOrders is Run with an office that tries every operator's action on the small fleet. It also checks that a
// confirmed change is in force within a bound, and that admitted kW never exceeds what can be given.
// Most seeds have long outages that spare a majority, and the rest have Run's storm of faults.
func RunOrders(seed uint64, options *Options) (Result, error) { return runOrders(seed, options, nil) }

// RunRushedOrders is RunOrders with an office that calls for the next minute, and makes extensions at once.
func RunRushedOrders(seed uint64, options *Options) (Result, error) {
	return runOrders(seed, options, (*shift).rushed)
}

// RunOvertakenOrders is RunOrders with an office that sheds a transformer while each call is being planned.
func RunOvertakenOrders(seed uint64, options *Options) (Result, error) {
	return runOrders(seed, options, (*shift).overtaken)
}

func runOrders(seed uint64, options *Options, actions func(*shift) []func()) (Result, error) {
	return run(seed, options, func(s *simulation) {
		f := newFleet(s, ordersScenario)
		f.watch = newInForce(f)
		f.watch.actions = actions
		f.takeOrders(f)
	})
}

// takeOrders runs a workload that is this fleet, under long outages or a storm.
func (f *fleet) takeOrders(w workload) {
	s := f.simulation
	if s.assemble(w, pick(s, 3, 3, 5)); s.chance(0.2) {
		s.storm()
		return
	}
	f.start()
	s.faults, f.outages = faults{simulation: s}, new(outages)
	f.outages.start(s, s.now+outagesFor)
	s.runUntil(func() bool { return s.now >= f.outages.until })
}

// storm starts the work, and runs it under faults of every kind.
func (s *simulation) storm() {
	end := s.workload.start()
	s.faults.start(s)
	s.runUntil(func() bool { return s.now >= end })
}

// run has begin run a cluster under faults, and then requires it to recover and finish its work.
func run(seed uint64, options *Options, begin func(*simulation)) (Result, error) {
	s := newSimulation(seed, options)
	err := s.guard(func() {
		begin(s)
		s.faults.stop()
		s.demand("recovery", s.recovered)
		s.demand("the end of the work", s.workload.finished)
		s.demand("agreement among all replicas", s.monitor.converged)
		s.checkNoFalseAlarm()
		s.workload.conclude()
	})
	if err != nil {
		return Result{}, fmt.Errorf("seed %d, %w", seed, err)
	}
	result := Result{Digest: s.monitor.digest, Counts: s.counts}
	for _, h := range s.monitor.histories {
		result.Logs = append(result.Logs, h.log)
	}
	return result, nil
}

func newSimulation(seed uint64, options *Options) *simulation {
	options = cmp.Or(options, new(Options))
	random := &dice{Rand: rand.New(rand.NewPCG(seed, 0)), played: options.Play, kept: options.Keep}
	return &simulation{random: random, trace: options.Trace, counts: map[string]int{}, withWorkers: options.Workers}
}

// guard turns a failed check, or a panic in the code under test, into an error.
func (s *simulation) guard(run func()) (err error) {
	defer func() {
		cause := recover()
		if crash, ok := cause.(tasks.Crash); ok && is[violation](crash.Cause) {
			cause = crash.Cause
		}
		s.stopTasks()
		switch cause := cause.(type) {
		case nil:
		case violation:
			err = fmt.Errorf("at %d ms: %s", s.now, cause)
		default:
			err = fmt.Errorf("at %d ms: panic: %v\n%s", s.now, cause, debug.Stack())
		}
	}()
	run()
	return nil
}

func is[T any](value any) bool {
	_, ok := value.(T)
	return ok
}

// stopTasks frees the coroutines of every process that there has been.
func (s *simulation) stopTasks() {
	for _, p := range slices.Concat(s.halted, s.processes(), s.workers) {
		if p.server != nil {
			p.server.tasks.Stop()
		}
	}
}

// assemble founds a cluster and starts its servers.
func (s *simulation) assemble(w workload, servers int) {
	s.workload, s.checkpointBytes = w, pick(s, 1<<10, 8<<10, 64<<10)
	s.network, s.monitor = newNetwork(s), newMonitor(s)
	var founders []core.Member
	for range servers {
		m := s.addMachine()
		founders = append(founders, core.Member{Name: m.name, Address: m.address})
	}
	for i, m := range s.machines {
		checkpoints := make([]*store.Checkpoint, s.workload.groups())
		for group := range checkpoints {
			checkpoints[group] = new(store.Checkpoint)
		}
		identity := store.Identity{Cluster: 1, Server: uint64(i + 1), Name: m.name, Groups: len(checkpoints)}
		must(store.New(m.disk).Create(identity, core.Found(founders, checkpoints)))
		m.boot()
	}
}

func (s *simulation) after(d millis, event func()) { s.events.Add(protocol.Instant(s.now+d), event) }

// every repeats an event at random intervals of up to twice mean.
func (s *simulation) every(mean millis, event func()) {
	s.after(s.interval(mean), func() {
		event()
		s.every(mean, event)
	})
}

func (s *simulation) runUntil(done func() bool) {
	for !done() {
		s.steps++
		if s.steps > maxSteps {
			fail("no progress: the cluster is busy without end\n%s", s.describe())
		}
		s.now = millis(s.events.Next())
		s.events.Take()()
	}
}

func (s *simulation) pass(d millis) {
	end := s.now + d
	s.runUntil(func() bool { return s.now >= end })
}

// demand runs until a condition holds, and fails if that takes too long.
func (s *simulation) demand(what string, condition func() bool) {
	for deadline := s.now + recoveryLimit; !condition(); {
		if s.now > deadline {
			fail("no progress: still waiting for %s\n%s", what, s.describe())
		}
		next := s.now + second/10
		s.runUntil(func() bool { return s.now >= next })
	}
}

// recovered reports whether every machine in service is an open voter in every
// group, no other server is, and every group has a leader.
func (s *simulation) recovered() bool {
	var ids []core.ServerID
	for _, m := range s.inService() {
		if m.process == nil {
			return false
		}
		ids = append(ids, m.process.id)
	}
	slices.Sort(ids)
	for _, p := range s.processes() {
		status := p.core.Status()
		if !status.Ready || len(status.Members) != len(ids) ||
			slices.ContainsFunc(status.Members, func(m core.MemberStatus) bool { return m.Stage != core.Voting }) ||
			slices.ContainsFunc(status.Groups, func(g core.GroupStatus) bool { return g.Leader == 0 || !slices.Equal(g.Voters, ids) }) {
			return false
		}
	}
	return true
}

func (s *simulation) describe() (text string) {
	for _, m := range s.inService() {
		if m.process == nil {
			text += m.name + ": not running\n"
			continue
		}
		status := m.process.core.Status()
		text += fmt.Sprintf("%s: id %d, ready %v, waiting for %v, groups %v, members", m.name, status.Self, status.Ready, status.Waiting, status.Groups)
		for _, member := range status.Members {
			text += fmt.Sprintf(" %s/%d/%v", member.Name, member.ID, member.Stage)
		}
		text += "\n"
	}
	return text
}

// note counts an event and traces it.
func (s *simulation) note(kind string, details ...any) {
	s.counts[kind]++
	if s.trace != nil {
		fmt.Fprintln(s.trace, append([]any{s.now, kind}, details...)...)
	}
}

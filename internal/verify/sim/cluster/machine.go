package cluster

import (
	"bytes"
	"fmt"
	"log/slog"
	"slices"

	"northmere.example/rebound/internal/cluster/replica/core"
	"northmere.example/rebound/internal/cluster/replica/store"
	"northmere.example/rebound/internal/state/shard"
)

// machine is a computer with a disk.
type machine struct {
	*simulation
	name, address string
	disk          *disk
	// process is nil while the machine is off, or is on and has yet to join.
	process *process
	joining *core.Member
	// retired machines have been removed or lost, and never run again.
	retired bool
	// syncTime and applyTime are the most that a write and a task take.
	syncTime, applyTime millis
	// leastSync is the least that a write takes, for a disk that is slow every time.
	leastSync millis
}

func (s *simulation) addMachine() *machine {
	m := &machine{simulation: s, name: fmt.Sprint("s", len(s.machines)+1), disk: new(disk)}
	if m.address = m.name; len(s.machines) < len(s.hints)-2 {
		m.address = s.hints[len(s.machines)]
	}
	m.runAtFullSpeed()
	s.machines = append(s.machines, m)
	return m
}

func (m *machine) runAtFullSpeed() { m.leastSync, m.syncTime, m.applyTime = 1, 8, 2 }

func (s *simulation) machineAt(address string) *machine {
	if at := slices.IndexFunc(s.machines, func(m *machine) bool { return m.address == address && !m.retired }); at >= 0 {
		return s.machines[at]
	}
	return nil
}

func (s *simulation) inService() []*machine {
	return slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m.retired })
}

func (s *simulation) processes() (running []*process) {
	for _, m := range s.machines {
		if m.process != nil {
			running = append(running, m.process)
		}
	}
	return running
}

func (m *machine) on() bool { return m.process != nil || m.joining != nil }

func (m *machine) boot() {
	if m.on() || m.retired {
		return
	}
	data := store.New(m.disk)
	identity, err := data.Identity()
	must(err)
	if identity == nil {
		m.joining = &core.Member{Name: m.name, Address: m.address, Token: m.random.Uint64() | 1}
		m.keepJoining(m.joining)
		return
	}
	p := &process{machine: m, id: identity.Server, incarnation: m.random.Uint64(), store: data}
	m.process = p
	m.note("start", m.name, "as", p.id)
	var machines []core.StateMachine
	for group, machine := range m.workload.stateMachines(p) {
		p.watched = append(p.watched, m.monitor.watch(p, core.GroupID(group), machine))
		machines = append(machines, p.watched[group])
	}
	p.core, p.appliers, err = core.Start(core.Config{
		Identity: *identity, Address: m.address, Hints: m.hints, Incarnation: p.incarnation,
		CheckpointBytes: m.checkpointBytes, AuditEvery: m.auditEvery, Pressing: shard.ChangesEnrolment, Log: slog.New(slog.DiscardHandler),
	}, data, machines)
	must(err)
	p.tasks = make([][]core.Task, len(p.appliers))
	p.publish(true)
	p.keepTicking(m.between(45, 55)) // clocks run at different rates
}

// keepJoining does what a real server with an empty disk does: it tells every
// member so, and asks for a new identity.
func (m *machine) keepJoining(self *core.Member) {
	if m.joining != self {
		return
	}
	for _, other := range m.inService() {
		m.network.call(m, other, callLane, func(p *process) {
			if m.joining != self {
				return
			}
			p.core.Emptied(*self)
			p.core.Amend(core.Amendment{Action: core.Join, Member: *self}, func(member core.Member, err error) {
				if err == nil {
					identity := p.core.IdentityFor(member)
					m.network.carry(other, m, callLane, func() { m.joined(self, identity) })
				}
			})
		})
	}
	m.after(second/5, func() { m.keepJoining(self) })
}

func (m *machine) joined(self *core.Member, identity store.Identity) {
	if m.joining == self {
		m.joining = nil
		must(store.New(m.disk).Create(identity, nil))
		m.note("joined", m.name)
		m.boot()
	}
}

// halt stops the machine's process. A kill shows at once as broken connections.
// A power cut is silent, and takes any part of what was not synced.
func (m *machine) halt(powerCut bool) {
	p := m.process
	m.process, m.joining = nil, nil
	if p == nil {
		return
	}
	m.halted = append(m.halted, p)
	if p.writing != nil && m.chance(0.5) {
		must(p.store.Write(p.writing.Changes, false))
	}
	if powerCut {
		m.disk.rewind(pick(m.simulation, m.disk.synced, m.disk.synced+m.random.IntN(len(m.disk.history)-m.disk.synced+1)))
		return
	}
	m.disk.synced = len(m.disk.history) // opening the database flushes it
	for _, other := range m.machines {
		m.network.call(m, other, 0, func(q *process) {
			q.core.Disconnected(core.Sender{ID: p.id, Incarnation: p.incarnation})
		})
	}
}

// process is one run of a server. It does for the core what replica.Node does.
type process struct {
	*machine
	id          core.ServerID
	incarnation uint64
	store       *store.Store
	core        *core.Core
	appliers    []*core.Applier
	watched     []*watched
	tasks       [][]core.Task
	writing     *core.Write
	server      *server // nil unless the workload is the fleet

	// spoiled means that a worker's memory has been changed.
	spoiled bool
	// writesWaitUntil is the end of a time for which its disk hangs.
	writesWaitUntil millis
	// appliesFrom has, for some groups, the end of a time in which their appliers get nothing done.
	appliesFrom map[core.GroupID]millis
	// While it is paused, inputs wait in backlog.
	pausedUntil millis
	backlog     []func()
}

func (p *process) isWorker() bool { return p.id == 0 }

func (p *process) alive() bool { return p.process == p }

func (p *process) paused() bool { return p.now < p.pausedUntil || len(p.backlog) > 0 }

// input runs f as one of the process's steps, and carries out its effects.
func (p *process) input(f func()) {
	switch {
	case !p.alive():
	case p.paused():
		p.backlog = append(p.backlog, f)
	default:
		f()
		p.dispatch()
	}
}

// later is input after a delay.
func (p *process) later(d millis, f func()) { p.after(d, func() { p.input(f) }) }

func (p *process) pause(d millis) {
	if p.now < p.pausedUntil {
		return
	}
	p.pausedUntil = p.now + d
	p.after(d, func() {
		backlog := p.backlog
		p.backlog = nil
		p.input(func() {
			if !p.isWorker() {
				p.core.Starved(d.Duration())
			}
		})
		for _, f := range backlog {
			p.input(f)
		}
	})
}

func (p *process) keepTicking(interval millis) {
	p.later(interval, func() {
		p.core.Tick()
		p.publish(false)
		p.keepTicking(interval)
	})
}

func (p *process) publish(changed bool) {
	if p.server != nil {
		p.server.publish(changed)
	}
}

func (p *process) dispatch() {
	if p.server != nil {
		p.server.work()
	}
	if p.isWorker() {
		return
	}
	effects := p.core.Effects()
	if effects.Changed && p.server != nil {
		p.server.publish(true)
		p.later(0, func() {})
	}
	for _, out := range effects.Send {
		p.network.send(p.machine, out)
	}
	if effects.Write != nil {
		p.write(effects.Write)
	}
	for _, task := range effects.Tasks {
		if p.tasks[task.Group] = append(p.tasks[task.Group], task); len(p.tasks[task.Group]) == 1 {
			p.runTasks(task.Group)
		}
	}
	if effects.Forked {
		p.note("forked", p.name)
		if !p.lossy {
			fail("%s took itself to be of another history, though nothing was given up", p.name)
		}
		p.halt(false)
		return
	}
	if effects.Dismissed {
		p.note("dismissed", p.name)
		if !p.faults.removed[p.id] {
			fail("server %d was dismissed, though nobody removed or replaced it", p.id)
		}
		p.halt(false)
		p.retired = true
	}
}

func (p *process) write(w *core.Write) {
	var delay millis
	if w.Sync {
		delay = p.between(p.leastSync, p.syncTime)
	}
	p.writing = w
	p.later(max(delay, p.writesWaitUntil-p.now), func() {
		p.writing = nil
		if len(w.Changes) > 0 {
			must(p.store.Write(w.Changes, w.Sync))
		}
		p.core.Written()
	})
}

// runTasks runs the tasks that a group has waiting, after a delay.
func (p *process) runTasks(group core.GroupID) {
	p.later(max(p.between(0, p.applyTime), p.appliesFrom[group]-p.now), func() {
		tasks := p.tasks[group]
		p.tasks[group] = nil
		for _, task := range tasks {
			outcome, err := p.appliers[group].Run(task)
			must(err)
			if outcome.Shipment != nil {
				p.ship(outcome.Shipment)
			}
			p.core.Applied(outcome)
		}
	})
}

func (p *process) ship(shipment *core.Shipment) {
	var stream bytes.Buffer
	must(shipment.Err)
	p.counts["shipment"]++
	must(shipment.Image.Stream(&stream))
	header, to := shipment.Header, p.machineAt(shipment.Address)
	ended := false
	end := func(delivered bool) {
		if !ended {
			ended = true
			p.core.Shipped(header, delivered)
		}
	}
	p.later(2*second, func() { end(false) })
	p.network.call(p.machine, to, callLane, func(q *process) {
		staged, err := q.store.Stage(header.Group, &stream)
		must(err)
		q.later(q.between(0, 4*q.syncTime), func() {
			if q.core.Install(header, staged) {
				q.note("snapshot", q.name, "group", header.Group, "at", staged.Index)
			} else {
				must(q.store.Unstage(header.Group, staged))
			}
			q.network.carry(to, p.machine, callLane, func() { p.input(func() { end(true) }) })
		})
	})
}

package cluster

import (
	"encoding/binary"
	"fmt"
	"slices"

	"northmere.example/rebound/internal/cluster/replica/core"
	"northmere.example/rebound/internal/cluster/replica/store"
)

// RunForks forces the gate over old disks, up to four times, so that confirmed changes are given up. The servers that were
// missing then return with them. It requires that none of those answers from its own history, that what has been confirmed since
// the last forcing is kept, and that no server which took part in that forcing stops.
func RunForks(seed uint64, options *Options) (Result, error) {
	s := newSimulation(seed, options)
	if err := s.guard(func() { (&forks{simulation: s, count: 1 + s.random.IntN(3)}).run() }); err != nil {
		return Result{}, fmt.Errorf("seed %d, %w", seed, err)
	}
	return Result{Counts: s.counts}, nil
}

// maxForkSteps is several times what the longest sound run takes. Two histories can keep each other busy without end.
const maxForkSteps = 300_000

// forks is a workload of numbered proposals and reads. The monitor knows only one history, so it makes its own checks.
type forks struct {
	*simulation
	count    int
	proposed uint64
	forcings int
	// confirmed is each group's list as of the last change that was confirmed since the last forcing.
	confirmed [][]uint64
	// present are the machines of that forcing.
	present []*machine
}

func (f *forks) run() {
	s := f.simulation
	s.steps = maxSteps - maxForkSteps
	s.lossy, f.confirmed = true, make([][]uint64, f.count)
	s.assemble(f, pick(s, 3, 3, 5))
	s.network.divert = func(_, _ *machine, e *core.Envelope, _ func()) bool {
		for _, m := range e.Messages {
			s.steps += len(m.Raft.GetEntries()) / 10
		}
		return false
	}
	s.faults = faults{simulation: s, removed: map[core.ServerID]bool{}}
	s.every(50, f.work)
	s.demand("a cluster", s.recovered)
	all := slices.Clone(s.machines)
	s.random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	early, majority := map[*machine]int{}, core.Majority(len(all))
	for _, m := range all {
		early[m] = len(m.disk.history)
	}
	f.separate(all[:1])
	f.pass(f.between(100, 3*second))
	for range pick(s, 1, 1, 2, 3) {
		f.force(all[:majority], func(m *machine) int { return pick(s, early[m], len(m.disk.history), len(m.disk.history)) })
	}
	if s.chance(0.5) { // with those that were missing, and one whose disk is from before
		f.force(all[majority-1:], func(m *machine) int {
			if m == all[majority-1] {
				return early[m]
			}
			return len(m.disk.history)
		})
	}
	for _, m := range all {
		if s.chance(0.3) { // so that there may be no leader when they return
			m.halt(false)
		}
	}
	s.faults.stop()
	s.demand("recovery", func() bool {
		f.wipeForked()
		return s.recovered()
	})
	for _, p := range s.processes() {
		for group := range core.GroupID(f.count) {
			read := false
			s.demand("a read", func() bool {
				p.input(func() { f.read(p, group, func() { read = true }) })
				return read || !p.alive()
			})
		}
	}
}

// separate cuts some machines off from the rest.
func (f *forks) separate(some []*machine) {
	f.faults.eachRoute(func(r route) { f.network.cut[r] = slices.Contains(some, r.from) != slices.Contains(some, r.to) })
}

// force restarts a majority on so many batches of each one's disk, and goes on without the rest.
func (f *forks) force(present []*machine, batches func(*machine) int) {
	f.note("forcing")
	f.present = present
	for _, m := range f.machines {
		if slices.Contains(present, m) || f.chance(0.5) {
			m.halt(false)
		}
	}
	f.separate(present)
	f.pass(4 * second) // for messages that are on their way
	f.forcings++
	clear(f.confirmed)
	for _, m := range present {
		m.disk.rewind(batches(m))
		m.boot()
	}
	f.demand("a change after the forcing", func() bool {
		at := f.wallTime()
		for _, m := range present {
			if p := m.process; p != nil && f.chance(0.2) {
				p.input(func() { _, _ = p.core.ForceGate(at) }) // it is refused until they have spoken
			}
		}
		return !slices.ContainsFunc(f.confirmed, func(list []uint64) bool { return list == nil }) &&
			!slices.ContainsFunc(present, func(m *machine) bool { return m.process == nil || !m.process.core.Status().Ready })
	})
	f.pass(f.between(100, 5*second))
}

// wipeForked does as a server says that has stopped for its history.
func (f *forks) wipeForked() {
	for _, m := range f.machines {
		if m.on() {
			continue
		}
		if slices.Contains(f.present, m) {
			fail("%s has stopped, though it took part in the last forcing", m.name)
		}
		m.disk = new(disk)
		m.boot()
	}
}

func (f *forks) work() {
	p, group := pick(f.simulation, f.processes()...), core.GroupID(f.random.IntN(f.count))
	if p == nil {
		return
	}
	p.input(func() {
		f.read(p, group, func() {})
		f.proposed++
		p.core.Propose(group, 0, binary.BigEndian.AppendUint64(nil, f.proposed), func(result any, err error) {
			if list, _ := result.([]uint64); err == nil && len(list) > len(f.confirmed[group]) {
				f.compare(p, list, f.confirmed[group])
				f.confirmed[group] = list
			}
		})
	})
}

func (f *forks) read(p *process, group core.GroupID, then func()) {
	confirmed, forcings := f.confirmed[group], f.forcings
	p.core.Barrier(group, func(err error) {
		if err == nil && forcings == f.forcings { // or what had been confirmed may have been given up
			f.counts["read"]++
			f.compare(p, p.watched[group].StateMachine.(*numbers).list, confirmed)
			then()
		}
	})
}

func (*forks) compare(p *process, list, confirmed []uint64) {
	if len(list) < len(confirmed) || !slices.Equal(list[:len(confirmed)], confirmed) {
		fail("%s answered with %v, and %v has been confirmed", p.name, list, confirmed)
	}
}

func (f *forks) groups() int    { return f.count }
func (f *forks) start() millis  { return 0 }
func (f *forks) finished() bool { return true }
func (f *forks) conclude()      {}

func (f *forks) stateMachines(*process) (machines []core.StateMachine) {
	for range f.count {
		machines = append(machines, new(numbers))
	}
	return machines
}

// numbers lists the proposals that it has applied, which is also the result of each.
type numbers struct {
	list []uint64 `wire:"1"`
}

func (n *numbers) Apply(e core.Entry, _ core.Rows) any {
	n.list = append(n.list, binary.BigEndian.Uint64(e.Data))
	return slices.Clip(n.list)
}

func (n *numbers) Snapshot(put func([]byte) error) error { return store.Split(n, put) }

func (n *numbers) Restore(pieces store.Pieces) error {
	n.list = nil
	return store.Join(pieces, n)
}

func (*numbers) Lead(uint64) {}
func (*numbers) Follow()     {}
func (*numbers) Weight() int { return 0 }

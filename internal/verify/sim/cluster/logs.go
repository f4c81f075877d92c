package cluster

import (
	"encoding/binary"
	"errors"

	"northmere.example/rebound/internal/cluster/replica/core"
	"northmere.example/rebound/internal/cluster/replica/store"
)

// logs is the plain workload: numbered proposals and reads, to any server at any time.
type logs struct {
	*simulation
	count    int
	proposed uint64
	// padding is how many bytes follow the number in each proposal.
	padding int
	// weights has those of the groups that weigh anything.
	weights map[core.GroupID]int
	// refused and applied must have no proposal in common.
	refused, applied map[uint64]bool
	// closing is set once the cluster has recovered. Each group must then take a write and serve a read.
	closing  bool
	finishes map[core.GroupID]bool
}

func newLogs(s *simulation) *logs {
	return &logs{
		simulation: s, count: 1 + s.random.IntN(3),
		refused: map[uint64]bool{}, applied: map[uint64]bool{}, finishes: map[core.GroupID]bool{},
	}
}

func (l *logs) groups() int { return l.count }

func (l *logs) stateMachines(p *process) (machines []core.StateMachine) {
	for group := range l.count {
		machines = append(machines, &tally{logs: l, group: core.GroupID(group)})
	}
	return machines
}

func (l *logs) start() millis {
	l.every(pick[millis](l.simulation, 10, 30, 100), func() {
		p, group := pick(l.simulation, l.processes()...), core.GroupID(l.random.IntN(l.count))
		switch {
		case p == nil || l.finishes[group]:
		case l.chance(0.2):
			p.input(func() { p.barrier(group, func() {}) })
		case l.chance(0.1):
			p.input(func() { p.skim(group) })
		default:
			p.input(func() { l.propose(p, group) })
		}
	})
	return l.between(10*second, 40*second)
}

func (l *logs) propose(p *process, group core.GroupID) {
	l.proposed++
	number, closing := l.proposed, l.closing
	p.core.Propose(group, 0, append(binary.BigEndian.AppendUint64(nil, number), make([]byte, l.padding)...), func(result any, err error) {
		switch {
		case err == nil && result != number:
			fail("proposal %d got the result of %v", number, result)
		case err == nil && closing:
			p.barrier(group, func() { l.finishes[group] = true })
		case err != nil && !errors.Is(err, core.ErrUnknownOutcome):
			l.refused[number] = true
			l.check(number)
		}
	})
}

func (l *logs) check(number uint64) {
	if l.refused[number] && l.applied[number] {
		fail("proposal %d was refused, and yet applied", number)
	}
}

func (l *logs) finished() bool {
	l.closing = true
	return len(l.finishes) == l.count
}

func (l *logs) conclude() {}

// tally sums proposals. It writes, overwrites and deletes rows, to exercise their replay.
type tally struct {
	logs  *logs        `wire:"-"`
	group core.GroupID `wire:"-"`
	count uint64       `wire:"1"`
	sum   uint64       `wire:"2"`
	// spoiledOn is the server whose memory has changed the state, or zero.
	spoiledOn core.ServerID `wire:"3"`
}

func (t *tally) Weight() int { return t.logs.weights[t.group] }

func (t *tally) Apply(e core.Entry, rows core.Rows) any {
	number := binary.BigEndian.Uint64(e.Data)
	t.logs.applied[number] = true
	t.logs.check(number)
	t.count, t.sum = t.count+1, t.sum*31+number
	rows.Put(binary.BigEndian.AppendUint64([]byte{1}, t.count), e.Data[:8])
	rows.Put([]byte{2, byte(number % 4)}, e.Data[:8])
	if t.count%16 == 0 {
		rows.DeleteRange([]byte{1}, binary.BigEndian.AppendUint64([]byte{1}, t.count-12))
	}
	return number
}

func (t *tally) Snapshot(put func([]byte) error) error { return store.Split(t, put) }

func (t *tally) Restore(pieces store.Pieces) error { return store.Join(pieces, t) }

func (t *tally) Lead(uint64) {}
func (t *tally) Follow()     {}

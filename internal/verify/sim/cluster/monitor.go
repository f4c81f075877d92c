package cluster

import (
	"encoding/binary"
	"errors"
	"hash/crc64"
	"slices"

	"northmere.example/rebound/internal/cluster/replica/core"
	"northmere.example/rebound/internal/cluster/replica/store"
	"northmere.example/rebound/internal/model/grid"
)

var checksums = crc64.MakeTable(crc64.ECMA)

// monitor checks replication from outside, whatever the workload. It keeps its
// own history of each group, which no crash can take from it.
type monitor struct {
	*simulation
	histories []history
	digest    uint64
}

type history struct {
	// entries is every proposal that any replica has applied, in order.
	entries []applied
	log     []core.Entry
	leaders map[uint64]uint64 // the incarnation that led each term
	// pressed counts the entries up to the last that is pressing.
	pressed int
	// givenUp has the entries of histories that a forced gate has left. The old disks may hold some that they had yet to commit.
	givenUp []applied
}

type applied struct{ term, index, checksum uint64 }

func newMonitor(s *simulation) monitor {
	m := monitor{simulation: s, histories: make([]history, s.workload.groups())}
	for group := range m.histories {
		m.histories[group].leaders = map[uint64]uint64{}
	}
	return m
}

// watched is a state machine under the monitor's eye. The first piece of its snapshots is its count.
type watched struct {
	core.StateMachine
	*history
	process *process
	group   core.GroupID
	count   int // of entries applied
	// first means that no replica had applied the latest entry before this one, in any history.
	first   bool
	leading bool
}

func (m *monitor) watch(p *process, group core.GroupID, machine core.StateMachine) *watched {
	return &watched{StateMachine: machine, history: &m.histories[group], process: p, group: group}
}

func (w *watched) Apply(e core.Entry, rows core.Rows) any {
	if w.process.lossy {
		return w.StateMachine.Apply(e, rows)
	}
	this := applied{e.Term, e.Index, crc64.Checksum(e.Data, checksums)}
	if w.first = w.count == len(w.entries); w.first {
		if w.entries = append(w.entries, this); pressing(e.Data) {
			w.pressed = len(w.entries)
		}
		w.log = append(w.log, e)
		w.first = !slices.Contains(w.givenUp, this)
		m := &w.process.monitor
		m.digest = m.digest*1099511628211 + this.checksum + uint64(m.now)
		m.counts["entry"]++
	} else if other := w.entries[w.count]; other != this {
		fail("a committed change was lost: %s applied entry %d of term %d in group %d, in place of entry %d of term %d",
			w.process.name, e.Index, e.Term, w.group, other.index, other.term)
	}
	w.count++
	return w.StateMachine.Apply(e, rows)
}

func (w *watched) Snapshot(put func([]byte) error) error {
	if err := put(binary.BigEndian.AppendUint64(nil, uint64(w.count))); err != nil {
		return err
	}
	return w.StateMachine.Snapshot(put)
}

func (w *watched) Restore(pieces store.Pieces) error {
	count := -1
	err := w.StateMachine.Restore(func(visit func([]byte) error) error {
		return pieces(func(piece []byte) error {
			if count >= 0 {
				return visit(piece)
			}
			count = int(binary.BigEndian.Uint64(piece))
			return nil
		})
	})
	if w.leading || count < w.count && !w.process.core.Status().Astray {
		fail("%s restored group %d while leading, or to an earlier state", w.process.name, w.group)
	}
	w.count = count
	return err
}

func (w *watched) Lead(term uint64) {
	if server := w.process.server; server != nil && w.group > 0 && w.group <= shardCount {
		checkModels(server.host, grid.Shard(w.group))
	}
	w.process.note("lead", w.process.name, "group", w.group, "term", term)
	if _, taken := w.leaders[term]; taken || w.leading {
		fail("group %d has two leaders in term %d", w.group, term)
	}
	if w.count < len(w.entries) && w.entries[w.count].term < term {
		fail("a committed change was lost: %s leads group %d in term %d without entry %d", w.process.name, w.group, term, w.entries[w.count].index)
	}
	w.leaders[term], w.leading = w.process.incarnation, true
	w.StateMachine.Lead(term)
}

func (w *watched) Follow() {
	if !w.leading {
		fail("%s stopped leading group %d without having started", w.process.name, w.group)
	}
	w.leading = false
	w.StateMachine.Follow()
}

// barrier is Core.Barrier, checked: then runs only on a state that has all that was applied anywhere before.
func (p *process) barrier(group core.GroupID, then func()) {
	p.core.Barrier(group, p.expect(group, len(p.watched[group].entries), then))
}

// skim is Core.Skim, checked likewise.
func (p *process) skim(group core.GroupID) {
	p.core.Skim(group, p.expect(group, p.watched[group].pressed, func() {}))
}

// pressing picks one entry in sixteen.
func pressing(data []byte) bool { return crc64.Checksum(data, checksums)%16 == 1 }

// expect returns the end of a read, which must see so many of a group's entries.
func (p *process) expect(group core.GroupID, known int, then func()) func(error) {
	w := p.watched[group]
	return func(err error) {
		if errors.Is(err, core.ErrUnavailable) {
			return
		}
		must(err)
		p.counts["read"]++
		if w.count < known {
			fail("stale read: %s passed a barrier in group %d with %d of %d changes", p.name, group, w.count, known)
		}
		then()
	}
}

// converged reports whether every replica has applied the whole history, and
// if so checks that their states and rows are the same.
func (m *monitor) converged() bool {
	running := m.processes()
	for group := range m.histories {
		for _, p := range running {
			if p.watched[group].count < len(m.histories[group].entries) {
				return false
			}
		}
	}
	for group := range m.histories {
		for _, p := range running[1:] {
			if p.checksum(group) != running[0].checksum(group) {
				fail("%s and %s applied the same entries to group %d, but their states or rows differ", p.name, running[0].name, group)
			}
		}
	}
	return true
}

func (p *process) checksum(group int) uint64 {
	var sum uint64
	must(p.watched[group].Snapshot(func(piece []byte) error {
		sum = crc64.Update(sum, checksums, piece)
		return nil
	}))
	must(p.appliers[group].Rows().Scan(nil, nil, func(key, value []byte) bool {
		sum = crc64.Update(crc64.Update(sum, checksums, key), checksums, value)
		return true
	}))
	return sum
}

package core

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"
)

const (
	maxReads    = 1 << 12
	readLimit   = 10 * second
	readResends = second / 2
)

// read is a barrier that waits first for the leader's commit index, then for the entries up to it.
type read struct {
	id    uint64
	since ticks
	index uint64 // zero until a majority has confirmed the leader
	skim  bool   // it does not wait for postponed entries
	done  func(error)
}

// Barrier calls done on a group's applier once that has applied every entry
// that was committed anywhere before this call. Any replica can do this.
func (c *Core) Barrier(id GroupID, done func(error)) { c.groups[id].beginRead(read{done: done}) }

// Skim is Barrier for a reader that needs only the entries that are Pressing. It leaves the others postponed.
func (c *Core) Skim(id GroupID, done func(error)) {
	c.groups[id].beginRead(read{skim: true, done: done})
}

func (g *group) beginRead(r read) {
	if len(g.reads) >= maxReads {
		g.endRead(r, ErrBusy)
		return
	}
	g.core.lastRead++
	r.id, r.since = g.core.lastRead, g.core.now
	g.reads = append(g.reads, r)
	g.ask(r)
	g.advance()
}

func (g *group) endRead(r read, err error) {
	if !r.skim {
		g.catchUp()
	}
	g.queueAhead(Task{then: func() { r.done(err) }})
}

func (g *group) ask(r read) {
	if r.index == 0 && g.gate.open && (g.leadership == nil || g.established()) {
		g.node.ReadIndex(binary.BigEndian.AppendUint64(nil, r.id))
	}
}

func (g *group) resendReads() {
	for _, r := range g.reads {
		g.ask(r)
	}
}

func (g *group) confirmReads(states []raft.ReadState) {
	for _, state := range states {
		id := binary.BigEndian.Uint64(state.RequestCtx)
		if at := slices.IndexFunc(g.reads, func(r read) bool { return r.id == id }); at >= 0 {
			g.reads[at].index = state.Index
		}
	}
	if len(states) > 0 {
		g.releaseReads()
	}
}

// releaseReads ends the barriers whose entries are ahead of them in the applier's queue.
func (g *group) releaseReads() {
	g.reads = slices.DeleteFunc(g.reads, func(r read) bool {
		reached := r.index != 0 && r.index <= g.handed.Index && !g.audit.astray
		if reached {
			g.endRead(r, nil)
		}
		return reached
	})
}

func (g *group) tickReads() {
	now := g.core.now
	for len(g.reads) > 0 && now-g.reads[0].since >= readLimit {
		g.endRead(g.reads[0], ErrUnavailable)
		g.reads = g.reads[1:]
	}
	for _, r := range g.reads {
		if (now-r.since)%readResends == 0 {
			g.ask(r)
		}
	}
	g.advance()
}

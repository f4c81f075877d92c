package core

import (
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	// MaxEntryBytes is the size of the largest proposal.
	MaxEntryBytes = 64 << 20
	// maxPendingBytes and maxPending bound what a group has accepted and not yet applied.
	maxPendingBytes = 2 * MaxEntryBytes
	maxPending      = 1 << 14

	// handOverLimit is how long proposals wait for a transfer of leadership before it is given up.
	handOverLimit = second
	// deafAfter is how long a leader goes on speaking to a group when it hears no majority.
	deafAfter = 2 * second
	// pauseLimit is the longest that a backup holds proposals back.
	pauseLimit = 2 * second
)

// Done receives a proposal's result on its group's applier.
type Done func(result any, err error)

type proposal struct {
	data  []byte
	done  Done
	index uint64 // once it is in the log
}

// leadership is the state of one term as leader.
type leadership struct {
	since ticks
	// established means that all entries of earlier terms have gone to the applier.
	established bool
	// logged proposals are in the log, in order. held ones wait for a pause or a transfer to end.
	logged, held []proposal
	pendingBytes int

	successor     ServerID // during a transfer
	handOverUntil ticks
	// reconfiguring is the index of the last change of configuration proposed.
	reconfiguring uint64
	// inherited is the last index of earlier terms. removals are those that the roster's leader has proposed since.
	inherited uint64
	removals  []ServerID
	// informedAt is an index that no pressing entry of an earlier term follows.
	informedAt uint64
	// commits has the commit index at each of the last few seconds, oldest first.
	commits [lagSeconds + 1]uint64
}

func (g *group) established() bool { return g.leadership != nil && g.leadership.established }

// deaf reports whether this server has not heard a majority for some time. A leader must then fall silent:
// followers that still hear it would refuse to elect another, and Raft can take many seconds to unseat it.
func (g *group) deaf() bool {
	c, heard := g.core, 0
	for _, id := range g.configuration.Voters {
		if id == c.self.ID || c.now-c.peer(id).heard < deafAfter+c.leeway {
			heard++
		}
	}
	return heard < Majority(len(g.configuration.Voters))
}

// Propose appends data to a group's log, if this server leads it in the given
// term; zero means any. Proposals are applied in the order made. done is
// called exactly once, unless the server stops first.
func (c *Core) Propose(id GroupID, term uint64, data []byte, done Done) {
	g := c.groups[id]
	l := g.leadership
	switch {
	case len(data) == 0 || len(data) > MaxEntryBytes:
		g.refuse(done, fmt.Errorf("a proposal of %d bytes is outside the limits of 1 to %d", len(data), MaxEntryBytes))
	case !g.established() || (term != 0 && term != g.term):
		g.refuse(done, ErrNotLeader)
	case l.pendingBytes+len(data) > maxPendingBytes || len(l.logged)+len(l.held) >= maxPending:
		g.refuse(done, ErrBusy)
	default:
		l.pendingBytes += len(data)
		l.held = append(l.held, proposal{data: data, done: done})
		g.logHeld()
	}
}

func (g *group) refuse(done Done, err error) {
	g.queue(Task{then: func() { done(nil, err) }})
}

func (g *group) logHeld() {
	l := g.leadership
	if l.successor != 0 || g.core.paused() {
		return
	}
	for _, p := range l.held {
		must(g.node.Propose(p.data))
		p.index = g.last.Index + 1
		l.logged = append(l.logged, p)
		g.advance()
	}
	l.held = nil
}

// takeThrough returns the proposals that committed with the entries up to index.
func (l *leadership) takeThrough(index uint64) []proposal {
	n := 0
	for ; n < len(l.logged) && l.logged[n].index <= index; n++ {
		l.pendingBytes -= len(l.logged[n].data)
	}
	taken := slices.Clone(l.logged[:n])
	clear(l.logged[:n])
	l.logged = l.logged[n:]
	return taken
}

func (g *group) endLeadership() {
	l := g.leadership
	if l == nil {
		return
	}
	g.leadership = nil
	if l.established {
		g.queue(Task{follow: true})
	}
	for _, p := range l.logged {
		g.refuse(p.done, ErrUnknownOutcome)
	}
	for _, p := range l.held {
		g.refuse(p.done, ErrNotLeader)
	}
}

func (g *group) tickLeadership() {
	l := g.leadership
	if l == nil {
		return
	}
	if l.successor != 0 && g.core.now >= l.handOverUntil {
		if g.core.unwilling || g.core.choked {
			g.forceElection(l.successor)
		}
		l.successor = 0
		g.node.TransferLeader(g.core.self.ID) // which calls a transfer off
	}
	g.continueHandOver()
	g.logHeld()
}

// forceElection tells a successor to stand without waiting to hear that it has every entry, which
// a leader behind a congested link may never hear in time. If it has not, it loses, and another stands.
func (g *group) forceElection(successor ServerID) {
	g.core.send(g.id, &pb.Message{Type: new(pb.MsgTimeoutNow), From: new(g.core.self.ID), To: new(successor), Term: new(g.term)})
}

// Transfer starts to hand a group that this server leads to another voter.
func (c *Core) Transfer(id GroupID, to ServerID) error {
	g := c.groups[id]
	switch {
	case g.leadership == nil:
		return ErrNotLeader
	case to == c.self.ID:
		return nil
	case !slices.Contains(g.configuration.Voters, to) || !c.fit(to):
		return fmt.Errorf("%s cannot lead now: it must be a reachable voter that has caught up and is not draining", c.roster.nameOf(to))
	}
	g.beginHandOver(to)
	return nil
}

func (g *group) beginHandOver(to ServerID) {
	if l := g.leadership; l.successor == 0 {
		l.successor, l.handOverUntil = to, g.core.now+handOverLimit
		g.continueHandOver()
	}
}

// continueHandOver first lets proposals in flight commit, so that their
// outcome is known. It stops waiting halfway, in case the disk is the trouble.
func (g *group) continueHandOver() {
	l := g.leadership
	if l != nil && l.successor != 0 && (len(l.logged) == 0 || g.core.now >= l.handOverUntil-handOverLimit/2) {
		g.node.TransferLeader(l.successor)
		g.advance()
	}
}

// SetWilling sets whether this server wants to lead. While it does not, it
// gives up its groups, and leads only if nobody else can.
func (c *Core) SetWilling(willing bool) { c.unwilling = !willing }

// Pause asks every leader to hold proposals back for a moment, or to resume.
func (c *Core) Pause(on bool) {
	c.pausingUntil = 0
	if on {
		c.pausingUntil = c.now + pauseLimit
	}
}

func (c *Core) paused() bool {
	return c.now < c.pausingUntil || slices.ContainsFunc(c.peers, func(p *peer) bool { return p.beacon.Pause && c.hears(p.id) })
}

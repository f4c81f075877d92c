package core

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// postponement is a group's part in a Postpone.
//
// Nobody waits for a follower's state machine: an entry is committed once it is
// stored, and a read that must be fresh passes a barrier first. So in a burst the followers'
// work, which is most of the cluster's, can be left for later. It is taken up
// at once if the replica is read, may soon stand for election, or meets an entry that cannot wait.
type postponement struct {
	until    ticks
	pressing Pressing
	// tasks hold committed entries, in order. Raft's limit on entries being applied bounds them.
	tasks []Task
	// lax means that the applier has been given a task that may wait, and has not been told otherwise since.
	lax bool
}

// Pressing picks out the proposals that a follower must apply even in a burst. It must be quick, and depend on data alone.
type Pressing func(data []byte) bool

// Postpone leaves the processors to the groups that this server leads. For about d
// the given groups take no checkpoint, and those that it follows apply no further than the last pressing
// entry. They then catch up one after another, over as long again. It may shorten an earlier Postpone, and never prolongs one.
func (c *Core) Postpone(groups []GroupID, d time.Duration, pressing Pressing) {
	wait := ticks(d / TickInterval)
	for i, id := range groups {
		p, until := &c.groups[id].postponed, c.now+wait+wait*ticks(i)/ticks(len(groups))
		if c.now >= p.until || until < p.until {
			p.until, p.pressing = until, pressing
		}
	}
}

func (g *group) postponing() bool { return g.core.now < g.postponed.until }

// unneeded reports whether nobody waits for the state machine.
func (g *group) unneeded() bool {
	thorough := func(r read) bool { return !r.skim }
	return g.role == raft.StateFollower && g.gate.open && !slices.ContainsFunc(g.reads, thorough) && !g.heir()
}

// review ends a postponement that is over, and hurries the applier of a state machine that has come to be needed.
func (g *group) review() {
	p := &g.postponed
	if len(p.tasks) == 0 && !p.lax {
		return
	}
	needed := !g.unneeded()
	if needed || !g.postponing() {
		g.catchUp()
	}
	if needed && p.lax {
		p.lax, g.core.effects.Awaited = false, append(g.core.effects.Awaited, g.id)
	}
}

// mayWait reports whether a committed entry can be put off. Raft will not campaign until a change of voters is applied.
func (g *group) mayWait(e *pb.Entry) bool {
	return g.postponing() && e.GetType() == pb.EntryNormal && !g.postponed.pressing(e.GetData())
}

// lastPressing returns how far the state machine must apply to have had every pressing entry in the log.
func (g *group) lastPressing() uint64 {
	first, _ := g.log.FirstIndex()
	stored, _ := g.log.LastIndex()
	if first = max(first, g.applied+1); g.core.pressing == nil || g.durable != g.last || first > stored {
		return g.last.Index
	}
	entries, err := g.log.Entries(first, stored+1, math.MaxUint64)
	must(err)
	for _, e := range slices.Backward(entries) {
		if e.GetType() == pb.EntryNormal && g.core.pressing(e.GetData()) {
			return e.GetIndex()
		}
	}
	return first - 1
}

// informed is GroupStatus.Informed.
func (g *group) informed() bool {
	l := g.leadership
	return l != nil && g.commit > l.inherited && g.applied >= l.informedAt && !g.audit.astray
}

// catchUp gives the applier all that was postponed.
func (g *group) catchUp() {
	for _, task := range g.postponed.tasks {
		task.hurried = g.postponing()
		g.queueAhead(task)
	}
	g.postponed.tasks = nil
}

// queueAhead gives the applier a task now, ahead of any that were postponed.
func (g *group) queueAhead(task Task) {
	task.Group, g.postponed.lax = g.id, task.MayWait
	g.core.effects.Tasks = append(g.core.effects.Tasks, task)
}

// queue gives the applier a task now, behind any that were postponed.
func (g *group) queue(task Task) {
	g.postponed.tasks = append(g.postponed.tasks, task)
	g.catchUp()
}

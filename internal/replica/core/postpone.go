package core

import (
	"time"

	"go.etcd.io/raft/v3"
)

// postponement is a group's part in a Postpone.
//
// Nobody waits for a follower's state machine: an entry is committed once it is
// stored, and a read that must be fresh passes a barrier first. So in a burst the followers'
// work, which is most of the cluster's, can be left for later. It is taken up
// at once if the replica is read, stands for election or is reconfigured.
type postponement struct {
	until ticks
	// tasks hold committed entries, in order. Raft's limit on entries being applied bounds them.
	tasks []Task
}

// Postpone leaves the processors to the groups that this server leads. For about d
// the given groups take no checkpoint, and those that it follows apply nothing. They
// then catch up one after another, over as long again. It never prolongs an earlier Postpone.
func (c *Core) Postpone(groups []GroupID, d time.Duration) {
	wait := ticks(d / TickInterval)
	for i, id := range groups {
		if p := &c.groups[id].postponed; c.now >= p.until {
			p.until = c.now + wait + wait*ticks(i)/ticks(len(groups))
		}
	}
}

func (g *group) postponing() bool { return g.core.now < g.postponed.until }

// unneeded reports whether the state machine may fall behind.
func (g *group) unneeded() bool {
	return g.postponing() && g.role == raft.StateFollower && g.gate.open && len(g.reads) == 0
}

// catchUp gives the applier all that was postponed.
func (g *group) catchUp() {
	for _, task := range g.postponed.tasks {
		task.Group, task.hurried = g.id, g.postponing()
		g.core.effects.Tasks = append(g.core.effects.Tasks, task)
	}
	g.postponed.tasks = nil
}

// queue gives the applier a task now, behind any that were postponed.
func (g *group) queue(task Task) {
	g.postponed.tasks = append(g.postponed.tasks, task)
	g.catchUp()
}

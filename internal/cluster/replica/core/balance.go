package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// A move costs the new leader a takeover, and that load can bring the next move. So a server that is only
// slow gives its groups up one at a time, and nothing moves for the sake of speed while most servers are slow.

// settleTime is how long a leader, a returned server or a cluster that was overloaded is left alone before leaders are evened out.
const settleTime = 10 * second

// burden is what one server leads, or is being handed.
type burden struct{ weight, groups int }

func (b burden) with(g *group) burden { return burden{b.weight + g.weight, b.groups + 1} }

// lighter compares burdens for one who has a group to place. Those that weigh nothing even out the numbers.
func (b burden) lighter(than burden, g *group) bool {
	if g.weight > 0 && b.weight != than.weight {
		return b.weight < than.weight
	}
	return b.groups < than.groups
}

// worthMoving reports whether a group would leave things more even. The margin keeps near equals from trading places.
func (g *group) worthMoving(from, to burden) bool {
	if g.weight > 0 {
		return from.weight-to.weight > g.weight+g.weight/4
	}
	return from.groups-to.groups > 1
}

func (c *Core) burdens() map[ServerID]burden {
	burdens := map[ServerID]burden{}
	for _, g := range c.groups {
		leader := g.leader
		if l := g.leadership; l != nil && l.successor != 0 {
			leader = l.successor
		}
		burdens[leader] = burdens[leader].with(g)
	}
	return burdens
}

// balance hands on whichever groups this server should not lead.
func (c *Core) balance() {
	if c.mostAreSlow() {
		c.overloadedUntil = c.now + settleTime
	}
	switch {
	case !c.eligible(c.self.ID):
		c.shed(len(c.groups))
	case c.now < c.overloadedUntil:
	case c.fit(c.self.ID):
		c.shedAfter = max(c.shedAfter, c.now+second/2)  // time to hear whether the others have slowed with it
		if (c.now/(second/5))%5 == ticks(c.self.ID%5) { // servers take turns
			c.evenOut()
		}
	case c.now >= c.shedAfter && c.shed(1) > 0:
		c.shedAfter = c.now + c.shedEvery() + c.leeway
	}
}

// shedEvery is shortest for a server whose groups suffer most. One that stands still makes few ticks, and one that is only behind leads well.
func (c *Core) shedEvery() ticks {
	switch {
	case c.stalling(c.self.ID):
		return second / 5
	case c.choked:
		return second
	}
	return lagSeconds * second
}

// mostAreSlow reports whether over half of the running voters stall or are congested. The rest could commit nothing without them.
func (c *Core) mostAreSlow() bool {
	running, slow := 0, 0
	for _, id := range c.rosterGroup().configuration.Voters {
		if c.hears(id) {
			running++
		}
		if c.slow(id) {
			slow++
		}
	}
	return slow >= Majority(running)
}

func (g *group) movable() bool { return g.established() && g.leadership.successor == 0 }

// shed begins to hand over at most so many groups, the lowest first, and returns how many.
func (c *Core) shed(most int) (begun int) {
	burdens := c.burdens()
	for _, g := range c.groups {
		if begun == most || !g.movable() {
			continue
		}
		to := g.leastBurdened(burdens, c.fitToRelieve)
		if to == 0 && c.leaving { // it cannot leave while it leads
			to = g.leastBurdened(burdens, func(id ServerID) bool { return c.ready(id) && !c.roster.unwanted(id) })
		}
		if to != 0 {
			g.beginHandOver(to)
			burdens[to] = burdens[to].with(g)
			begun++
		}
	}
	return begun
}

// evenOut hands over one group, if that is worth it and both servers have settled.
func (c *Core) evenOut() {
	burdens := c.burdens()
	for _, g := range slices.Backward(c.groups) {
		if !g.movable() || g.postponing() {
			continue
		}
		to := g.leastBurdened(burdens, c.fit)
		if to != 0 && c.now-max(g.leadership.since, c.peer(to).fitSince) >= settleTime && g.worthMoving(burdens[c.self.ID], burdens[to]) {
			g.beginHandOver(to)
			return
		}
	}
}

// fitToRelieve is fit, but when a whole machine or cluster has been stalling, the first server to recover is not given every group.
func (c *Core) fitToRelieve(id ServerID) bool {
	return c.fit(id) && (!c.stalling(c.self.ID) || c.now-c.peer(id).fitSince >= second)
}

// leastBurdened returns the suitable, caught-up follower that leads least, or zero.
func (g *group) leastBurdened(burdens map[ServerID]burden, suitable func(ServerID) bool) (best ServerID) {
	for _, id := range g.configuration.Voters {
		if id != g.core.self.ID && suitable(id) && g.keepsUp(id) && (best == 0 || burdens[id].lighter(burdens[best], g)) {
			best = id
		}
	}
	return best
}

// keepsUp reports whether a follower is being sent entries as they come.
func (g *group) keepsUp(follower ServerID) (yes bool) {
	const slack = 64
	g.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == follower {
			yes = progress.State == tracker.StateReplicate && progress.Match+slack >= g.commit
		}
	})
	return yes
}

package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// A gate does not wait for a server that was removed while it was down, or one crash in the middle of that removal would
// need force. That is safe only if no committed entry rests on its disk. So it is given up only once a majority holds
// every group without it, and it cannot help to commit anything afterwards.

// coveredGroups lists, while some voter is silent, the groups that this server leads in which
// a majority of those that it hears hold all that is committed.
func (c *Core) coveredGroups() (covered []GroupID) {
	if !slices.ContainsFunc(c.peers, func(p *peer) bool { return !c.hears(p.id) }) {
		return nil
	}
	for _, g := range c.groups {
		if !g.established() {
			continue
		}
		holders := 0
		g.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			if !progress.IsLearner && progress.Match >= g.commit && c.hears(id) {
				holders++
			}
		})
		if holders >= Majority(len(g.configuration.Voters)) {
			covered = append(covered, g.id)
		}
	}
	return covered
}

// dispensable reports whether a server is down, and every group is covered without it.
func (c *Core) dispensable(id ServerID) bool {
	if c.hears(id) {
		return false
	}
	covered := c.coveredGroups()
	for _, g := range c.groups {
		vouches := func(p *peer) bool {
			return p.id == g.leader && c.hears(p.id) && !slices.Contains(p.beacon.Hears, id) && slices.Contains(p.beacon.Covered, g.id)
		}
		if !slices.Contains(covered, g.id) && !slices.ContainsFunc(c.peers, vouches) {
			return false
		}
	}
	return true
}

// disregards reports whether a server that was given up, and has come back, must have no say in a group. With more than
// three voters a majority has two others, one of which may forget. If another disk is gone, the group cannot do without it.
func (g *group) disregards(id ServerID) bool {
	voters := g.configuration.Voters
	return g.core.roster.givenUp(id) && len(voters) == 3 && slices.Contains(voters, id) && !slices.ContainsFunc(voters, g.core.vanished)
}

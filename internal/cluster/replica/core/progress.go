package core

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// A server that is heard need not be working. It may stand still again and again, wait for its disk, or lack
// its leaders' entries. Such a server still votes, but it is given no group, and nobody is told to rely on it.

const (
	// stallLimit is how long one write may take before this server stops leading.
	stallLimit = 3 * second
	// slowWrites in a row, of over slowWrite each, do the same.
	slowWrite  = 2 * second
	slowWrites = 3
	// hangLimit is how long before it no longer counts as up. An idle disk is tried after probeAfter.
	hangLimit  = 10 * second
	probeAfter = 5 * second
	// hangNotice is how much sooner it tells the others, so that they know by the time that it sends callers to them.
	hangNotice = second / 2

	// lagSeconds is how long a server may lack a committed entry.
	lagSeconds = 3

	// A standstill of longStill makes a server drop requests. Two within stillMemory show that it is stalling.
	longStill   = 2 * second
	stillMemory = 60 * second
	// So do shorter ones, once they outweigh half of the time that it runs by stillDebt.
	shortStill = second / 4
	stillDebt  = 3 * second
	// stallingFor is how long it must then run without one.
	stallingFor = 15 * second
)

// standstills is what a server remembers of the times that it did not run.
type standstills struct {
	debt, debtAt ticks
	// longUntil is until when a long one would be the second.
	longUntil, stallingUntil ticks
}

func (s *standstills) note(d time.Duration, now ticks) {
	still := ticks(d / TickInterval)
	if still < shortStill {
		return
	}
	s.debt, s.debtAt = max(0, min(s.debt, stillDebt)-(now-s.debtAt)/2)+min(still, longStill), now
	if s.debt >= stillDebt || still >= longStill && now < s.longUntil {
		s.stallingUntil = now + stallingFor
	}
	if still >= longStill {
		s.longUntil = now + stillMemory
	}
}

// stalling reports whether a running server keeps standing still.
func (c *Core) stalling(id ServerID) bool {
	if id == c.self.ID {
		return c.now < c.standstills.stallingUntil
	}
	return c.hears(id) && c.peer(id).beacon.Stalling
}

// SetCongested sets whether every majority that this server could lead needs a link that is congested or loses packets.
func (c *Core) SetCongested(congested bool) { c.choked = congested }

func (c *Core) congested(id ServerID) bool {
	if id == c.self.ID {
		return c.choked
	}
	return c.hears(id) && c.peer(id).beacon.Congested
}

// slow reports whether a running server would hold up the groups that it led.
func (c *Core) slow(id ServerID) bool { return c.stalling(id) || c.congested(id) }

// writingFor returns how long the write that is out has taken.
func (c *Core) writingFor() ticks {
	if c.writing == nil {
		return 0
	}
	return c.now - c.writeBegan
}

// timeWrite takes note of the write that is ending.
func (c *Core) timeWrite() {
	if c.writingFor() > slowWrite+c.leeway {
		c.slowWrites++
	} else if c.writing.Sync {
		c.slowWrites = 0
	}
}

func (c *Core) slowDisk(id ServerID) bool {
	if id == c.self.ID {
		return c.writingFor() > stallLimit+c.leeway || c.slowWrites >= slowWrites
	}
	return c.hears(id) && c.peer(id).beacon.SlowDisk
}

// hung reports whether a running server's disk has stopped answering.
func (c *Core) hung(id ServerID) bool {
	if id == c.self.ID {
		return c.writingFor() > hangLimit
	}
	return c.hears(id) && c.peer(id).beacon.Hung
}

// outdone reports whether this server's disk holds a group up, though the others could go on without it.
// There has been time for a hand-over by then. It must neither speak as leader nor stand, so that they elect another.
func (g *group) outdone() bool {
	c, able := g.core, 0
	if c.writingFor() <= stallLimit+c.leeway+handOverLimit {
		return false
	}
	for _, id := range g.configuration.Voters {
		if id != c.self.ID && c.ready(id) && !c.slowDisk(id) {
			able++
		}
	}
	return able >= Majority(len(g.configuration.Voters))
}

// findLaggards lists the servers that lack what this one, as a leader, had committed some seconds ago.
func (c *Core) findLaggards() {
	var laggards []ServerID
	for _, g := range c.groups {
		l := g.leadership
		if l == nil {
			continue
		}
		if c.now%second == 1 {
			copy(l.commits[:], l.commits[1:])
			l.commits[lagSeconds] = g.commit
		}
		g.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			if progress.Match < l.commits[0] {
				laggards = append(laggards, id)
			}
		})
	}
	slices.Sort(laggards)
	c.laggards = slices.Compact(laggards)
}

// behind reports whether any leader within hearing takes a server for a laggard.
func (c *Core) behind(id ServerID) bool {
	return slices.Contains(c.laggards, id) || slices.ContainsFunc(c.peers, func(p *peer) bool {
		return slices.Contains(p.beacon.Laggards, id) && c.hears(p.id)
	})
}

// sound reports whether a server is ready, and keeps up with the others.
func (c *Core) sound(id ServerID) bool { return c.working(id) && !c.behind(id) }

func (c *Core) working(id ServerID) bool {
	return c.ready(id) && !c.stalling(id) && !c.slowDisk(id)
}

package virtual

import (
	"cmp"
	"errors"
	"slices"

	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/internal/verify/sim/timed"
	"northmere.example/rebound/protocol"
)

// perform carries out a step on the servers. inScope counts, by group, the
// transformers in the step's scope, or in that of its choice of servers.
func (c *cluster) perform(step *scenario.Step, inScope []int) error {
	chosen := c.choose(step.Which, inScope)
	switch step.Do {
	case scenario.KillServers, scenario.PowerLossServers:
		return c.kill(chosen, step)
	case scenario.PauseServers:
		for _, s := range chosen {
			c.stop(s, scenario.Seconds(step.ForS), 0)
		}
	case scenario.PartitionServers:
		c.partitions++
		for _, s := range chosen {
			s.side, s.apartUntil = c.partitions, c.now.Add(scenario.Seconds(step.ForS))
		}
		c.after(scenario.Seconds(step.ForS), nil)
	case scenario.StepServerClock:
		for _, s := range chosen {
			s.stepped += scenario.Seconds(step.ByS)
		}
	case scenario.SlowDisk:
		d := scenario.Minutes(step.ForMin.Draw(&c.chance))
		for _, s := range chosen {
			s.fsync, s.slowUntil = protocol.Millis(step.FsyncMS), c.now.Add(d)
		}
		c.after(d, nil)
	case scenario.AddServer:
		c.join(nil)
	case scenario.ReplaceServer:
		for _, s := range chosen {
			c.join(s)
		}
	case scenario.RemoveServer:
		if len(chosen) == len(c.servers) {
			return errors.New("the last server cannot be removed")
		}
		for _, s := range chosen {
			c.leave(s)
		}
	case scenario.RollingRestartServers:
		c.restartInTurn(slices.Clone(c.servers), scenario.Seconds(step.GapS))
	case scenario.MoveShards:
		c.keepMoving(inScope, scenario.Seconds(step.EveryS), c.now.Add(scenario.Minutes(step.ForMin.Draw(&c.chance))))
	}
	return nil
}

// choose prefers servers that are running, and breaks ties at random.
func (c *cluster) choose(which scenario.Which, inScope []int) []*server {
	servers := slices.Clone(c.servers)
	if which.All {
		return servers
	}
	for i := range servers {
		j := c.chance.Below(i + 1)
		servers[i], servers[j] = servers[j], servers[i]
	}
	merit := map[*server]int{}
	switch which.Pick {
	case "busiest", scenario.PickSite, scenario.PickWorker: // here every owner is on a server
		for group, s := range c.seats {
			merit[s.owner] += inScope[group]
		}
	case "last_called":
		merit[c.lastCalled] = 1
	}
	slices.SortStableFunc(servers, func(a, b *server) int {
		return cmp.Or(merit[b]-merit[a], cmp.Compare(max(a.upAt, c.now), max(b.upAt, c.now)))
	})
	if site := servers[0].site; which.Pick == scenario.PickSite {
		return slices.DeleteFunc(servers, func(s *server) bool { return s.site != site })
	}
	return servers[:min(which.Count, len(servers))]
}

// kill treats a power loss as a crash: nothing unsynced was ever acknowledged.
func (c *cluster) kill(chosen []*server, step *scenario.Step) error {
	down, catchUp := timed.Never.Sub(c.now)/2, restartCatchUp
	if step.RestartAfterS != nil {
		down = scenario.Seconds(*step.RestartAfterS)
	}
	if step.Disks != "kept" {
		catchUp = fullCatchUp
		if 2*len(chosen) >= len(c.servers) {
			return errors.New("half or more of the servers would lose their disks, which a virtual run cannot show; use --mode live")
		}
	}
	for _, s := range chosen {
		c.stop(s, down, catchUp)
	}
	return nil
}

func (c *cluster) stop(s *server, down, catchUp protocol.Millis) {
	s.upAt = max(s.upAt, c.now.Add(down))
	s.caughtUpAt = max(s.caughtUpAt, c.now.Add(down+catchUp))
	c.after(down, nil)
	c.after(down+catchUp, nil)
}

// join adds a server, which counts once it has caught up, and then removes the one that it replaces, if any.
func (c *cluster) join(replaced *server) {
	c.after(fullCatchUp, func() {
		if c.working == nil {
			c.join(replaced)
			return
		}
		c.servers = append(c.servers, &server{site: cmp.Or(replaced, c.servers[0]).site})
		c.after(0, func() { c.leave(replaced) })
	})
}

func (c *cluster) leave(s *server) {
	if s != nil && len(c.servers) > 1 {
		c.drain(s)
		c.servers = slices.DeleteFunc(c.servers, func(other *server) bool { return other == s })
		c.after(0, c.rebalance)
	}
}

func (c *cluster) drain(s *server) {
	for group := range c.seats {
		if c.seats[group].owner == s {
			c.vacate(&c.seats[group], plannedMove, nil)
		}
	}
}

func (c *cluster) restartInTurn(servers []*server, gap protocol.Millis) {
	if len(servers) > 0 {
		c.drain(servers[0])
		c.stop(servers[0], 0, restartCatchUp)
		c.after(restartCatchUp+gap, func() { c.restartInTurn(servers[1:], gap) })
	}
}

func (c *cluster) keepMoving(inScope []int, every protocol.Millis, until protocol.Instant) {
	for group, transformers := range inScope {
		if transformers > 0 {
			c.move(group)
		}
	}
	if c.now.Add(every) < until {
		c.after(every, func() { c.keepMoving(inScope, every, until) })
	}
}

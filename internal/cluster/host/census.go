package host

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/decide/placement"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
)

const (
	// moveRest is the least time from one change of lease to a move that only evens the load.
	moveRest = 250 * time.Millisecond
	// startLimit is how long a worker may take to begin an owner.
	startLimit = time.Minute
)

// census is one server's picture of who may hold leases, at one moment.
type census struct {
	host     *Host
	now      time.Duration
	status   replica.Status
	sighted  map[string]sighted
	draining []string
	// devices has those of each worker's shards.
	devices map[string]int
	// overloaded means that most servers or most workers are slow. oldGateway means that some gateway cannot reach workers.
	overloaded, oldGateway bool
}

func (h *Host) newCensus() *census {
	c := &census{host: h, now: h.Elapsed(), status: h.Node.Status(), sighted: h.workers.all(), draining: *h.control.draining.Load()}
	c.devices = map[string]int{}
	for _, g := range h.shards {
		t := g.tenure.Load()
		if c.devices[t.holder.Worker] += t.devices; !c.starting(g.id, t) {
			g.begun.Store(t.epoch)
		}
	}
	running, slow := 0, 0
	for _, s := range c.sighted {
		if silence := c.now - s.lastSign(); s.refused < s.visited && silence < leaseLasts {
			running++
			if silence > workerExpiry/2 {
				slow++
			}
		}
	}
	c.overloaded = c.status.Overloaded || running > 1 && slow >= replica.Majority(running)
	for _, m := range c.status.Members {
		for _, b := range h.Description(m.ID).GatewayBuilds {
			c.oldGateway = c.oldGateway || m.Reachable && b.Format != 0 && !b.Format.Has(wire.Format7)
		}
	}
	return c
}

// hindrance says why a worker that is running should hold no shard, or is empty.
func (c *census) hindrance(name string) string {
	switch s, known := c.sighted[name]; {
	case slices.Contains(c.draining, name):
		return "it is drained"
	case !known || s.said.Run == 0:
	case s.said.Description.Format < c.host.Level():
		return "it runs an earlier version, which cannot read the cluster's format"
	case c.oldGateway:
		return "a gateway runs an earlier version, which cannot reach workers"
	case !s.said.Willing:
		return "it is stopping or stuck, or no gateway reaches it"
	case s.visited-s.sure > workerExpiry:
		return "it is not sure of the time"
	}
	return ""
}

// expired reports whether a worker has been silent for too long. This server's own start and standstills are not the worker's fault.
func (c *census) expired(worker string, lastSign time.Duration) bool {
	h, limit := c.host, workerExpiry+min(time.Duration(c.devices[worker])*takeoverPerDevice, mostLeeway)
	if c.overloaded {
		limit = leaseLasts
	}
	if _, stalled := h.pauses.indexBeforeStall(c.now); stalled {
		limit = 2 * leaseLasts
	}
	return c.now-max(lastSign, h.readyAt) > limit
}

// lapsed reports whether a lease should end now. Only a shard's leader can tell that of one on a server.
func (c *census) lapsed(g *Shard, t *tenure) bool {
	switch {
	case t.epoch == 0:
		return false
	case t.holder == shard.Holder{}, g.released.Load() == t.epoch:
		return true
	case t.holder.Worker != "":
		s := c.sighted[t.holder.Worker]
		// What was seen before the lease began says nothing against it.
		dead := s.refused > max(s.visited, t.since) || s.visited > t.since && s.said.Run != t.holder.Run
		return dead || c.expired(t.holder.Worker, max(s.lastSign(), t.since)) || c.hindrance(t.holder.Worker) != "" || c.starting(g.id, t) && c.now-t.since > startLimit
	case t.term == 0:
		return false
	case t.holder.Server == c.status.Self:
		return t.spent || t.holder != c.host.holder()
	}
	switch m := memberOf(c.status, t.holder.Server); {
	case m.Fit:
		return false
	case !c.status.Overloaded || m.Draining || !m.Connected:
		return true
	case m.Reachable: // slowness ends no lease while most are slow
		return !m.Ready || !m.Stalling && !m.Congested && !m.Behind
	default:
		return c.now-t.ledSince >= leaseLasts
	}
}

// starting reports whether a shard's lease is on a worker that has not been seen to own it.
func (c *census) starting(id grid.Shard, t *tenure) bool {
	owning := c.sighted[t.holder.Worker].said.Owning
	return t.holder.Worker != "" && (int(id) > len(owning) || owning[id-1] != t.epoch)
}

// failedToStart reports whether a worker's lease is over, and it was never seen with an owner. One that has given a shard
// back, as when no leader confirmed the lease, is as good as any other. So is one that is slow with the rest: a server would be slower still.
func (c *census) failedToStart(g *Shard, t *tenure) bool {
	lasted := c.now - t.since
	// A short lease that was not given back may only have been moved on.
	over := g.released.Load() == t.epoch || lasted >= workerExpiry && (g.tenure.Load().epoch != t.epoch || c.lapsed(g, t))
	return t.holder.Worker != "" && g.begun.Load() != t.epoch && over && (!c.overloaded || lasted > startLimit) && c.hindrance(t.holder.Worker) == ""
}

// shunFailedStarts keeps every shard from such a worker for a while. Each server sees the lease end, so the leaders of other shards do so too.
func (c *census) shunFailedStarts() {
	for _, g := range c.host.shards {
		now := g.tenure.Load()
		for _, t := range [...]*tenure{cmp.Or(g.watched, now), now} {
			if t.epoch == g.blamed || !c.failedToStart(g, t) {
				continue
			}
			g.blamed = t.epoch
			c.host.workers.update(t.holder.Worker, func(s *sighted) {
				s.noteFailure(c.now)
				s.shunned = c.now + max(s.probation, min(c.now-t.since, startLimit))
				c.sighted[t.holder.Worker] = *s
			})
		}
		g.watched = now
	}
}

// heirs returns, by shard less one, the worker that each should go to now, if any.
func (c *census) heirs() []string {
	h := c.host
	voters := c.status.Groups[ControlGroup].Voters
	up := slices.DeleteFunc(slices.Clone(voters), func(id replica.ServerID) bool { return !memberOf(c.status, id).Reachable })
	cluster := placement.Cluster{Servers: max(len(up), replica.Majority(len(voters)))}
	for _, name := range slices.Sorted(maps.Keys(c.sighted)) {
		if s, err := c.workerNamed(name); err == nil && c.now >= s.shunned && s.sure == s.visited {
			cluster.Workers = append(cluster.Workers, placement.Worker{Name: name, Settled: c.now >= s.settled, Strength: int(s.said.Strength), Cost: int(s.said.Cost)})
		}
	}
	if len(cluster.Workers) == 0 {
		return make([]string, len(h.shards))
	}
	calm := !c.overloaded && c.now >= time.Duration(h.calmFrom.Load())
	for _, g := range h.shards {
		t, s := g.tenure.Load(), placement.Shard{}
		if t.epoch != 0 {
			s.Devices = t.devices
		}
		if !c.lapsed(g, t) {
			s.Server, s.Worker, s.Starting = t.holder.Server, t.holder.Worker, c.starting(g.id, t)
		}
		cluster.Shards, calm = append(cluster.Shards, s), calm && c.now-t.since >= moveRest && !c.starting(g.id, t)
	}
	heirs := cluster.Fill()
	if i, to := cluster.Move(); calm && to != "" {
		heirs[i] = to
	}
	return heirs
}

// holderFor returns the present run of a worker, or this server if none is named.
func (c *census) holderFor(worker string) shard.Holder {
	if worker == "" {
		return c.host.holder()
	}
	return shard.Holder{Worker: worker, Run: c.sighted[worker].said.Run}
}

// memberOf returns the zero value for a server that has left.
func memberOf(status replica.Status, id replica.ServerID) replica.MemberStatus {
	if at := slices.IndexFunc(status.Members, func(m replica.MemberStatus) bool { return m.ID == id }); at >= 0 {
		return status.Members[at]
	}
	return replica.MemberStatus{}
}

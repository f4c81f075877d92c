package cluster

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"syscall"

	"northmere.example/rebound/internal/cluster/host"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
)

// workerExpiry is the longest that servers put up with a silent worker.
const workerExpiry = 5 * second

// crew is a fleet's workers, and the faults that strike them on top of the servers'. They run on through a restore or a forced gate.
type crew struct {
	*fleet
	hired []*machine
	// surround, if not nil, amends what each runs in.
	surround func(*server, *host.Surroundings)
	// dark are those whose machines do not even refuse a call, and stopping those that want no shards.
	dark, stopping map[*machine]bool
	// spared, unless zero, is how many there are, and means that no fault strikes them.
	spared int
}

// hire starts the workers of a run that has any.
func (c *crew) hire() {
	if !c.withWorkers {
		return
	}
	c.dark, c.stopping = map[*machine]bool{}, map[*machine]bool{}
	for i := range cmp.Or(c.spared, pick(c.simulation, 1, 2, 2, 3, 5)) {
		m := &machine{simulation: c.simulation, name: fmt.Sprint("w", i+1), address: fmt.Sprint("w", i+1)}
		c.hired = append(c.hired, m)
		c.office.insist("an invitation", func(ctx context.Context, b *backend.Backend) error {
			_, err := b.Host.Submit(ctx, control.Command{Change: &control.InviteNode{Name: m.name, Worker: true}})
			return err
		})
		c.boot(m)
	}
	kinds := c.someOf(0.3, []func(){c.kill, c.pause, c.cutOff, c.stop, c.drain, c.move, c.spoil})
	c.every(pick[millis](c.simulation, 3000, 8000, 20000), func() {
		if kind := pick(c.simulation, kinds...); kind != nil && c.origin != 0 && c.spared == 0 && !c.faults.stopped {
			kind()
		}
	})
}

func (c *crew) boot(m *machine) {
	if m.process != nil {
		return
	}
	c.note("start", m.name)
	p := &process{machine: m, incarnation: m.random.Uint64()}
	m.process, c.dark[m], c.stopping[m] = p, false, false
	s, with := newHosted(c.fleet, p)
	with.Worker, with.Willing = m.name, func() bool { return !c.stopping[m] }
	with.ShardApplied = func(grid.Shard, *shard.State, *shard.Result) { c.counts["entry on a worker"]++ }
	with.Log = slog.New(soundness{with.Log.Handler(), p})
	if c.surround != nil {
		c.surround(s, &with)
	}
	w := host.NewWorker(with, host.Uplink{
		Address: m.address,
		Servers: func() (addresses []string) {
			for _, m := range c.inService() {
				addresses = append(addresses, m.address)
			}
			return addresses
		},
		Call: func(ctx context.Context, address string, request []byte) ([]byte, error) {
			to := c.machineAt(address)
			if to == nil || to.process == nil {
				return nil, replica.ErrUnreachable
			}
			callee := to.process.server
			return s.call(ctx, callee, func(ctx context.Context) ([]byte, error) { return callee.host.HandleWorker(ctx, m.name, request) })
		},
	})
	s.host, p.server, c.workers = w.Host, s, append(c.workers, p)
	s.tasks.Go(func() { w.Run(context.Background()) })
	p.later(0, func() {})
}

// callWorker is a server's way to one.
func (s *server) callWorker(ctx context.Context, address string, request []byte) ([]byte, error) {
	c := &s.fleet.crew
	m := c.hired[slices.IndexFunc(c.hired, func(m *machine) bool { return m.address == address })]
	switch {
	case m.process != nil:
		callee := m.process.server
		return s.call(ctx, callee, func(ctx context.Context) ([]byte, error) { return callee.host.Handle(ctx, request) })
	case c.dark[m] || s.network.cut[route{s.machine, m}] || s.network.cut[route{m, s.machine}]:
		return nil, replica.ErrUnreachable
	}
	return nil, syscall.ECONNREFUSED
}

// victim returns a running worker, most often one that owns a shard, or nil.
func (c *crew) victim(fault string) *process {
	var running []*process
	for _, m := range c.hired {
		if m.process != nil {
			running = append(running, m.process)
		}
	}
	for _, claims := range c.gateway.claims {
		for _, s := range claims {
			if s.isWorker() && s.alive() {
				running = append(running, s.process, s.process, s.process)
			}
		}
	}
	p := pick(c.simulation, running...)
	if p != nil {
		c.note("worker "+fault, p.name)
	}
	return p
}

// casualty is a victim whose shards may go without an owner until their leases end. One that hands them over has no such excuse.
func (c *crew) casualty(fault string) *process {
	p := c.victim(fault)
	if p != nil {
		c.disturbed = max(c.disturbed, c.now+workerExpiry)
	}
	return p
}

func (c *crew) kill() {
	if p := c.casualty("killed"); p != nil {
		p.process, c.dark[p.machine] = nil, c.chance(0.5)
		c.after(c.between(0, pick[millis](c.simulation, 20, 500, 15000)), func() { c.boot(p.machine) })
	}
}

// pause most often outlasts the lease.
func (c *crew) pause() {
	if p := c.casualty("paused"); p != nil {
		p.pause(c.between(100, 12*second))
	}
}

// cutOff cuts some or all of a worker's links to servers, one way or both. Devices still reach it.
func (c *crew) cutOff() {
	p := c.casualty("cut off")
	if p == nil {
		return
	}
	share, ways := pick(c.simulation, 0.5, 1), []route{}
	for _, m := range c.inService() {
		if c.chance(share) {
			ways = append(ways, pick(c.simulation, []route{{m, p.machine}}, []route{{p.machine, m}}, []route{{m, p.machine}, {p.machine, m}})...)
		}
	}
	for _, way := range ways {
		c.network.cut[way] = true
	}
	c.after(c.between(second/2, 12*second), func() {
		for _, way := range ways {
			delete(c.network.cut, way)
		}
	})
}

func (c *crew) stop() {
	if p := c.victim("stopping"); p != nil {
		c.stopping[p.machine] = true
		c.after(c.between(second, 10*second), func() { c.stopping[p.machine] = false })
	}
}

func (c *crew) drain() {
	if p := c.victim("drained"); p != nil {
		change := &control.DrainWorker{Name: p.name, Draining: c.chance(0.6)}
		c.office.send(func(ctx context.Context, b *backend.Backend) error {
			_, err := b.Host.Submit(ctx, control.Command{Change: change})
			return err
		}, func(error) {})
	}
}

func (c *crew) move() {
	if p := c.victim("given a shard"); p != nil {
		number, to := pick[grid.Shard](c.simulation, 1, 2), pick(c.simulation, p.name, p.name, "")
		c.office.send(func(ctx context.Context, b *backend.Backend) error { return b.Host.MoveLease(ctx, number, to) }, func(error) {})
	}
}

// spoil doubles the limits in a worker's copies, so that it plans what the servers refuse.
func (c *crew) spoil() {
	if p := c.casualty("spoiled"); p != nil {
		p.spoiled = true
		for number := range grid.Shard(shardCount) {
			p.server.host.Spoil(number + 1)
		}
	}
}

// soundness fails the run if a worker that nothing has spoiled finds its copy to differ, or any lacks its models.
type soundness struct {
	slog.Handler
	worker *process
}

func (soundness) Enabled(context.Context, slog.Level) bool { return true }

func (s soundness) Handle(ctx context.Context, r slog.Record) error {
	if r.Message == host.FaultyCopyMessage {
		if s.worker.counts["worker's faulty copy"]++; !s.worker.spoiled {
			fail("the copy on %s differed from the servers' state", s.worker.name)
		}
	}
	if r.Message == host.ModelsLostMessage {
		fail("%s was not given the saved models of its shard", s.worker.name)
	}
	return s.Handler.Handle(ctx, r)
}

// atRest reports whether no worker is paused or down, and each shard has just one owner.
func (c *crew) atRest() bool {
	if slices.ContainsFunc(c.hired, func(m *machine) bool { return m.process == nil || m.process.paused() }) {
		return false
	}
	return !c.withWorkers || c.ownerOf(1) != nil && c.ownerOf(2) != nil
}

// ownerOf returns the running process that claims a shard, if there is just one.
func (f *fleet) ownerOf(number grid.Shard) *server {
	claims := slices.DeleteFunc(slices.Clone(f.gateway.claims[number]), func(s *server) bool { return !s.alive() || s.paused() })
	if len(slices.Compact(claims)) != 1 { // one claims again after a leap in the time
		return nil
	}
	return claims[0]
}

package cluster

import (
	"context"
	"slices"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/cluster/host"
	"northmere.example/rebound/internal/cluster/replica/core"
	"northmere.example/rebound/internal/cluster/timekeeper"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	day  = 24 * protocol.Hour
	year = 365 * day
)

// clockErrors are the sizes by which wall clocks go wrong, in the homes' time.
var clockErrors = []millis{5 * second, 30 * second, 10 * protocol.OneMinute, 5 * protocol.Hour, 3 * day, year, 30 * year}

// clocks is the fleet on servers whose wall clocks go wrong, and are corrected when the faults stop.
type clocks struct {
	*fleet
	// ahead is each wall clock's error.
	ahead map[*machine]millis
	// services is nil if the hosts have none, and their clocks are trusted as they are.
	services *timeServices
	// deafUntil is when the servers hear from devices and meters again, and unmetered means that there is no meter feed.
	deafUntil millis
	unmetered bool
	// heard, unless nil, is the one device that gets through all the same.
	heard *world.Port
	harm  harm
	// runs counts the starts of servers.
	runs uint64
	// asked means that the office has made its call after the correction.
	asked bool
}

// RunClocks is Run on the small fleet, where any set of wall clocks jumps by seconds to years in either direction:
// while the servers run, or while they are off. harm.go says what must hold.
func RunClocks(seed uint64, options *Options) (Result, error) {
	return run(seed, options, func(s *simulation) {
		c := newClocks(s, fleetScenario)
		end := c.start()
		s.runUntil(func() bool { return s.now >= end })
		s.note("clocks corrected")
		clear(c.ahead)
		if c.deafUntil = 0; s.chance(0.3) {
			c.restartAll()
		}
	})
}

func newClocks(s *simulation, file []byte) *clocks {
	c := &clocks{fleet: newFleet(s, file), ahead: map[*machine]millis{}, unmetered: s.chance(0.4)}
	c.harm, c.serversKeepTime, c.crew.surround = newHarm(c), true, c.surround
	c.homes = c.world.NewPartition(c.world.TransformersIn(nil), world.Host{Network: field{&c.gateway, c}, Log: c.harm.see, Grain: protocol.Second})
	s.assemble(c, pick(s, 1, 3, 3, 3, 5))
	s.faults = faults{simulation: s}
	return c
}

func (c *clocks) stateMachines(p *process) []core.StateMachine {
	p.server = newServer(c.fleet, p, c.surround)
	return p.server.host.Machines()
}

// surround gives a server or a worker its machine's clocks.
func (c *clocks) surround(s *server, with *host.Surroundings) {
	p := s.process
	with.Keeper = timekeeper.New(timekeeper.Machine{
		Wall: func() time.Time { return c.wall(p.machine) }, Timer: s.tasks.Timer, Calendar: c.calendar,
		Synchronised: func() (time.Duration, bool) { return c.synchronised(p.machine) },
	})
	with.Clock, with.SetWilling = with.Keeper, func(willing bool) { p.later(0, func() { p.core.SetWilling(willing) }) }
	c.runs++
	with.Run = c.runs
	c.harm.watch(s, with)
}

// machinesStart is the true time at which a run begins.
var machinesStart = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)

func (c *clocks) wall(m *machine) time.Time {
	return machinesStart.Add(c.now.Duration() + c.ahead[m].Duration()/speedUp)
}

// calendar reaches far back once it runs, so that a clock can be years behind.
func (c *clocks) calendar() clock.Clock {
	if c.origin == 0 {
		return clock.Clock{Start: c.world.Start, Speed: speedUp}
	}
	const back = 40 * year
	return clock.Clock{Origin: machinesStart.Add(c.origin.Duration() - back.Duration()/speedUp), Start: c.world.Start.Add(-back), Speed: speedUp}
}

// truth is the homes' time, which here goes on after their evening has ended.
func (c *clocks) truth() protocol.Instant {
	return c.calendar().At(machinesStart.Add(c.now.Duration()))
}

func (c *clocks) start() millis {
	c.fleet.start()
	c.office.submit("retention", func(ctx context.Context, b *backend.Backend) error {
		return b.SetSettings(ctx, operatorName, schema.Settings{TimeZone: "UTC", RetentionDays: 1}, true)
	}, nil)
	kinds := []func(){c.jump, c.jump, c.correct, c.faults.kill, c.faults.pause, c.faults.transfer, c.restartWrong, c.restartAllWrong}
	c.after(c.between(0, 12*second), func() {
		c.every(pick[millis](c.simulation, 2000, 5000, 15000), func() {
			if !c.faults.stopped {
				if kind := pick(c.simulation, kinds...); kind != nil {
					kind()
				}
			}
		})
	})
	c.every(second/2, c.harm.check)
	return c.now + c.between(20*second, 45*second)
}

func (c *clocks) someError() millis {
	size := pick(c.simulation, clockErrors...)
	return pick[millis](c.simulation, -1, 1) * c.between(size/2, size)
}

// jump gives some servers, or all, one bad time source or one each.
func (c *clocks) jump() {
	share, apart, by := pick(c.simulation, 0.3, 0.7, 1), c.chance(0.2), c.someError()
	for _, m := range slices.Concat(c.machines, c.crew.hired) {
		if apart {
			by = c.someError()
		}
		if c.chance(share) {
			c.ahead[m] = by
			c.note("clock jumps", m.name, by.Duration())
		}
	}
}

func (c *clocks) correct() {
	share := pick(c.simulation, 0.5, 1)
	for _, m := range c.machines {
		if c.ahead[m] != 0 && c.chance(share) {
			delete(c.ahead, m)
			c.note("clock corrected", m.name)
		}
	}
}

func (c *clocks) restartWrong() {
	m := pick(c.simulation, c.machines...)
	c.faults.halt("restart on a wrong clock", m, true)
	c.ahead[m] = c.someError()
}

// restartAllWrong is a power cut after which clocks are wrong, and the way to the homes may be down for a while.
func (c *clocks) restartAllWrong() {
	c.restartAll()
	if c.jump(); c.chance(0.4) {
		c.deafUntil = c.now + c.between(5*second, 20*second)
		c.note("no witnesses", "until", c.deafUntil)
	}
}

func (c *clocks) restartAll() {
	c.note("black-out")
	for _, m := range c.machines {
		m.halt(true)
		c.faults.restartLater(m)
	}
}

// finished waits for every server to have the time again, and then makes a call that must be taken.
func (c *clocks) finished() bool {
	if !c.asked && c.harm.overcome() {
		c.asked = true
		c.harm.callAgain()
	}
	return c.fleet.finished() && c.asked
}

func (c *clocks) conclude() {
	c.fleet.conclude()
	c.harm.conclude()
}

// field is the way from the homes, which may be down.
type field struct {
	*gateway
	clocks *clocks
}

func (f field) Uplink(at protocol.Instant, from world.Port, report *protocol.Report) bool {
	return (f.now >= f.clocks.deafUntil || f.clocks.heard != nil && *f.clocks.heard == from) && f.gateway.Uplink(at, from, report)
}

func (f field) Meters(at protocol.Instant, readings []grid.MeterReading) {
	if f.now >= f.clocks.deafUntil && !f.clocks.unmetered {
		f.gateway.Meters(at, readings)
	}
}

package world

import (
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/sim/timed"
	"northmere.example/rebound/protocol"
)

// Every device is stepped once a tick, and load is level within one.
const (
	tick           = 10 * protocol.Second
	ticksPerMinute = int(protocol.OneMinute / tick)
)

// Port numbers a device within its partition, from 0.
type Port int32

// Network is the dispatcher's side of the links. The partition has already
// applied each link's delay and loss. A method may call Partition.Send.
type Network interface {
	// Uplink hands over a report, which is valid only during the call. It returns
	// false if no server can have taken it.
	Uplink(now protocol.Instant, from Port, report *protocol.Report) bool
	// Connection says that a device's link has changed. Each link begins as Partition.Connected says.
	Connection(now protocol.Instant, of Port, change Change)
	// Meters hands over readings, which are valid only during the call.
	Meters(now protocol.Instant, readings []grid.MeterReading)
}

// Change is what happens to a device's connection.
type Change uint8

// The changes.
const (
	Connect      Change = iota + 1
	ConnectAgain        // a second connection, with the first left open
	FallSilent          // nothing passes, and the server is not told
	Reset               // the connection is closed
)

// Host is what a partition runs in.
type Host struct {
	Network Network
	// Log takes the homes' own logs, in time order.
	Log func(judge.Entry)
	// Grain is how finely routine reports are timed, at most a second. Plans,
	// acknowledgements and everything else are timed to the millisecond.
	Grain protocol.Millis
}

// Partition simulates the homes behind some transformers. It is not safe for concurrent use.
type Partition struct {
	world   *World
	network Network
	log     func(judge.Entry)

	now, nextTick protocol.Instant
	events        timed.Queue[event]
	reports       reportWheel
	report        protocol.Report // the one being made
	readings      timed.Queue[grid.MeterReading]
	batch         []grid.MeterReading
	collections   timed.Queue[[]grid.HouseReadings]

	sites    []site
	nodes    []node // by port
	ports    map[Device]Port
	delays   [2]delayTable // Wi-Fi, then cellular
	calls    []call
	changes  map[string]bool // the request ids of the changes to calls
	lastCall protocol.Instant
}

// event is something that happens to one device at an exact moment.
type event struct {
	do       func(*Partition, *node, *event)
	port     Port
	downlink protocol.Downlink
	uplink   *uplink
}

// NewPartition starts the homes behind the given transformers, at the start of the run.
func (w *World) NewPartition(transformers []int, host Host) *Partition {
	p := &Partition{
		world: w, network: host.Network, log: host.Log, now: w.Start, nextTick: w.Start,
		reports: newReportWheel(w.Start, host.Grain), ports: map[Device]Port{}, changes: map[string]bool{},
		delays: [2]delayTable{newDelayTable(w.Links.DelayS.WiFi), newDelayTable(w.Links.DelayS.Cellular)},
		sites:  make([]site, len(transformers)),
	}
	// Homes point to their nodes, so those must not move. One block also keeps them in the order they are stepped.
	var count, rooms int
	for _, t := range transformers {
		for number, traits := range w.homesOn(t) {
			count, rooms = count+1, rooms+traits.rooms
			for _, d := range traits.devices(number) {
				p.ports[d] = Port(len(p.ports))
			}
		}
	}
	p.nodes = make([]node, len(p.ports))
	homes, block := make([]home, count), make([]room, rooms)
	for i, t := range transformers {
		count := w.Transformers[t].Homes
		p.startSite(&p.sites[i], t, homes[:count], &block)
		homes = homes[count:]
	}
	return p
}

// Ports returns the number of devices.
func (p *Partition) Ports() int { return len(p.nodes) }

// Device returns the device on a port.
func (p *Partition) Device(port Port) Device { return p.nodes[port].id }

// PortOf returns a device's port, if the device is in this partition.
func (p *Partition) PortOf(d Device) (Port, bool) {
	port, ok := p.ports[d]
	return port, ok
}

// Connected reports whether a device's link is up.
func (p *Partition) Connected(port Port) bool { return p.nodes[port].up || p.bridged(&p.nodes[port]) }

// Next returns when the partition next has something to do, or timed.Never if that is not before the run's end.
func (p *Partition) Next() protocol.Instant {
	if next := min(p.nextTick, p.events.Next(), p.reports.next, p.readings.Next(), p.collections.Next()); next < p.world.End {
		return next
	}
	return timed.Never
}

// Advance does everything that is due up to and including the moment to.
func (p *Partition) Advance(to protocol.Instant) {
	for next := p.Next(); next <= to && next != timed.Never; next = p.Next() {
		p.now = max(p.now, next)
		switch next {
		case p.nextTick:
			p.nextTick = next.Add(tick)
			for i := range p.sites {
				p.stepSite(&p.sites[i])
			}
		case p.events.Next():
			e := p.events.Take()
			e.do(p, &p.nodes[e.port], &e)
		case p.reports.next:
			p.turnWheel()
		case p.collections.Next():
			p.sendCollections(p.now)
		default:
			p.sendReadings(next)
		}
	}
}

// schedule has something done to a device at a given moment.
func (p *Partition) schedule(at protocol.Instant, n *node, do func(*Partition, *node, *event)) {
	p.events.Add(at, event{do: do, port: n.port})
}

// Finish closes the log, once the partition has advanced to the end of the run
// and the host has logged what the dispatcher's record holds.
func (p *Partition) Finish() {
	p.now = p.world.End
	for i := range p.sites {
		s := &p.sites[i]
		for j := range s.homes {
			h := &s.homes[j]
			h.addDebts(s.truth)
			h.addHotWater(s.truth)
			for n := range h.nodes {
				p.note(n, judge.Entry{Kind: judge.Ended, Transformer: s.truth.Transformer, Settled: n.contact.Settled()})
			}
		}
		p.log(judge.Entry{At: p.now, Kind: judge.Load, Truth: s.truth})
	}
}

// note adds an entry to a device's log.
func (p *Partition) note(n *node, entry judge.Entry) {
	entry.At, entry.Device = p.now, n.store.name
	p.log(entry)
}

package cluster

import (
	_ "embed"
	"slices"
	"strings"

	"northmere.example/rebound/internal/cluster/replica/core"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/sim/operator"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

//go:embed fleet.yaml
var fleetScenario []byte

const (
	shardCount = 2
	// speedUp is how much faster the homes' time runs than the machines'.
	speedUp = 120
	// pulse is how often homes and owners get a turn: about once a second of the homes' time.
	pulse millis = 8
)

// fleet is the workload that is the dispatcher itself: the control group,
// shards, owners and devices, with the judge of whole runs watching the promises.
type fleet struct {
	*simulation
	world  *world.World
	homes  *world.Partition
	agenda *scenario.Agenda
	judge  *judge.Judge
	office office

	// origin is when the homes' time began to run. It is zero while the fleet is being loaded.
	origin  millis
	audited protocol.Minute
	// steady means that the cluster has recovered, so a report that an owner takes must reach the record.
	steady bool
}

func newFleet(s *simulation) *fleet {
	parsed, err := scenario.Parse(fleetScenario, "", scenario.Options{})
	must(err)
	parsed.Seed = s.random.Int64N(1 << 30)
	f := &fleet{simulation: s, world: world.New(parsed), agenda: scenario.NewAgenda(parsed), judge: judge.NewJudge(nil)}
	f.office = office{fleet: f}
	f.homes = f.world.NewPartition(f.world.TransformersIn(nil), world.Host{Network: f, Log: f.judge.Add, Grain: protocol.Second})
	return f
}

func (f *fleet) groups() int { return shardCount + 1 }

func (f *fleet) machine(p *process, group core.GroupID) core.StateMachine {
	if group == 0 {
		return newControlHost(f, p)
	}
	return newShardHost(f, p, grid.Shard(group))
}

func (p *process) control() *controlHost { return p.watched[0].StateMachine.(*controlHost) }

func (p *process) shard(number grid.Shard) *shardHost {
	return p.watched[number].StateMachine.(*shardHost)
}

// clock reads the homes' time.
func (f *fleet) clock() protocol.Instant {
	if f.origin == 0 {
		return f.world.Start
	}
	return min(f.world.Start.Add((f.now-f.origin)*speedUp), f.world.End)
}

func (f *fleet) start() millis {
	f.beat()
	f.office.load()
	f.origin = f.now
	f.office.planEvening()
	return f.now + f.between(20*second, 55*second)
}

func (f *fleet) beat() {
	f.after(pulse, f.beat)
	now := f.clock()
	if f.origin != 0 {
		f.homes.Advance(now)
		for step, due := f.agenda.Take(now); due; step, due = f.agenda.Take(now) {
			f.homes.Apply(now, step)
		}
	}
	for _, p := range f.processes() {
		if p.now >= p.pausedUntil {
			p.input(func() {
				p.control().work()
				for number := grid.Shard(1); number <= shardCount; number++ {
					p.shard(number).work()
				}
			})
		}
	}
	if now.Minute() > f.audited {
		f.audited = now.Minute()
		f.audit()
	}
}

// audit fails the run if the judge has found a promise broken so far. The judge
// itself checks each plan and each draw as it is told of them.
func (f *fleet) audit() {
	tally, err := f.judge.Finish()
	must(err)
	if tally.Violations != (judge.Violations{}) {
		fail("a promise was broken: %s\n%+v", strings.Join(tally.Findings, "\n"), tally.Violations)
	}
}

// owners returns the hosts that believe they own a shard. Some may have been deposed.
func (f *fleet) owners(number grid.Shard) (hosts []*shardHost) {
	for _, p := range f.processes() {
		if h := p.shard(number); h.owner != nil {
			hosts = append(hosts, h)
		}
	}
	return hosts
}

// Uplink implements world.Network, as a gateway that may be talking to any owner.
func (f *fleet) Uplink(_ protocol.Instant, from world.Port, report *protocol.Report) bool {
	id, kept := f.homes.Device(from).ID(), *report
	kept.Notes = slices.Clone(report.Notes)
	for number := grid.Shard(1); number <= shardCount; number++ {
		if h := pick(f.simulation, f.owners(number)...); h != nil && h.report(id, &kept) {
			return f.steady
		}
	}
	return false
}

// Connection implements world.Network. An owner knows of a device only through its reports.
func (f *fleet) Connection(protocol.Instant, world.Port, world.Change) {}

// Meters implements world.Network.
func (f *fleet) Meters(now protocol.Instant, readings []grid.MeterReading) {
	for number := grid.Shard(1); number <= shardCount; number++ {
		for _, h := range f.owners(number) {
			for _, reading := range readings {
				h.owner.Meter(now, reading)
			}
		}
	}
}

func (f *fleet) finished() bool {
	f.steady = true
	return f.clock() == f.world.End && f.office.finished()
}

// conclude reads the record back from one server's disk, and has the judge set it against the devices' own logs.
func (f *fleet) conclude() {
	p := pick(f.simulation, f.processes()...)
	for number := grid.Shard(1); number <= shardCount; number++ {
		everything := p.shard(number).state.Select(0, "", "")
		must(everything.Read(p.scanner(core.GroupID(number)), func(entry schema.Entry) error {
			if evidence, ok := operator.Evidence(entry); ok && evidence.Kind != judge.Headroom {
				f.counts[string(evidence.Kind)]++
				f.judge.Add(evidence)
			}
			return nil
		}))
	}
	f.homes.Advance(f.world.End)
	f.homes.Finish()
	f.audit()
	f.office.checkAccount(p.control().state)
}

func (p *process) scanner(group core.GroupID) func(start, end []byte, visit func(key, value []byte) error) error {
	return func(start, end []byte, visit func(key, value []byte) error) error {
		return p.appliers[group].Rows().Scan(start, end, func(key, value []byte) bool {
			must(visit(key, value))
			return true
		})
	}
}

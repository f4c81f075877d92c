package cluster

import (
	_ "embed"
	"strings"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/replica/core"
	"northmere.example/rebound/internal/edge/relay"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/sim/operator"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

//go:embed fleet.yaml
var fleetScenario []byte

//go:embed orders.yaml
var ordersScenario []byte

const (
	shardCount = 2
	// speedUp is how much faster the homes' time runs than the machines'.
	speedUp = 120
	// pulse is how often homes get a turn: about once a second of the homes' time.
	pulse millis = 8
)

// fleet is the workload that is the dispatcher itself: the control group,
// shards, owners and devices, with the judge of whole runs watching the promises.
type fleet struct {
	*simulation
	world   *world.World
	homes   *world.Partition
	agenda  *scenario.Agenda
	judge   *judge.Judge
	gateway gateway
	office  office
	crew    crew
	tenures [shardCount + 1]tenures
	// watch is nil unless the office tries every action. outages is nil in a storm of faults.
	watch   *inForce
	outages *outages
	// foundLevel is zero for the latest.
	foundLevel wire.Level

	// origin is when the homes' time began to run. It is zero while the fleet is being loaded.
	origin          millis
	audited         protocol.Minute
	serversKeepTime bool
	// steady means that the cluster has recovered, so a report that an owner takes must reach the record.
	steady     bool
	steadyFrom millis
	// disturbed is the end of the latest pause that came with a request, on top of any other fault.
	disturbed millis
}

func newFleet(s *simulation, file []byte) *fleet {
	parsed, err := scenario.Parse(file, "", scenario.Options{})
	must(err)
	parsed.Seed = s.random.Int64N(1 << 30)
	f := &fleet{simulation: s, world: world.New(parsed), agenda: scenario.NewAgenda(parsed), judge: judge.NewJudge(nil)}
	f.office, f.crew = office{fleet: f}, crew{fleet: f}
	f.homes = f.world.NewPartition(f.world.TransformersIn(nil), world.Host{Network: &f.gateway, Log: f.log, Grain: protocol.Second})
	f.gateway = gateway{fleet: f, sessions: make([]relay.Grant, f.homes.Ports())}
	return f
}

// log takes what a device or a server did.
func (f *fleet) log(entry judge.Entry) {
	f.countPickups(&entry)
	if f.judge.Add(entry); f.watch != nil {
		f.watch.see(entry)
	}
}

// calm returns since when a majority has been able to work undisturbed.
func (f *fleet) calm() millis {
	switch {
	case f.outages != nil:
		return max(f.outages.began, f.disturbed)
	case f.steady:
		return max(f.steadyFrom, f.disturbed)
	}
	return f.now
}

func (f *fleet) groups() int { return shardCount + 1 }

func (f *fleet) stateMachines(p *process) []core.StateMachine {
	p.server = newServer(f, p)
	return p.server.host.Machines()
}

// clock reads the homes' time, which stops at the end of their evening.
func (f *fleet) clock() protocol.Instant { return min(f.elapsed(), f.world.End) }

// trueTime is clock, unless the servers keep their own time. Theirs goes on, so a plan that they send later is not judged on minutes that are over.
func (f *fleet) trueTime() protocol.Instant {
	if f.serversKeepTime {
		return f.elapsed()
	}
	return f.clock()
}

func (f *fleet) elapsed() protocol.Instant {
	if f.origin == 0 {
		return f.world.Start
	}
	return f.world.Start.Add((f.now - f.origin) * speedUp)
}

func (f *fleet) start() millis {
	f.beat()
	f.office.load()
	f.origin = f.now
	if f.watch != nil {
		f.office.planShift(f.watch)
	} else {
		f.office.planEvening()
	}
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
	if now.Minute() > f.audited {
		f.audited = now.Minute()
		if f.audit(); f.watch != nil {
			f.watch.check(f.calm())
		}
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

func (f *fleet) finished() bool {
	if !f.steady && f.crew.atRest() {
		f.steady, f.steadyFrom = true, f.now
	}
	return f.steady && f.clock() == f.world.End && f.office.finished()
}

// conclude reads the record back from one server's disk, and has the judge set it against the devices' own logs.
func (f *fleet) conclude() {
	h := pick(f.simulation, f.processes()...).server.host
	for number := grid.Shard(1); number <= shardCount; number++ {
		f.concludeModels(number)
		var everything record.Selection
		h.PeekShard(number, func(state *shard.State) { everything = state.Select(0, "", "") })
		must(everything.Read(h.Record(number), func(entry schema.Entry) error {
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
	if f.office.checkAccount(); f.watch != nil {
		f.watch.checkNoneUndone()
	}
}

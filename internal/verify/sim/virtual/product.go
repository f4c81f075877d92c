package virtual

import (
	"context"
	"log/slog"
	"slices"
	"strings"

	"northmere.example/rebound/internal/cluster/host"
	"northmere.example/rebound/internal/cluster/setup"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/judge"
	"northmere.example/rebound/internal/verify/sim/chance"
	"northmere.example/rebound/internal/verify/sim/operator"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

const (
	shardCount = setup.DefaultShards
	// While a request to a shard is open, the cells pause this often for its reply to be collected.
	collectEvery protocol.Millis = 10
)

// product is the strategy that is rebound itself. One host stands for whichever server leads each group.
type product struct {
	*simulation
	cluster *cluster
	host    *host.Host
	backend *backend.Backend
	shards  []*shardSeat // by number, less one

	// faults has the errors that the servers have logged.
	faults *strings.Builder

	shardOf []grid.Shard // by transformer
	// stopped says that time stands still, so that nothing may take any.
	stopped   bool
	exchanges []*exchange
	// changed is closed and replaced when a group's owner changes.
	changed chan struct{}

	// The control group's surroundings.
	log  commitLog
	rows rows
	lead lead
	// prompted is when the coordinator last had a turn because the cells were at rest.
	prompted protocol.Instant
}

func newProduct(s *simulation) *product {
	faults := new(strings.Builder)
	root, log := chance.New(s.world.Seed).Named("servers"), slog.New(slog.NewTextHandler(faults, &slog.HandlerOptions{Level: slog.LevelError}))
	p := &product{
		simulation: s, cluster: newCluster(s.world.Run.Servers, shardCount+1, s.now, root).spread(s.world.Run.Sites),
		log: commitLog{chance: root.For(0)}, rows: rows{}, changed: make(chan struct{}), faults: faults,
	}
	for number := 1; number <= shardCount; number++ {
		p.shards = append(p.shards, &shardSeat{
			number: grid.Shard(number), now: s.now, tickAt: s.now, log: commitLog{chance: root.For(number)}, rows: rows{}, record: s.options.Record, logged: s.options.Logged,
			errands: errands{simulated: s.options.Simulated},
		})
	}
	m := model{p}
	p.host = host.New(host.Surroundings{
		Shards: shardCount, Scheduler: &s.tasks, Clock: m, Link: m, Log: log, Propose: m.propose,
		Found:        &control.Found{TokenHash: s.options.adminHash, TimeZone: s.world.Run.TimeZone},
		ShardClock:   func(id grid.Shard) host.Clock { return p.shards[id-1] },
		ShardErrand:  func(id grid.Shard, e *owner.Errand) { p.shards[id-1].errands.add(e) },
		ShardApplied: func(id grid.Shard, state *shard.State, result *shard.Result) { p.shards[id-1].applied(state, result) },
	})
	p.host.Attach(m)
	p.backend = &backend.Backend{Host: p.host, Log: log}
	for _, h := range p.shards {
		h.hosted = p.host.Shard(h.number)
		p.host.PeekShard(h.number, func(state *shard.State) { h.state = state })
	}
	return p
}

func (p *product) fault(index int) error {
	step := &p.world.Timeline[index]
	inScope := make([]int, shardCount+1)
	for _, t := range p.world.TransformersIn(slices.Concat(step.Scope, step.Which.Scope)) {
		inScope[p.shardOf[t]]++
	}
	p.cluster.advance(p.now)
	defer p.cluster.advance(p.now)
	return p.cluster.perform(step, inScope)
}

func (p *product) work() {
	p.cluster.advance(p.now)
	p.followCluster()
	p.log.commit(p.now, p.apply)
	if p.prompted != p.now {
		p.prompted = p.now
		p.host.Prompt()
	}
}

func (p *product) apply(command any) any {
	return p.host.ApplyControl(command.(*control.Command), p.rows)
}

// next also wakes the shards that have been sent requests.
func (p *product) next() protocol.Instant {
	next := min(p.cluster.changes.Next(), p.log.next())
	for _, h := range p.shards {
		queued, open := h.hosted.Requests()
		if queued > 0 {
			h.wake(p.now)
		}
		if queued+open > 0 {
			next = min(next, p.now.Add(collectEvery))
		}
	}
	return next
}

// followCluster passes on changes of owner, and breaks off the exchanges with servers that have stopped working.
func (p *product) followCluster() {
	delay, pace, simulating := p.cluster.commitDelay(), hop, simulatingAll(int(float64(p.world.Homes)/p.world.Scale))
	if p.stopped {
		delay, pace, simulating = 0, 0, 0
	}
	was := p.lead.term
	p.log.delay, p.lead = delay, p.cluster.seats[0].lead()
	changed := was != p.lead.term
	if changed {
		p.log.interrupt(p.apply)
		p.host.Machines()[host.ControlGroup].Lead(p.lead.term)
	}
	for _, h := range p.shards {
		was := h.lead
		h.log.delay, h.gateway.pace, h.gateway.simulatingAll, h.lead = delay, pace, simulating, p.cluster.seats[h.number].lead()
		if h.lead != was {
			h.wake(p.now)
			changed = true
		}
	}
	if changed {
		close(p.changed)
		p.changed = make(chan struct{})
	}
	for _, open := range p.exchanges {
		if !open.working() {
			open.breakOff()
		}
	}
}

func (p *product) finish(ctx context.Context, run *judge.Run) error {
	run.NoMajority = slices.Clone(p.cluster.noMajority) // before the healing ends a loss that outlasted the run
	run.BookedPeaks = host.BookedPeaks(p.faults.String())
	p.cluster.heal()
	return p.whileStopped(ctx, func() error {
		var actions []schema.Entry
		err := p.backend.Record(ctx, schema.RecordQuery{}, func(entry schema.Entry) error {
			actions = append(actions, entry)
			return nil
		})
		if err == nil {
			run.Final, err = operator.Account(ctx, p.client(operator.Name, "any"), actions)
		}
		for i := 0; i < len(run.Final) && p.options.Reported != nil && err == nil; i++ {
			if e := &run.Final[i]; len(e.ReportedKW) > 0 {
				var report schema.Reduction
				report, err = p.backend.Reduction(ctx, e.ID, schema.ReductionQuery{})
				p.options.Reported(report)
			}
		}
		for i := 0; i < len(run.Final) && p.options.Checked != nil && err == nil; i++ {
			var check schema.MeterCheck
			check, err = p.backend.MeterCheck(ctx, run.Final[i].ID)
			p.options.Checked(check)
		}
		return err
	})
}

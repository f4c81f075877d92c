package virtual

import (
	"context"
	"maps"
	"slices"

	"northmere.example/rebound/internal/cluster/setup"
	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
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

// product is the strategy that is rebound itself: the control group and its shards.
type product struct {
	*simulation
	cluster *cluster
	shards  []*shardHost // by number, less one

	shardOf []grid.Shard // by transformer
	// stopped says that time stands still, so that nothing may take any.
	stopped bool

	state       *control.State
	log         commitLog[controlEntry]
	lead        lead
	coordinator *control.Coordinator // nil while the control group has no leader

	open   map[uint64]openRequest // by the ID that the owner sees
	lastID uint64
}

type controlEntry struct {
	command *control.Command
	applied func(control.Outcome, error) // nil if nobody waits
}

type openRequest struct {
	to     *shardHost
	answer func(owner.Reply)
}

var errNoOwner = schema.Errorf(schema.Unavailable, "the shard has no owner")

func newProduct(s *simulation) *product {
	root := chance.New(s.world.Seed).Named("servers")
	p := &product{
		simulation: s, cluster: newCluster(s.world.Run.Servers, shardCount+1, s.now, root),
		state: control.New(shardCount), log: commitLog[controlEntry]{chance: root.For(0)}, open: map[uint64]openRequest{},
	}
	for number := 1; number <= shardCount; number++ {
		p.shards = append(p.shards, newShardHost(grid.Shard(number), s.now, root.For(number)))
		p.shards[number-1].record = s.options.Record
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
	p.collectReplies()
	p.cluster.advance(p.now)
	p.followCluster()
	for p.log.next() <= p.now {
		entry := p.log.take()
		if outcome, err := p.state.Apply(entry.command); entry.applied != nil {
			entry.applied(outcome, err)
		}
	}
	coordinator := p.coordinator
	if coordinator == nil {
		return
	}
	effects := coordinator.Step(p.clock(), protocol.Millis(p.now))
	for _, command := range effects.Proposals {
		p.log.propose(p.now, controlEntry{command: command})
	}
	for _, request := range effects.Requests {
		p.ask(request.Shard, *request.Request, func(reply owner.Reply) {
			coordinator.Reply(p.clock(), protocol.Millis(p.now), request.Shard, &reply)
		})
	}
}

func (p *product) next() protocol.Instant {
	next := min(p.cluster.changes.Next(), p.log.next())
	if len(p.open) > 0 || p.coordinator != nil && !p.coordinator.Idle() {
		next = min(next, p.now.Add(collectEvery))
	}
	return next
}

// clock reads the control leader's clock.
func (p *product) clock() protocol.Instant { return p.now.Add(p.lead.skew) }

// followCluster passes on changes of owner, and fails the requests that the old owners had open.
func (p *product) followCluster() {
	delay, pace := p.cluster.commitDelay(), hop
	if p.stopped {
		delay, pace = 0, 0
	}
	p.log.delay = delay
	if lead := p.cluster.seats[0].lead(); lead != p.lead {
		for _, entry := range p.log.interrupt() {
			_, _ = p.state.Apply(entry.command) // whoever waited for the outcome has lost the leader, and will ask again
		}
		p.lead, p.coordinator = lead, nil
		if lead.term != 0 {
			p.coordinator = control.NewCoordinator(p.state)
		}
	}
	for _, h := range p.shards {
		h.log.delay, h.gateway.pace = delay, pace
		if lead := p.cluster.seats[h.number].lead(); lead != h.lead {
			h.lead, h.requests = lead, nil
			h.wake(p.now)
			p.failRequests(h)
		}
	}
}

// ask sends a request to a shard's owner. answer is called once, while the cells are at rest.
func (p *product) ask(to grid.Shard, request owner.Request, answer func(owner.Reply)) {
	h, callerID := p.shards[to-1], request.ID
	if h.lead.term == 0 {
		answer(owner.Reply{ID: callerID, Err: errNoOwner})
		return
	}
	p.lastID++
	request.ID, h.requests = p.lastID, append(h.requests, &request)
	h.wake(p.now)
	p.open[p.lastID] = openRequest{h, func(reply owner.Reply) {
		reply.ID = callerID
		answer(reply)
	}}
}

func (p *product) answer(reply owner.Reply) {
	if request, open := p.open[reply.ID]; open {
		delete(p.open, reply.ID)
		request.answer(reply)
	}
}

func (p *product) collectReplies() {
	for _, h := range p.shards {
		for _, reply := range h.replies {
			p.answer(reply)
		}
		h.replies = nil
	}
}

func (p *product) failRequests(h *shardHost) {
	for _, id := range slices.Sorted(maps.Keys(p.open)) {
		if p.open[id].to == h {
			p.answer(owner.Reply{ID: id, Err: errNoOwner})
		}
	}
}

func (p *product) finish(ctx context.Context, run *judge.Run) error {
	p.cluster.heal()
	run.NoMajority = p.cluster.noMajority
	return p.whileStopped(ctx, func() (err error) {
		run.Final, err = operator.Account(ctx, p.client(operator.Name, "any"), p.state.Actions(schema.RecordQuery{}, nil))
		return err
	})
}

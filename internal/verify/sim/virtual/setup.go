package virtual

import (
	"context"
	"errors"
	"slices"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/internal/verify/sim/operator"
	"northmere.example/rebound/internal/verify/sim/world"
)

const (
	// historyBatch is how many transformers' histories each shard is sent at a time.
	historyBatch = 256
	// mostRounds bounds the exchanges between the control group and the shards while time stands still.
	mostRounds = 100_000
)

// start gives the dispatcher what a utility has before the run. Only then is it
// known which shard serves which homes, so until then each shard is a cell with no homes.
func (p *product) start(ctx context.Context) error {
	for _, h := range p.shards {
		p.cells = append(p.cells, newCell(nil, &gateway{shards: []*shardHost{h}}))
	}
	p.openCells()
	if err := p.whileStopped(ctx, p.load); err != nil {
		return err
	}
	p.cells = nil
	for _, shards := range p.linkedShards() {
		var transformers []int
		for t, number := range p.shardOf {
			if slices.Contains(shards, p.shards[number-1]) {
				transformers = append(transformers, t)
			}
		}
		if err := p.addCell(transformers, &gateway{shards: shards}); err != nil {
			return err
		}
	}
	p.openCells()
	return nil
}

// whileStopped runs a task to its end with the clock standing still, as it does before and after a live run.
func (p *product) whileStopped(ctx context.Context, task func() error) error {
	err, done := errors.New("the dispatcher does not answer"), false
	p.stopped = true
	defer func() { p.stopped = false }()
	p.Go(func() { err, done = task(), true })
	for round := 0; !done && round < mostRounds; round++ {
		if err := ctx.Err(); err != nil {
			return err
		}
		p.stride(p.now)
	}
	return err
}

func (p *product) load() error {
	c, all := p.connect(operator.Name, "any"), p.world.TransformersIn(nil)
	for _, change := range []control.Change{&control.Import{Fleet: p.world.Fleet(all)}, &control.SetWeather{Zones: p.world.Forecast()}} {
		if _, err := c.deliver(&control.Command{By: c.by, Change: change}); err != nil {
			return err
		}
	}
	byShard := make([][]int, shardCount)
	for _, t := range all {
		_, number, err := p.state.Directory.Transformer(world.TransformerID(t))
		if err != nil {
			return err
		}
		p.shardOf, byShard[number-1] = append(p.shardOf, number), append(byShard[number-1], t)
	}
	return p.loadHistory(c, byShard)
}

func (p *product) loadHistory(c *client, byShard [][]int) error {
	for {
		var batch []int
		var shards []grid.Shard
		for i, left := range byShard {
			if count := min(len(left), historyBatch); count > 0 {
				batch = append(batch, left[:count]...)
				shards = append(shards, grid.Shard(i+1))
				byShard[i] = left[count:]
			}
		}
		if len(batch) == 0 {
			return nil
		}
		histories := make([]grid.History, len(p.shardOf))
		inParallel(batch, func(t int) { histories[t] = p.world.History(t) })
		requests := make([]owner.Request, shardCount+1)
		for _, t := range batch {
			request := &requests[p.shardOf[t]]
			request.History = append(request.History, histories[t])
		}
		for _, reply := range c.gather(shards, func(to grid.Shard) owner.Request { return requests[to] }) {
			if reply.Err != nil {
				return reply.Err
			}
		}
	}
}

// linkedShards divides the shards into the smallest sets that can each be a cell. A home that the map puts on
// the wrong transformer links two shards: one talks to its devices, and the other's meter measures them.
func (p *product) linkedShards() [][]*shardHost {
	sets := make([][]*shardHost, shardCount)
	setOf := make([]int, shardCount+1)
	for i, h := range p.shards {
		sets[i], setOf[h.number] = []*shardHost{h}, i
	}
	for t := range p.world.Transformers {
		for _, home := range p.world.Strays(t) {
			if into, from := setOf[p.shardOf[t]], setOf[p.shardOf[p.world.TransformerOf(home)]]; into != from {
				for _, h := range sets[from] {
					setOf[h.number] = into
				}
				sets[into], sets[from] = append(sets[into], sets[from]...), nil
			}
		}
	}
	return slices.DeleteFunc(sets, func(set []*shardHost) bool { return set == nil })
}
